/** Which coordinator leads, and when a leader steps aside. */
@NullMarked
package dev.weir.runtime.coordinator.election;

import org.jspecify.annotations.NullMarked;
