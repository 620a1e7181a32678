/**
 * The coordinator: leader election, job life cycle, checkpoints, publication order and garbage
 * collection.
 */
@NullMarked
package dev.weir.runtime.coordinator;

import org.jspecify.annotations.NullMarked;
