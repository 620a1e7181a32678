/** Which workers are alive, ready and healthy, and how tasks spread over them. */
@NullMarked
package dev.weir.runtime.coordinator.membership;

import org.jspecify.annotations.NullMarked;
