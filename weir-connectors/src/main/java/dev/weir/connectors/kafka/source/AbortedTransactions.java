package dev.weir.connectors.kafka.source;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Tells which batches of one fetch response are aborted. The broker lists each aborted transaction
 * that overlaps the response; it lasts from its first offset to its producer's next abort marker.
 * Batches must be passed in offset order.
 */
final class AbortedTransactions {
  private final PriorityQueue<AbortedTransaction> laterTransactions =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducerIds = new HashSet<>();

  private Set<Long> passedProducerIds = Set.of();

  AbortedTransactions(@Nullable List<AbortedTransaction> transactions) {
    if (transactions != null) laterTransactions.addAll(transactions);
  }

  static AbortedTransactions listTransactions(PartitionData result) {
    return new AbortedTransactions(result.abortedTransactions());
  }

  /**
   * Takes the header of the next batch, and returns the producers whose aborted transactions are
   * open after it. Any marker ends its producer's transaction. It must be the only method that is
   * used.
   */
  Set<Long> passBatch(long producerId, boolean isControl, long nextOffset) {
    if (laterTransactions.isEmpty() && passedProducerIds.isEmpty()) return passedProducerIds;
    beginTransactions(nextOffset);
    if (isControl) abortedProducerIds.remove(producerId);
    if (!abortedProducerIds.equals(passedProducerIds))
      passedProducerIds = Set.copyOf(abortedProducerIds);
    return passedProducerIds;
  }

  /** Takes the next batch, and returns false if it is a marker or aborted. */
  boolean isVisible(RecordBatch batch) {
    if (!batch.isControlBatch())
      return !batch.isTransactional() || !isAborted(batch.producerId(), batch.nextOffset());
    if (isAbortMarker(batch)) recordAbortMarker(batch.producerId(), batch.nextOffset());
    return false;
  }

  static boolean isAbortMarker(RecordBatch controlBatch) {
    for (Record marker : controlBatch) {
      if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) return true;
    }
    return false;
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
