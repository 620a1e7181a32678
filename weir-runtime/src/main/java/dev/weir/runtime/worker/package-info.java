/** The worker: it restores, runs and snapshots the tasks of each job's current attempt. */
@NullMarked
package dev.weir.runtime.worker;

import org.jspecify.annotations.NullMarked;
