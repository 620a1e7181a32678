/** The interfaces of a replayable, partitioned input. */
@NullMarked
package dev.weir.api.source;

import org.jspecify.annotations.NullMarked;
