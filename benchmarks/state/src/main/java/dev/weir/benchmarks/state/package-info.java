/** Benchmarks of the state store and of its alternatives. */
@NullMarked
package dev.weir.benchmarks.state;

import org.jspecify.annotations.NullMarked;
