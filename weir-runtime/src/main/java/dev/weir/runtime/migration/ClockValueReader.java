package dev.weir.runtime.migration;

import dev.weir.api.Durations;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.platform.Scheduler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Gatherers;

/** Reads the next two clock values of partitions, for {@link ClockMigration}. Blocks. */
final class ClockValueReader<T> {
  private static final int VALUE_COUNT = 2;
  private static final int MAX_PARTITIONS_PER_READER = 256;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** A reader reports an outage while it still waits for a slow answer. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(30);

  private final SourceNode<T> node;
  private final Scheduler scheduler;

  ClockValueReader(SourceNode<T> node, Scheduler scheduler) {
    this.node = node;
    this.scheduler = scheduler;
  }

  /**
   * Adds an entry to {@code valuesByPartition} for each partition as soon as it has been read, so
   * that a failure keeps the earlier results.
   *
   * @param endOffsets returns a partition's first offset that must not be read
   * @throws InterruptedIOException if an outage lasts
   */
  void readValues(
      List<PartitionPosition> starts,
      IntToLongFunction endOffsets,
      Map<Integer, List<Long>> valuesByPartition)
      throws IOException {
    for (List<PartitionPosition> batch :
        starts.stream().gather(Gatherers.windowFixed(MAX_PARTITIONS_PER_READER)).toList()) {
      List<Scan> scans = new ArrayList<>();
      for (PartitionPosition start : batch)
        scans.add(new Scan(start.partition(), endOffsets.applyAsLong(start.partition())));
      try (SourceReader<T> reader = node.source().openReader(batch, () -> {})) {
        runScans(scans, reader, valuesByPartition);
      }
    }
  }

  /** Reads in turns, because a reader that lacks memory fetches only the requested partitions. */
  private void runScans(
      List<Scan> scans, SourceReader<T> reader, Map<Integer, List<Long>> valuesByPartition)
      throws IOException {
    long progressNanos = scheduler.getNanos();
    while (true) {
      boolean isAvailable = false;
      for (Scan scan : List.copyOf(scans)) {
        ReadStatus status = reader.readRecords(scan.partition, 1, scan);
        isAvailable |= status == ReadStatus.AVAILABLE;
        if (scan.needsRecord(reader.getPosition(scan.partition).offset())
            && (status == ReadStatus.AVAILABLE || status == ReadStatus.FETCHING)) continue;
        valuesByPartition.put(scan.partition, scan.values);
        scans.remove(scan);
        progressNanos = scheduler.getNanos();
      }
      if (scans.isEmpty()) return;
      String outage = reader.findOutage().orElse(null);
      if (outage != null && scheduler.getNanos() - progressNanos > OUTAGE_TIMEOUT.toNanos()) {
        throw new InterruptedIOException(
            "The source %s has not answered for %s: %s"
                .formatted(node.name(), Durations.formatDuration(OUTAGE_TIMEOUT), outage));
      }
      if (!isAvailable) scheduler.sleepFor(POLL_INTERVAL);
    }
  }

  private final class Scan implements RecordConsumer<T> {
    private final int partition;
    private final long endOffset;
    private final List<Long> values = new ArrayList<>();
    private boolean hasReachedEnd;

    Scan(int partition, long endOffset) {
      this.partition = partition;
      this.endOffset = endOffset;
    }

    boolean needsRecord(long offset) {
      hasReachedEnd |= offset >= endOffset;
      return !hasReachedEnd && values.size() < VALUE_COUNT;
    }

    @Override
    public boolean acceptRecord(long offset, T record) {
      if (!needsRecord(offset)) return false;
      long value = node.eventTime().clock().applyAsLong(record);
      if (value != EventTime.NO_CLOCK) values.add(value);
      return true;
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      return needsRecord(offset);
    }
  }
}
