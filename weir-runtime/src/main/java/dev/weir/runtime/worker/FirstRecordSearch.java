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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the partitions whose saved clock comes from a single record. A manifest before version 5
 * does not store that, so the start of each partition that has few offsets is read again. Blocks.
 */
final class FirstRecordSearch<T> implements RecordConsumer<T> {
  private static final long MAX_OFFSET_COUNT = 10_000;
  private static final int MAX_PARTITIONS_PER_READER = 256;

  /** An I/O failure at a reachable source may be one closed connection, or a deleted record. */
  private static final int MAX_TRY_COUNT = 3;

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

  /**
   * Returns the offset of that record for each such partition of {@code source}. A partition with
   * several offsets that cannot be read again has no entry, so its clock is trusted.
   */
  static <T> Map<Integer, Long> findFirstOffsets(
      SourceNode<T> node, SourceSnapshot source, Scheduler scheduler) throws IOException {
    Map<Integer, Long> offsetsByPartition = new HashMap<>();
    Map<Integer, PartitionState> candidates = new TreeMap<>();
    for (PartitionState partition : source.partitions()) {
      PartitionPosition position = partition.position();
      if (!isCandidate(partition)) continue;
      if (position.offset() == position.startOffset() + 1)
        offsetsByPartition.put(position.partition(), position.startOffset());
      else candidates.put(position.partition(), partition);
    }
    if (candidates.isEmpty() || !hasJumpLimit(node)) return offsetsByPartition;
    for (int tryCount = 0; tryCount < MAX_TRY_COUNT; tryCount++) {
      try {
        readCandidates(node, candidates, scheduler, offsetsByPartition);
        break;
      } catch (IOException | RuntimeException exception) {
        if (exception instanceof IOException) checkOutage(node, source);
        // An upgraded job need not be able to read the records before its saved positions.
        LOG.warn("Cannot read the first records of source={} again", node.name(), exception);
        if (!(exception instanceof IOException)) break;
      }
    }
    return offsetsByPartition;
  }

  /** Throws only an outage. A source's probe may refuse an input that its readers accept. */
  private static void checkOutage(SourceNode<?> node, SourceSnapshot source) throws IOException {
    try {
      node.source().checkReachable(source.listPositions());
    } catch (RuntimeException exception) {
      LOG.warn("Cannot probe source={}", node.name(), exception);
    }
  }

  private static <T> void readCandidates(
      SourceNode<T> node,
      Map<Integer, PartitionState> candidates,
      Scheduler scheduler,
      Map<Integer, Long> offsetsByPartition)
      throws IOException {
    List<PartitionPosition> starts =
        node.source()
            .findStartPositions(
                candidates.values().stream().map(PartitionState::position).toList());
    for (List<PartitionPosition> batch :
        starts.stream().gather(Gatherers.windowFixed(MAX_PARTITIONS_PER_READER)).toList()) {
      List<FirstRecordSearch<T>> searches =
          batch.stream()
              .map(start -> Objects.requireNonNull(candidates.get(start.partition())))
              .map(partition -> new FirstRecordSearch<>(node, partition))
              .toList();
      try (SourceReader<T> reader = node.source().openReader(batch, () -> {})) {
        runSearches(searches, reader, scheduler, offsetsByPartition);
      }
    }
  }

  /** Reads in turns, because a reader that lacks memory fetches only the requested partitions. */
  private static <T> void runSearches(
      List<FirstRecordSearch<T>> searches,
      SourceReader<T> reader,
      Scheduler scheduler,
      Map<Integer, Long> offsetsByPartition)
      throws IOException {
    List<FirstRecordSearch<T>> pending = new ArrayList<>(searches);
    while (true) {
      boolean isAvailable = false;
      for (FirstRecordSearch<T> search : pending) {
        isAvailable |= search.readRecord(reader) == ReadStatus.AVAILABLE;
        if (search.isComplete) search.storeResult(offsetsByPartition);
      }
      pending.removeIf(search -> search.isComplete);
      if (pending.isEmpty()) return;
      Optional<String> outage = reader.findOutage();
      if (outage.isPresent()) throw new IOException(outage.get());
      if (!isAvailable) scheduler.sleepFor(POLL_INTERVAL);
    }
  }

  private ReadStatus readRecord(SourceReader<T> reader) throws IOException {
    int partition = saved.position().partition();
    ReadStatus status = reader.readRecords(partition, 1, this);
    if (acceptOffset(reader.getPosition(partition).offset())
        && (status == ReadStatus.CAUGHT_UP || status == ReadStatus.FINISHED)) {
      isComplete = true;
      firstOffset = null;
    }
    return status;
  }

  private void storeResult(Map<Integer, Long> offsetsByPartition) {
    if (firstOffset != null) offsetsByPartition.put(saved.position().partition(), firstOffset);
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
