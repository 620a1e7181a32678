/** Collects the output rows of each checkpoint on the heap, within a limit. */
@NullMarked
package dev.weir.runtime.staging;

import org.jspecify.annotations.NullMarked;
