/** Compares a derived codec with a hand-written one. */
@NullMarked
package dev.weir.benchmarks.codec;

import org.jspecify.annotations.NullMarked;
