package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions of a table again, from their first offsets up to the table's reader. That
 * reader continues meanwhile, so that compaction does not overtake it and cause the next reread.
 */
final class TableReread<T> implements AutoCloseable {
  private record Opened<T>(Map<Integer, TableLog.Observation> before, SourceReader<T> reader) {}

  private final TableLog<T> log;
  private final Map<Integer, TablePartition> partitions;
  private final Map<Integer, Long> startOffsets;
  private final Set<Integer> unreadPartitions;
  private final BackgroundCalls calls;
  private final CompletableFuture<Opened<T>> opened;
  private @Nullable CompletableFuture<Map<Integer, TableLog.Observation>> after;

  /** {@code startOffsets} has the position of the table's reader in each partition to reread. */
  TableReread(
      TableLog<T> log,
      Map<Integer, TablePartition> partitions,
      Map<Integer, Long> startOffsets,
      BackgroundCalls calls) {
    this.log = log;
    this.partitions = partitions;
    this.startOffsets = startOffsets;
    this.calls = calls;
    unreadPartitions = new HashSet<>(startOffsets.keySet());
    opened =
        calls.startCall(
            () -> {
              Map<Integer, TableLog.Observation> before = log.observePartitions();
              return new Opened<>(
                  before,
                  log.openRereader(
                      startOffsets.keySet().stream()
                          .map(partition -> getEntry(before, partition).start())
                          .toList()));
            });
  }

  static <V> V getEntry(Map<Integer, V> valuesByPartition, int partition) {
    return Objects.requireNonNull(valuesByPartition.get(partition));
  }

  boolean hasPartition(int partition) {
    return startOffsets.containsKey(partition);
  }

  /** Returns whether the table's reader must wait, so that the reread can reach it. */
  boolean isCatchingUp(int partition) {
    Opened<T> current = BackgroundCalls.findResult(opened);
    return current != null
        && unreadPartitions.contains(partition)
        && current.reader().getPosition(partition).offset() >= getEntry(startOffsets, partition);
  }

  /**
   * Rereads some records, and raises the partition's generation once the reread has reached {@code
   * readerOffset}. Returns whether another call is worthwhile without a notification.
   */
  boolean readRecords(
      int partition, long readerOffset, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    Opened<T> current = BackgroundCalls.findResult(opened);
    if (current == null || !unreadPartitions.contains(partition)) return false;
    TablePartition state = getEntry(partitions, partition);
    ReadStatus status;
    try {
      status =
          current
              .reader()
              .readRecords(
                  partition, maxRecordCount, new Forwarder<>(state, readerOffset, consumer));
    } catch (JobHaltedException halt) {
      if (!InputFailures.isDeleted(halt)) throw halt;
      throw new IOException(
          "retention has overtaken the reread of partition=%d at offset=%d, so the table is read again"
              .formatted(partition, current.reader().getPosition(partition).offset()));
    }
    if (current.reader().getPosition(partition).offset() < readerOffset)
      return status == ReadStatus.AVAILABLE;
    state.raiseGeneration(getEntry(current.before(), partition).start().offset());
    unreadPartitions.remove(partition);
    if (unreadPartitions.isEmpty()) {
      after = calls.startCall(log::observePartitions);
      calls.runAction(current.reader()::close);
    }
    return true;
  }

  /** Records the result in the partitions and returns true, if the reread has ended. */
  boolean tryComplete() {
    Map<Integer, TableLog.Observation> observations =
        after == null ? null : BackgroundCalls.findResult(after);
    if (observations == null) return false;
    startOffsets.forEach(
        (partition, startOffset) ->
            getEntry(partitions, partition)
                .recordReread(
                    startOffset,
                    getEntry(opened.join().before(), partition),
                    getEntry(observations, partition)));
    return true;
  }

  Optional<String> findOutage() {
    return opened.state() == CompletableFuture.State.SUCCESS
        ? opened.resultNow().reader().findOutage()
        : Optional.empty();
  }

  @Override
  public void close() {
    if (after != null) return;
    var _ = opened.thenAccept(current -> current.reader().close());
  }

  private record Forwarder<T>(TablePartition state, long readerOffset, RecordConsumer<T> consumer)
      implements RecordConsumer<T> {
    @Override
    public boolean acceptRecord(long offset, T record) {
      if (RereadFormat.hasInvalidValue(record)) {
        consumer.acceptInvalidRereadRecord(
            readerOffset, record, state.findGapBefore(offset), state.isFirstLoad());
      } else {
        consumer.acceptRereadRecord(readerOffset, record);
      }
      return true;
    }

    /** The record has no valid key, and the table's reader has reported it. */
    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      return true;
    }

    @Override
    public void setFailedOffset(long offset) {
      consumer.setFailedOffset(offset);
    }
  }
}
