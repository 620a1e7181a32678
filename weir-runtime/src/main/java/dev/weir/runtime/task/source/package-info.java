/** Source tasks: reading partitions, their clocks, and pacing them in event time. */
@NullMarked
package dev.weir.runtime.task.source;

import org.jspecify.annotations.NullMarked;
