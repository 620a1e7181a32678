/**
 * Times the Nexmark queries of the examples beside Flink; see {@code benchmarks/nexmark/compare}.
 */
@NullMarked
package dev.weir.benchmarks.nexmark;

import org.jspecify.annotations.NullMarked;
