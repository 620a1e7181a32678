package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import java.util.List;

/**
 * What remains of a range of one partition in which no transaction is open. An offset from {@code
 * retainedOffset} on that is in no run was removed by compaction. A run of aborted records may
 * include such offsets, if they are known to have had aborted records.
 *
 * @param startOffset the start of the range
 * @param retainedOffset the first offset of the range that retention has not deleted
 * @param endOffset the exclusive end of the range
 * @param runs in offset order; the first one may start before {@code retainedOffset}
 */
record PartitionLog(long startOffset, long retainedOffset, long endOffset, List<Run> runs) {
  enum Kind {
    /** Visible records with Weir's header. */
    ROWS,
    /** Visible records without it. */
    FOREIGN_RECORDS,
    ABORTED_RECORDS,
    COMMIT_MARKER,
    ABORT_MARKER
  }

  /**
   * Adjacent batches of one kind and producer.
   *
   * @param checkpoint the header of {@link Kind#ROWS}, and otherwise 0
   * @param endSequence the last sequence number plus 1. Each transaction starts at 0 in each
   *     partition, so this counts its rows up to {@code endOffset}, deleted ones included.
   */
  record Run(
      Kind kind,
      long startOffset,
      long endOffset,
      ProducerIdentity producer,
      long checkpoint,
      long endSequence) {}
}
