/** The benchmark of the Iceberg sink. */
@NullMarked
package dev.weir.benchmarks.iceberg;

import org.jspecify.annotations.NullMarked;
