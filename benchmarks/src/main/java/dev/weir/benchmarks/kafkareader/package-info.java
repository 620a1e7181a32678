/** Measures the Kafka source by itself, without the engine. */
@NullMarked
package dev.weir.benchmarks.kafkareader;

import org.jspecify.annotations.NullMarked;
