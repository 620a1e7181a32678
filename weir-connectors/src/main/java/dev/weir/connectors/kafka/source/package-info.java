/**
 * Reads a Kafka topic with {@code read_committed} isolation.
 *
 * <p>A {@link KafkaReader} runs on the task's thread and takes {@link RecordChunk}s from one {@link
 * PartitionQueue} for each partition. A {@link Fetcher} thread fills the queues, either with its
 * own requests ({@link DirectFetcher}) or through the stock client ({@link ConsumerFetcher}).
 */
@NullMarked
package dev.weir.connectors.kafka.source;

import org.jspecify.annotations.NullMarked;
