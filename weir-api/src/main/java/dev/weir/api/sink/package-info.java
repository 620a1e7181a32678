/** The interfaces of an output that publishes one checkpoint in one atomic step. */
@NullMarked
package dev.weir.api.sink;

import org.jspecify.annotations.NullMarked;
