package dev.weir.state.table;

import dev.weir.api.internal.HeapBudget;
import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Scans the runs of one tree in key order, and returns only the newest entry of each key. A run has
 * buffers only while the scan is within its keys, and only the returned entry has a large value.
 */
public final class MergeCursor {
  private static final int BUFFER_BYTES =
      (int) Math.min(16 << 20, HeapBudget.TABLE.getLimitBytes() / 2);

  private record UnopenedRun(Run run, EntryKey lowerBound) {}

  private final TableReader reader;

  /** A copy, because callers reuse their keys; empty for a scan from the start. */
  private final EntryKey startKey = new EntryKey();

  private final int chunkBytes;
  private final PriorityQueue<UnopenedRun> unopenedRuns =
      new PriorityQueue<>((first, second) -> first.lowerBound().compareKey(second.lowerBound()));
  private final PriorityQueue<RunCursor> waitingCursors =
      new PriorityQueue<>(MergeCursor::compareCursors);
  private final EntryKey previousKey = new EntryKey();
  private @Nullable RunCursor current;

  public MergeCursor(TableReader reader, List<Run> runs) {
    this(reader, runs, null);
  }

  public MergeCursor(TableReader reader, List<Run> runs, @Nullable EntryKey startKey) {
    this(reader, runs, startKey, BUFFER_BYTES);
  }

  /**
   * Creates a cursor that skips the blocks before {@code startKey}; see {@link RunCursor#skipTo}.
   */
  public MergeCursor(
      TableReader reader, List<Run> runs, @Nullable EntryKey startKey, int bufferBytes) {
    this.reader = reader;
    if (startKey != null) this.startKey.copyFrom(startKey);
    chunkBytes = bufferBytes / Math.max(4, countOverlappingRuns(runs));
    for (Run run : runs) unopenedRuns.add(new UnopenedRun(run, RunCursor.computeLowerBound(run)));
  }

  /** Returns the most runs that are open at once. Only the key tree is ordered by key group. */
  private static int countOverlappingRuns(List<Run> runs) {
    if (runs.isEmpty() || runs.getFirst().getTreeId() != Run.KEY_TREE) return runs.size();
    SortedMap<Integer, Integer> changesByGroup = new TreeMap<>();
    for (Run run : runs) {
      changesByGroup.merge(run.getKeyGroups().start(), 1, Integer::sum);
      changesByGroup.merge(run.getKeyGroups().end(), -1, Integer::sum);
    }
    int count = 0;
    int maxCount = 0;
    for (int change : changesByGroup.values()) {
      count += change;
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }

  /** Opens the runs that may have the next key. */
  private void openReachedRuns() throws IOException {
    while (!unopenedRuns.isEmpty()) {
      EntryKey lowerBound = unopenedRuns.element().lowerBound();
      if (isBefore(current, lowerBound) || isBefore(waitingCursors.peek(), lowerBound)) return;
      Run run = unopenedRuns.remove().run();
      RunCursor cursor = new RunCursor(reader, run, run.getTables(), chunkBytes);
      if (startKey.getLength() > 0) cursor.skipTo(startKey);
      if (cursor.advanceEntry()) waitingCursors.add(cursor);
    }
  }

  private static boolean isBefore(@Nullable RunCursor cursor, EntryKey key) {
    return cursor != null && cursor.getEntry().getKey().compareKey(key) < 0;
  }

  private static int compareCursors(RunCursor first, RunCursor second) {
    int order = first.getEntry().getKey().compareKey(second.getEntry().getKey());
    return order != 0
        ? order
        : Integer.compare(second.getEntry().getSequence(), first.getEntry().getSequence());
  }

  /** Returns the next entry, which is valid until the next call, or null at the end. */
  public @Nullable BlockCursor readNextEntry() throws IOException {
    while (true) {
      if (current != null && !current.advanceEntry()) current = null;
      openReachedRuns();
      if (current == null) {
        current = waitingCursors.poll();
      } else if (!waitingCursors.isEmpty() && compareCursors(current, waitingCursors.peek()) > 0) {
        waitingCursors.add(current);
        current = waitingCursors.poll();
      }
      if (current == null) return null;
      BlockCursor entry = current.getEntry();
      if (previousKey.getLength() == 0 || entry.getKey().compareKey(previousKey) != 0) {
        previousKey.copyFrom(entry.getKey());
        current.loadValue();
        return entry;
      }
    }
  }
}
