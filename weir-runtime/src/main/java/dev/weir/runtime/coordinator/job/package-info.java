/** A job's life cycle: submissions, operators' requests, placement and recoveries. */
@NullMarked
package dev.weir.runtime.coordinator.job;

import org.jspecify.annotations.NullMarked;
