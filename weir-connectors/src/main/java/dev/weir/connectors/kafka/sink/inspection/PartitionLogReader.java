package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader.OffsetRange;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.inspection.PartitionLog.Kind;
import dev.weir.connectors.kafka.sink.inspection.PartitionLog.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Reads ranges of partitions as {@link PartitionLog}s, all at the same time. It keeps no record.
 *
 * <p>It reads only the first and the last batch of an aborted transaction at the end of a range. If
 * their offsets are as far apart as their sequence numbers, each offset in between had a record of
 * that transaction.
 */
final class PartitionLogReader {
  /** A transaction's last batch is followed by its marker, which may be repeated. */
  private static final int TAIL_OFFSET_COUNT = 8;

  private final CommittedRecordReader reader;

  /** One range, of which a suffix is read. */
  private static final class Cursor {
    final TopicPartition partition;
    final OffsetRange range;
    final long retainedOffset;
    final NavigableMap<Long, Run> runsByOffset = new TreeMap<>();
    long unreadEndOffset;

    Cursor(TopicPartition partition, OffsetRange range, long logStartOffset) {
      this.partition = partition;
      this.range = range;
      retainedOffset = Math.clamp(logStartOffset, range.startOffset(), range.endOffset());
      unreadEndOffset = range.endOffset();
    }

    OffsetRange getTail(long offsetCount) {
      return new OffsetRange(
          Math.max(retainedOffset, unreadEndOffset - offsetCount), unreadEndOffset);
    }

    /** Returns the run that starts the read suffix, if it continues an aborted transaction. */
    Optional<Run> findAbortedSuffix() {
      return Optional.ofNullable(runsByOffset.get(unreadEndOffset))
          .filter(run -> run.kind() == Kind.ABORTED_RECORDS)
          .filter(run -> getSequenceOrigin(run) >= retainedOffset)
          .filter(run -> getSequenceOrigin(run) <= run.startOffset());
    }

    PartitionLog buildLog() {
      List<Run> runs = new ArrayList<>();
      runsByOffset.values().forEach(run -> addRun(runs, run));
      return new PartitionLog(range.startOffset(), retainedOffset, range.endOffset(), runs);
    }
  }

  PartitionLogReader(CommittedRecordReader reader) {
    this.reader = reader;
  }

  /** Waits for the open transactions in the ranges. Empty ranges cost no request. */
  Map<TopicPartition, PartitionLog> readLogs(Map<TopicPartition, OffsetRange> ranges)
      throws IOException {
    Map<TopicPartition, PartitionLog> logs = new LinkedHashMap<>();
    List<TopicPartition> partitions = new ArrayList<>();
    ranges.forEach(
        (partition, range) -> {
          long endOffset = range.endOffset();
          logs.put(partition, new PartitionLog(endOffset, endOffset, endOffset, List.of()));
          if (range.startOffset() < endOffset) partitions.add(partition);
        });
    List<Cursor> cursors = new ArrayList<>();
    reader
        .readStartOffsets(partitions)
        .forEach(
            (partition, offset) ->
                cursors.add(
                    new Cursor(partition, Objects.requireNonNull(ranges.get(partition)), offset)));
    for (List<Cursor> active = cursors; !active.isEmpty(); active = skipAbortedRecords(active)) {
      readTails(active, TAIL_OFFSET_COUNT);
    }
    readTails(cursors, Long.MAX_VALUE);
    cursors.forEach(cursor -> logs.put(cursor.partition, cursor.buildLog()));
    return logs;
  }

  private void readTails(List<Cursor> cursors, long offsetCount) throws IOException {
    Map<TopicPartition, List<Run>> runs = readRuns(cursors, cursor -> cursor.getTail(offsetCount));
    for (Cursor cursor : cursors) {
      cursor.unreadEndOffset =
          Math.min(cursor.unreadEndOffset, cursor.getTail(offsetCount).startOffset());
      for (Run run : runs.getOrDefault(cursor.partition, List.of())) {
        cursor.runsByOffset.put(run.startOffset(), run);
        cursor.unreadEndOffset = Math.min(cursor.unreadEndOffset, run.startOffset());
      }
    }
  }

