package dev.weir.runtime.worker;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.platform.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the partitions whose saved clock comes from a single record. A manifest before version 5
 * does not store that, so the start of each partition that has few offsets is read again. Blocks.
 */
final class FirstRecordSearch<T> implements RecordConsumer<T> {
  private static final long MAX_OFFSET_COUNT = 10_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Logger LOG = LoggerFactory.getLogger(FirstRecordSearch.class);

  private final SourceNode<T> node;
  private final PartitionState saved;
  private @Nullable Long firstOffset;
  private boolean isComplete;

  private FirstRecordSearch(SourceNode<T> node, PartitionState saved) {
    this.node = node;
    this.saved = saved;
  }

  /** Returns whether {@code source} may hide a first record that the job must compare. */
  static boolean hasCandidate(SourceNode<?> node, SourceSnapshot source) {
    return hasJumpLimit(node)
        && source.partitions().stream().anyMatch(FirstRecordSearch::isCandidate);
  }

  private static boolean hasJumpLimit(SourceNode<?> node) {
    return node.eventTime().maxClockJump().toMillis() != Long.MAX_VALUE;
  }

  private static boolean isCandidate(PartitionState partition) {
    long offsetCount = partition.position().offset() - partition.position().startOffset();
    return partition.clock() != EventTime.NO_CLOCK
        && !partition.position().isFinished()
        && offsetCount > 0
        && offsetCount <= MAX_OFFSET_COUNT;
  }

  /** Returns the offset of that record for each such partition of {@code source}. */
  static <T> Map<Integer, Long> findFirstOffsets(
      SourceNode<T> node, SourceSnapshot source, Scheduler scheduler) throws IOException {
    Map<Integer, Long> offsetsByPartition = new HashMap<>();
    Map<Integer, PartitionState> candidates = new HashMap<>();
    for (PartitionState partition : source.partitions()) {
      PartitionPosition position = partition.position();
      if (!isCandidate(partition)) continue;
      if (position.offset() == position.startOffset() + 1)
        offsetsByPartition.put(position.partition(), position.startOffset());
      else candidates.put(position.partition(), partition);
    }
    if (candidates.isEmpty() || !hasJumpLimit(node)) return offsetsByPartition;
    try {
      for (PartitionPosition start : node.source().discoverPartitions(List.of())) {
        PartitionState partition = candidates.get(start.partition());
        if (partition == null || partition.position().startOffset() != start.offset()) continue;
        new FirstRecordSearch<>(node, partition)
            .readPartition(start.markAsStart(), scheduler)
            .ifPresent(offset -> offsetsByPartition.put(start.partition(), offset));
      }
    } catch (IOException | RuntimeException exception) {
      if (exception instanceof IOException) node.source().checkReachable(source.listPositions());
      // An upgraded job need not be able to read the records before its saved positions.
      LOG.warn("Cannot read the first records of source={} again", node.name(), exception);
    }
    return offsetsByPartition;
  }

  private Optional<Long> readPartition(PartitionPosition start, Scheduler scheduler)
      throws IOException {
    try (SourceReader<T> reader = node.source().openReader(List.of(start), () -> {})) {
      while (true) {
        ReadStatus status = reader.readRecords(start.partition(), 1, this);
        if (!acceptOffset(reader.getPosition(start.partition()).offset()))
          return Optional.ofNullable(firstOffset);
        Optional<String> outage = reader.findOutage();
        if (outage.isPresent()) throw new IOException(outage.get());
        switch (status) {
          case AVAILABLE -> {}
          case FETCHING -> scheduler.sleepFor(POLL_INTERVAL);
          case CAUGHT_UP, FINISHED -> {
            return Optional.empty();
          }
        }
      }
    }
  }

  private boolean acceptOffset(long offset) {
    isComplete |= offset >= saved.position().offset();
    return !isComplete;
  }

  @Override
  public boolean acceptRecord(long offset, T record) {
    if (!acceptOffset(offset)) return false;
    long value = node.eventTime().clock().applyAsLong(record);
    if (value == EventTime.NO_CLOCK) return true;
    isComplete = firstOffset != null || value != saved.clock();
    firstOffset = isComplete ? null : offset;
    return true;
  }

  @Override
  public boolean acceptInvalidRecord(long offset, String detail) {
    return acceptOffset(offset);
  }
}
