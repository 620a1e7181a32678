package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.KafkaPosition.NO_EPOCH;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides whether one partition of a table may have missed a deletion, without a clock.
 *
 * <p>Any gap may have been a tombstone. A replica removes a tombstone only after the earlier
 * records of its key, so a reread that starts after the gap was seen, on the same replica, lacks
 * that key. A reread on another replica may itself see the row and then miss the tombstone. It
 * therefore verifies nothing, and only takes the place of the first read for the next reread.
 */
final class TablePartition {
  /** Whether the reader has caught up at some time. */
  boolean hasReachedEnd;

  /** Whether the reader has reported that. No reread may follow. */
  boolean isLoaded;

  /** The lowest end that was observed since the last reread. A truncation may lower it. */
  long loadEndOffset;

  /** The fetcher's thread may record a gap too. */
  private final AtomicLong lastGapOffset = new AtomicLong(-1);

  private long verifiedOffset;
  private long generation;

  /** A leader epoch that began before each unverified gap was last seen, or {@code NO_EPOCH}. */
  private int gapLeaderEpoch;

  TablePartition(TablePosition saved, TableLog.Observation first) {
    generation = saved.generation();
    loadEndOffset = first.endOffset();
    gapLeaderEpoch = saved.hasUnverifiedGap() ? NO_EPOCH : first.leaderEpoch();
    if (saved.hasUnverifiedGap()) recordGap(saved.logPosition().offset() - 1);
  }

  void recordGap(long firstOffset) {
    lastGapOffset.accumulateAndGet(firstOffset, Math::max);
  }

  boolean hasUnverifiedGap() {
    return lastGapOffset.get() >= verifiedOffset;
  }

  long getGeneration() {
    return generation;
  }

  void raiseGeneration() {
    generation++;
  }

  /**
   * Records a reread that started with the reader at {@code startOffset}, between two observations.
   * A row that it has deleted may have a later record, so the reader must reach the new end.
   */
  void recordReread(long startOffset, TableLog.Observation before, TableLog.Observation after) {
    if (after.leaderEpoch() == gapLeaderEpoch) verifiedOffset = startOffset;
    gapLeaderEpoch = before.leaderEpoch();
    loadEndOffset = after.endOffset();
  }
}
