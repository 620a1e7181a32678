/** Fences earlier writers, and begins and ends Kafka transactions. */
@NullMarked
package dev.weir.connectors.kafka.sink.transaction;

import org.jspecify.annotations.NullMarked;
