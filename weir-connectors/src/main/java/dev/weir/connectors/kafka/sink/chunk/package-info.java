/** Staged rows, which are encoded as compressed Kafka record batches. */
@NullMarked
package dev.weir.connectors.kafka.sink.chunk;

import org.jspecify.annotations.NullMarked;