  /**
   * Moves cursors to the start of their aborted transactions, and returns those with more to read.
   */
  private List<Cursor> skipAbortedRecords(List<Cursor> cursors) throws IOException {
    List<Cursor> candidates =
        cursors.stream().filter(cursor -> cursor.findAbortedSuffix().isPresent()).toList();
    Map<TopicPartition, List<Run>> firstRuns =
        readRuns(
            candidates,
            cursor -> {
              long origin = getSequenceOrigin(cursor.findAbortedSuffix().orElseThrow());
              return new OffsetRange(origin, Math.min(origin + 1, cursor.unreadEndOffset));
            });
    List<Cursor> movedCursors = new ArrayList<>();
    for (Cursor cursor : candidates) {
      Run suffix = cursor.findAbortedSuffix().orElseThrow();
      long origin = getSequenceOrigin(suffix);
      Run first = firstRuns.getOrDefault(cursor.partition, List.of(suffix)).getFirst();
      if (first.kind() == Kind.ABORTED_RECORDS
          && first.producer().equals(suffix.producer())
          && first.startOffset() == origin
          && getSequenceOrigin(first) == origin) {
        cursor.runsByOffset.remove(suffix.startOffset());
        cursor.runsByOffset.put(origin, extendRun(origin, suffix));
        cursor.unreadEndOffset = origin;
        if (origin > cursor.retainedOffset) movedCursors.add(cursor);
      }
    }
    return movedCursors;
  }

  /**
   * Returns the offset of sequence number 0, if no other record is between it and the run's end.
   */
  private static long getSequenceOrigin(Run run) {
    return run.endOffset() - run.endSequence();
  }

  private Map<TopicPartition, List<Run>> readRuns(
      List<Cursor> cursors, Function<Cursor, OffsetRange> rangeSelector) throws IOException {
    Map<TopicPartition, OffsetRange> ranges = new HashMap<>();
    cursors.forEach(cursor -> ranges.put(cursor.partition, rangeSelector.apply(cursor)));
    Map<TopicPartition, List<Run>> runs = new HashMap<>();
    var _ =
        reader.findBatches(
            ranges,
            IsolationLevel.READ_COMMITTED,
            partition ->
                (batch, isVisible) -> {
                  describeBatch(batch, isVisible)
                      .ifPresent(
                          run ->
                              addRun(runs.computeIfAbsent(partition, _ -> new ArrayList<>()), run));
                  return false;
                });
    return runs;
  }

  /** Returns empty for a batch that compaction has left without records. */
  private static Optional<Run> describeBatch(RecordBatch batch, boolean isVisible) {
    if (Integer.valueOf(0).equals(batch.countOrNull())) return Optional.empty();
    OptionalLong checkpoint =
        isVisible && batch.isTransactional()
            ? RecordEncoder.readCheckpoint(batch)
            : OptionalLong.empty();
    Kind kind;
    if (batch.isControlBatch()) {
      kind =
          CommittedRecordReader.isMarker(batch, ControlRecordType.COMMIT)
              ? Kind.COMMIT_MARKER
              : Kind.ABORT_MARKER;
    } else if (isVisible) {
      kind = checkpoint.isPresent() ? Kind.ROWS : Kind.FOREIGN_RECORDS;
    } else {
      kind = Kind.ABORTED_RECORDS;
    }
    return Optional.of(
        new Run(
            kind,
            batch.baseOffset(),
            batch.nextOffset(),
            ProducerIdentity.readIdentity(batch),
            checkpoint.orElse(0),
            batch.lastSequence() + 1L));
  }

  private static void addRun(List<Run> runs, Run run) {
    long startOffset = run.startOffset();
    if (!runs.isEmpty() && canMerge(runs.getLast(), run)) {
      startOffset = runs.removeLast().startOffset();
    }
    runs.add(extendRun(startOffset, run));
  }

  private static Run extendRun(long startOffset, Run run) {
    return new Run(
        run.kind(),
        startOffset,
        run.endOffset(),
        run.producer(),
        run.checkpoint(),
        run.endSequence());
  }

  private static boolean canMerge(Run first, Run second) {
    return first.endOffset() == second.startOffset()
        && first.kind() == second.kind()
        && first.checkpoint() == second.checkpoint()
        && (first.kind() == Kind.FOREIGN_RECORDS || first.producer().equals(second.producer()));
  }
}
