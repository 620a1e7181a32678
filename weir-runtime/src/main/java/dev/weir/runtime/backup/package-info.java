/** Copies a checkpoint to another store, in a form from which a new cluster starts a job. */
@NullMarked
package dev.weir.runtime.backup;

import org.jspecify.annotations.NullMarked;
