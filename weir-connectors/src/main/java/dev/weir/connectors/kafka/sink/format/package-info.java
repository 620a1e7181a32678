/** The options of an output stream: its topic, its partitioner, and the formats of its records. */
@NullMarked
package dev.weir.connectors.kafka.sink.format;

import org.jspecify.annotations.NullMarked;
