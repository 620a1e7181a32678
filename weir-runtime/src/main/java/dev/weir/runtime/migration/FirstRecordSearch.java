package dev.weir.runtime.migration;

import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.platform.Scheduler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the partitions of one source whose saved clock was set by a single record. A manifest
 * before version 5 does not store that, so the start of each partition is read again. Blocks.
 *
 * <p>Invariant: if that read fails, the clock stays only if one of the next two records reaches it,
 * if it is the lowest, or if the operator accepts it.
 */
final class FirstRecordSearch {
  /** An I/O failure at a reachable source may be one closed connection, or a deleted record. */
  private static final int MAX_TRY_COUNT = 3;

  private final SourceNode<?> node;
  private final SourceSnapshot source;
  private final int sourceIndex;
  private final ClockValueReader<?> reader;
  private final Set<String> decidedRecords = new HashSet<>();
  private String failureCause = "the records are deleted";

  @FunctionalInterface
  private interface PositionMapper {
    List<PartitionPosition> mapPositions(List<PartitionPosition> saved) throws IOException;
  }

  FirstRecordSearch(
      SourceNode<?> node, SourceSnapshot source, int sourceIndex, Scheduler scheduler) {
    this.node = node;
    this.source = source;
    this.sourceIndex = sourceIndex;
    reader = new ClockValueReader<>(node, scheduler);
  }

  static boolean isCandidate(PartitionState partition) {
    return partition.clock() != EventTime.NO_CLOCK
        && !partition.position().isFinished()
        && countOffsets(partition) > 0;
  }

  private static long countOffsets(PartitionState partition) {
    return partition.position().offset() - partition.position().startOffset();
  }

  /** Returns the decisions that the search has used, each as {@code PARTITION:OFFSET}. */
  Set<String> getDecidedRecords() {
    return decidedRecords;
  }

  /**
   * Returns the numbers of the partitions whose clock is a first value.
   *
   * @throws JobHaltedException if a partition cannot be read, and needs a decision
   */
  Set<Integer> findPartitions(ClockJumpDecisions decisions) throws IOException {
    Set<Integer> found = new HashSet<>();
    List<PartitionState> unknown = new ArrayList<>();
    for (PartitionState partition : source.partitions()) {
      if (!isCandidate(partition)) continue;
      if (countOffsets(partition) == 1) found.add(getNumber(partition));
      else unknown.add(partition);
    }
    Map<Integer, List<Long>> firstValues =
        readValues(unknown, node.source()::findStartPositions, true);
    for (PartitionState partition : unknown) {
      if (List.of(partition.clock()).equals(firstValues.get(getNumber(partition))))
        found.add(getNumber(partition));
    }
    // The watermark of the lowest clock is the source's, which stays in either case.
    unknown.removeIf(
        partition ->
            firstValues.containsKey(getNumber(partition))
                || (partition.clock() == source.computeLowestClock() && hasHigherClock(partition)));
    String cause = failureCause;
    Map<Integer, List<Long>> nextValues = readValues(unknown, positions -> positions, false);
    List<PartitionState> undecided = new ArrayList<>();
    for (PartitionState partition : unknown) {
      Boolean isAccepted =
          decisions.getRecordDecisions(formatName(partition)).get(getLastOffset(partition));
      if (isAccepted != null) {
        decidedRecords.add(formatLastRecord(partition));
        if (!isAccepted) found.add(getNumber(partition));
      } else if (nextValues.getOrDefault(getNumber(partition), List.of()).stream()
          .noneMatch(value -> value >= partition.clock())) {
        undecided.add(partition);
      }
    }
    if (!undecided.isEmpty()) throw createHalt(undecided, cause);
    return found;
  }

  private boolean hasHigherClock(PartitionState partition) {
    return source.partitions().stream().anyMatch(other -> other.clock() > partition.clock());
  }

  /** The result lacks each partition that cannot be read although the source is reachable. */
  private Map<Integer, List<Long>> readValues(
      List<PartitionState> partitions, PositionMapper starts, boolean stopsAtSavedOffset)
      throws IOException {
    Map<Integer, List<Long>> values = new HashMap<>();
    for (int tryCount = 0; tryCount < MAX_TRY_COUNT; tryCount++) {
      List<PartitionPosition> unread =
          partitions.stream()
              .map(PartitionState::position)
              .filter(position -> !values.containsKey(position.partition()))
              .toList();
      if (unread.isEmpty()) break;
      try {
        reader.readValues(
            starts.mapPositions(unread),
            partition ->
                stopsAtSavedOffset
                    ? source.partitions().get(partition).position().offset()
                    : Long.MAX_VALUE,
            values);
        break;
      } catch (InterruptedIOException outage) {
        throw outage;
      } catch (IOException | RuntimeException exception) {
        failureCause = exception.toString();
        if (!(exception instanceof IOException)) break;
        checkOutage();
      }
    }
    return values;
  }

  /** Throws only an outage. */
  private void checkOutage() throws IOException {
    try {
      node.source().checkReachable(source.listPositions());
    } catch (RuntimeException _) {
      // A source's probe may refuse an input that its readers accept.
    }
  }

  private JobHaltedException createHalt(List<PartitionState> partitions, String cause) {
    String records =
        partitions.stream()
            .map(
                partition ->
                    "%s (clock %s)"
                        .formatted(
                            formatLastRecord(partition), Instant.ofEpochMilli(partition.clock())))
            .collect(Collectors.joining(", "));
    return new JobHaltedException(
        ("An earlier release saved clocks that a single stray record may have set, and their"
                + " partitions cannot be read again: %s. Decide on each of %s. Resume with"
                + " --on-clock-jump %3$s=accept if its clock is right, and with --on-clock-jump"
                + " %3$s=reject if it is not. Neither changes a published row.")
            .formatted(cause, records, formatLastRecord(partitions.getFirst())));
  }

  private String formatLastRecord(PartitionState partition) {
    return formatName(partition) + ":" + getLastOffset(partition);
  }

  private String formatName(PartitionState partition) {
    return PartitionState.formatName(sourceIndex, source.name(), getNumber(partition));
  }

  private static long getLastOffset(PartitionState partition) {
    return partition.position().offset() - 1;
  }

  private static int getNumber(PartitionState partition) {
    return partition.position().partition();
  }
}
