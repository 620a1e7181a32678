/** An ordinary job that the engine was not tuned for. */
@NullMarked
package dev.weir.benchmarks.orders;

import org.jspecify.annotations.NullMarked;
