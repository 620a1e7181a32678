package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.TableReread.getEntry;

import dev.weir.api.internal.table.RowImage;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads partitions that may be compacted.
 *
 * <p>Invariant: a partition is reported as caught up only when a {@link TableReread} has verified
 * all its gaps. A later gap fails the reader, so that the streams wait for the next load.
 */
final class KafkaTableReader<T> implements SourceReader<T> {
  /** How often a load that waits for an observed end checks that the log still has it. */
  private static final Duration END_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final TableLog<T> log;
  private final boolean isBounded;
  private final Runnable dataListener;
  private final Map<Integer, TablePartition> partitions = new HashMap<>();
  private final SourceReader<T> reader;
  private final BackgroundCalls calls;
  private volatile @Nullable TableReread<T> reread;
  private @Nullable CompletableFuture<Map<Integer, TableLog.Observation>> endCheck;

  KafkaTableReader(
      TableLog<T> log, List<TablePosition> positions, boolean isBounded, Runnable dataListener)
      throws IOException {
    this.log = log;
    this.isBounded = isBounded;
    this.dataListener = dataListener;
    calls = new BackgroundCalls(dataListener);
    Map<Integer, TableLog.Observation> first = log.observePartitions();
    for (TablePosition position : positions) {
      int partition = position.logPosition().partition();
      partitions.put(partition, new TablePartition(position, getEntry(first, partition)));
    }
    reader =
        log.openReader(
            positions.stream().map(TablePosition::logPosition).toList(),
            (partition, offset) -> {
              getEntry(partitions, partition).recordGap(offset);
              return true;
            });
  }

  /**
   * A bounded table ends where it first catches up. An end that was fixed earlier could lack a row
   * that compaction has removed for a later record.
   */
  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    TablePartition state = getEntry(partitions, partition);
    if (!state.isLoaded) return continueLoad(partition, maxRecordCount, consumer);
    if (isBounded) return ReadStatus.FINISHED;
    ReadStatus status =
        reader.readRecords(partition, maxRecordCount, new GapMarker<>(state, consumer));
    if (state.hasUnverifiedGap()) {
      throw new IOException(
          "compaction has removed unread records of partition=%d, which may have been deletes, so the table is read again"
              .formatted(partition));
    }
    return status;
  }

  private ReadStatus continueLoad(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    completeReread();
    TableReread<T> current = reread;
    boolean isPaused = current != null && current.isCatchingUp(partition);
    // An empty read still reports a failure of the reader.
    ReadStatus status =
        reader.readRecords(
            partition,
            isPaused ? 0 : maxRecordCount,
            new GapMarker<>(getEntry(partitions, partition), consumer));
    if (status == ReadStatus.AVAILABLE && !isPaused) return status;
    if (current != null && current.hasPartition(partition)) {
      return current.readRecords(partition, getOffset(partition), maxRecordCount, consumer)
          ? ReadStatus.AVAILABLE
          : ReadStatus.FETCHING;
    }
    if (status != ReadStatus.CAUGHT_UP || !hasReachedLoadEnd(partition)) return ReadStatus.FETCHING;
    TablePartition state = getEntry(partitions, partition);
    state.hasReachedEnd = true;
    state.isLoaded = !state.hasUnverifiedGap();
    startRereadIfDue();
    if (!state.isLoaded) return ReadStatus.FETCHING;
    return isBounded ? ReadStatus.FINISHED : ReadStatus.CAUGHT_UP;
  }

  /** A deposed leader may report an earlier end, and a truncation may lower the observed one. */
  private boolean hasReachedLoadEnd(int partition) {
    Map<Integer, TableLog.Observation> observations =
        endCheck == null ? null : BackgroundCalls.findResult(endCheck);
    if (observations != null) {
      endCheck = null;
      partitions.forEach(
          (each, state) ->
              state.loadEndOffset =
                  Math.min(state.loadEndOffset, getEntry(observations, each).endOffset()));
      dataListener.run();
    }
    if (getOffset(partition) >= getEntry(partitions, partition).loadEndOffset) return true;
    if (endCheck == null) endCheck = calls.startCall(END_CHECK_INTERVAL, log::observePartitions);
    return false;
  }

  private void startRereadIfDue() {
    if (reread != null || !partitions.values().stream().allMatch(state -> state.hasReachedEnd))
      return;
    Map<Integer, Long> startOffsets = new HashMap<>();
    partitions.forEach(
        (partition, state) -> {
          if (!state.isLoaded && state.hasUnverifiedGap())
            startOffsets.put(partition, getOffset(partition));
        });
    if (!startOffsets.isEmpty()) reread = new TableReread<>(log, partitions, startOffsets, calls);
  }

  private void completeReread() {
    TableReread<T> current = reread;
    if (current == null || !current.tryComplete()) return;
    reread = null;
    endCheck = null; // Its ends may be from before the reread.
    dataListener.run();
  }

  private long getOffset(int partition) {
    return reader.getPosition(partition).offset();
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    TablePartition state = getEntry(partitions, partition);
    return state
        .createPosition(reader.getPosition(partition))
        .encodePosition(isBounded && state.isLoaded);
  }

  @Override
  public void recordBarrier() {
    reader.recordBarrier();
  }

  @Override
  public Optional<String> findOutage() {
    return reader
        .findOutage()
        .or(calls::findOutage)
        .or(() -> Optional.ofNullable(reread).flatMap(TableReread::findOutage));
  }

  @Override
  public List<EndOffset> listEndOffsets() {
    return reader.listEndOffsets().stream()
        .filter(end -> !(isBounded && getEntry(partitions, end.partition()).isLoaded))
        .toList();
  }

  @Override
  public void close() {
    calls.close();
    Optional.ofNullable(reread).ifPresent(TableReread::close);
    reader.close();
  }

  /** Tells each record of the unverified gaps before it; see {@link RowImage#markGap}. */
  private record GapMarker<T>(TablePartition state, RecordConsumer<T> consumer)
      implements RecordConsumer<T> {
    @Override
    public boolean acceptRecord(long offset, T record) {
      long gapOffset = state.findGapBefore(offset);
      return consumer.acceptRecord(
          offset, gapOffset == TablePosition.NO_GAP ? record : RowImage.markGap(record, gapOffset));
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      return consumer.acceptInvalidRecord(offset, detail);
    }

    @Override
    public void setFailedOffset(long offset) {
      consumer.setFailedOffset(offset);
    }
  }
}
