/** The compressed chunk format of the directory and PostgreSQL sinks. */
@NullMarked
package dev.weir.connectors.chunk;

import org.jspecify.annotations.NullMarked;
