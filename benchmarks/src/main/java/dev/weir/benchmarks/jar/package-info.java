/** Builds the job jars of benchmarks that run from their sources. */
@NullMarked
package dev.weir.benchmarks.jar;

import org.jspecify.annotations.NullMarked;
