/** The keyed state store: hot and cold tiers, snapshots and restore. */
@NullMarked
package dev.weir.state;

import org.jspecify.annotations.NullMarked;
