/** A hand-tuned variant of the meter job, and the least work that any engine needs for it. */
@NullMarked
package dev.weir.benchmarks.tunedmeter;

import org.jspecify.annotations.NullMarked;
