/** The shuffle: record batches, credits, watermarks and barriers between tasks. */
@NullMarked
package dev.weir.runtime.exchange;

import org.jspecify.annotations.NullMarked;
