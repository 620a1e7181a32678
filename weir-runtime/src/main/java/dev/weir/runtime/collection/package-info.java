/** Finds a job's garbage in the snapshot store from what each checkpoint changes. */
@NullMarked
package dev.weir.runtime.collection;

import org.jspecify.annotations.NullMarked;
