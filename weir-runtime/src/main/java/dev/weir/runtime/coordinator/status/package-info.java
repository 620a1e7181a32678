/** What the leader reports about jobs and processes. No decision of safety depends on it. */
@NullMarked
package dev.weir.runtime.coordinator.status;

import org.jspecify.annotations.NullMarked;
