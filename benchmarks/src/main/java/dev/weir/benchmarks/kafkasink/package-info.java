/** Measures the Kafka sink by itself. */
@NullMarked
package dev.weir.benchmarks.kafkasink;

import org.jspecify.annotations.NullMarked;
