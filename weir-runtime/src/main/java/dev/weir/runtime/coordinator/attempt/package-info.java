/** One epoch of a job: its deployment, checkpoints and publications. */
@NullMarked
package dev.weir.runtime.coordinator.attempt;

import org.jspecify.annotations.NullMarked;
