/**
 * Benchmarks of the meter job on real processes. {@code bin/benchmark} runs them; they need Linux.
 */
@NullMarked
package dev.weir.benchmarks.meter;

import org.jspecify.annotations.NullMarked;
