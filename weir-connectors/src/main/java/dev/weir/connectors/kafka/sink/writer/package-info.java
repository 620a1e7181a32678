/** Sends staged batches to a transaction, as they are or through the stock producer. */
@NullMarked
package dev.weir.connectors.kafka.sink.writer;

import org.jspecify.annotations.NullMarked;
