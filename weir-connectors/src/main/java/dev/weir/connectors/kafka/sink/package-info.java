/**
 * The Kafka sink: each checkpoint's rows and its commit record are one Kafka transaction.
 *
 * <p>{@code KafkaSinkSession} holds the commit protocol. It settles earlier transactions ({@code
 * transaction}), decides what is missing ({@code inspection}), sends the staged batches ({@code
 * chunk}, {@code writer}) and appends a commit record ({@code commit}). The subpackages are
 * internal.
 */
@NullMarked
package dev.weir.connectors.kafka.sink;

import org.jspecify.annotations.NullMarked;
