package dev.weir.connectors.kafka.sink.transaction;

import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;

/**
 * Waits for the open transactions of other producers. A {@code read_committed} consumer reads
 * nothing behind them, but retention deletes it, so no rows may be committed there.
 *
 * <p>It asks for the partitions' producers, because the last stable offset does not show a
 * transaction whose records are all deleted.
 */
public final class OtherTransactions {
  private OtherTransactions() {}

  /**
   * Returns when only {@code ownProducerId} has an open transaction before {@code endOffsets}.
   *
   * @throws IOException after the retry timeout, with the partition and the producer
   */
  public static void awaitTransactions(
      RetryingClient client, Map<TopicPartition, Long> endOffsets, long ownProducerId)
      throws IOException {
    List<TopicPartition> partitions = List.copyOf(endOffsets.keySet());
    client.executeWithRetries(
        "publish",
        () -> {
          for (PartitionProducer entry : PartitionProducer.requestProducers(client, partitions)) {
            long startOffset = entry.state().currentTxnStartOffset();
            if (entry.hasOpenTransaction()
                && entry.state().producerId() != ownProducerId
                && startOffset < Objects.requireNonNull(endOffsets.get(entry.partition()))) {
              throw new ConcurrentTransactionsException(
                  "the open transaction of producer_id=%d hides later rows from consumers. If it outlasts its timeout, end it with kafka-transactions.sh abort --topic %s --partition %d --start-offset %d"
                      .formatted(
                          entry.state().producerId(),
                          entry.partition().topic(),
                          entry.partition().partition(),
                          startOffset));
            }
          }
          return partitions;
        });
  }
}
