package dev.weir.connectors.kafka.source;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;

/**
 * Tells which batches of one fetch response are aborted. The broker lists each aborted transaction
 * that overlaps the response; it lasts from its first offset to its producer's next abort marker.
 * Batches must be passed in offset order.
 */
final class AbortedTransactions {
  private final PriorityQueue<AbortedTransaction> laterTransactions =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducerIds = new HashSet<>();

  AbortedTransactions(List<AbortedTransaction> transactions) {
    laterTransactions.addAll(transactions);
  }

  /** Returns whether the transactional batch that ends before {@code nextOffset} is aborted. */
  boolean isAborted(long producerId, long nextOffset) {
    beginTransactions(nextOffset);
    return abortedProducerIds.contains(producerId);
  }

  void recordAbortMarker(long producerId, long nextOffset) {
    beginTransactions(nextOffset);
    abortedProducerIds.remove(producerId);
  }

  private void beginTransactions(long nextOffset) {
    while (!laterTransactions.isEmpty() && laterTransactions.element().firstOffset() < nextOffset) {
      abortedProducerIds.add(laterTransactions.remove().producerId());
    }
  }
}
