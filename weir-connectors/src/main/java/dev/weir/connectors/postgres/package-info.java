/** The PostgreSQL sink. */
@NullMarked
package dev.weir.connectors.postgres;

import org.jspecify.annotations.NullMarked;
