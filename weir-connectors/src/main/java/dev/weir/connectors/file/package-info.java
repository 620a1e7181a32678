/** The file source and the directory sink. */
@NullMarked
package dev.weir.connectors.file;

import org.jspecify.annotations.NullMarked;
