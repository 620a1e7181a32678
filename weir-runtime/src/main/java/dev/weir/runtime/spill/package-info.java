/** Temporary objects in the snapshot store, for data that does not fit on the heap. */
@NullMarked
package dev.weir.runtime.spill;

import org.jspecify.annotations.NullMarked;
