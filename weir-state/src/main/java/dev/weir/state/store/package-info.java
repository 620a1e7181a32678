/** The keyed store: state primitives, timers and restore over both tiers. Internal. */
@NullMarked
package dev.weir.state.store;

import org.jspecify.annotations.NullMarked;
