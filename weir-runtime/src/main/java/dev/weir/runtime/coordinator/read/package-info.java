/** The leader's part in reads of state: it tells workers what to serve, and carries no read. */
@NullMarked
package dev.weir.runtime.coordinator.read;

import org.jspecify.annotations.NullMarked;
