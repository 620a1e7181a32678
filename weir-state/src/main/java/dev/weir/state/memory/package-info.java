/** The hot tier: off-heap rows, their hash index and the memory budget. Internal. */
@NullMarked
package dev.weir.state.memory;

import org.jspecify.annotations.NullMarked;
