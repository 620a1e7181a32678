/**
 * Decides whether a version of a job can continue a checkpoint, and with which state it starts.
 * Nothing here reads or writes a store, an input or an output.
 */
@NullMarked
package dev.weir.runtime.restore;

import org.jspecify.annotations.NullMarked;
