/** Measures checkpoints and memory under skew and overload; see journal/alignment.md. */
@NullMarked
package dev.weir.benchmarks.alignment;

import org.jspecify.annotations.NullMarked;
