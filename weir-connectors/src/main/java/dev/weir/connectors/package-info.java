/** Constants that several connectors share. */
@NullMarked
package dev.weir.connectors;

import org.jspecify.annotations.NullMarked;
