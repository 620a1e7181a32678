/** The jobs of the alignment benchmark, which packs this package into a job jar. */
@NullMarked
package dev.weir.benchmarks.alignment.job;

import org.jspecify.annotations.NullMarked;
