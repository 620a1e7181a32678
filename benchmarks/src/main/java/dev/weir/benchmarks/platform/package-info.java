/** Benchmarks of the transport and the stores. */
@NullMarked
package dev.weir.benchmarks.platform;

import org.jspecify.annotations.NullMarked;
