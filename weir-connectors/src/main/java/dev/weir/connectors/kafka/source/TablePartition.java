package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.KafkaPosition.NO_EPOCH;
import static dev.weir.connectors.kafka.source.TablePosition.NO_GAP;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.RereadHistory;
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
  volatile boolean isLoaded;

  /** The lowest end that was observed since the last reread. A truncation may lower it. */
  long loadEndOffset;

  /** The fetcher's thread may record a gap too. */
  private final AtomicLong lastGapOffset = new AtomicLong(NO_GAP);

  private final AtomicLong firstGapOffset = new AtomicLong(Long.MAX_VALUE);
  private final boolean wasFirstLoad;

  private long verifiedOffset;
  private RereadHistory history;

  /** A leader epoch that began before each unverified gap was last seen, or {@code NO_EPOCH}. */
  private int gapLeaderEpoch;

  TablePartition(TablePosition saved, TableLog.Observation first) {
    history = saved.history();
    wasFirstLoad = saved.isFirstLoad();
    loadEndOffset = first.endOffset();
    gapLeaderEpoch = saved.lastGapOffset() == NO_GAP ? first.leaderEpoch() : NO_EPOCH;
    if (saved.lastGapOffset() != NO_GAP) {
      recordGap(saved.firstGapOffset());
      recordGap(saved.lastGapOffset());
    }
  }

  void recordGap(long firstOffset) {
    firstGapOffset.accumulateAndGet(firstOffset, Math::min);
    lastGapOffset.accumulateAndGet(firstOffset, Math::max);
  }

  boolean hasUnverifiedGap() {
    return lastGapOffset.get() >= verifiedOffset;
  }

  /** Returns an upper bound of the unverified gaps before {@code offset}, or {@code NO_GAP}. */
  long findGapBefore(long offset) {
    return hasUnverifiedGap() && getFirstUnverifiedOffset() < offset
        ? Math.min(lastGapOffset.get(), offset - 1)
        : NO_GAP;
  }

  private long getFirstUnverifiedOffset() {
    return Math.max(verifiedOffset, firstGapOffset.get());
  }

  boolean isFirstLoad() {
    return wasFirstLoad && !isLoaded;
  }

  TablePosition createPosition(PartitionPosition logPosition) {
    long gapOffset = findGapBefore(logPosition.offset());
    return new TablePosition(
        history,
        gapOffset == NO_GAP ? NO_GAP : getFirstUnverifiedOffset(),
        gapOffset,
        isFirstLoad(),
        logPosition);
  }

  /**
   * Adds a reread that began at {@code logStartOffset}. During the first load, the table also loses
   * the rows that have expired since it read them, like a job that was started later.
   */
  void raiseGeneration(long logStartOffset) {
    history = history.addReread(isFirstLoad() ? 0 : logStartOffset, lastGapOffset.get());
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
