/**
 * The Kafka sink: each checkpoint's rows and its commit record are one Kafka transaction.
 *
 * <p>Tasks encode rows into compressed record batches ({@code RowBatchEncoder}). {@code
 * KafkaSinkSession} holds the commit protocol, and a {@code TransactionalWriter} sends the batches,
 * either as they are or through the stock producer.
 */
@NullMarked
package dev.weir.connectors.kafka.sink;

import org.jspecify.annotations.NullMarked;
