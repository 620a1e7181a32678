package dev.weir.state.table;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Scans the runs of one tree in key order, and returns only the newest entry of each key. */
public final class MergeCursor {
  private static final int BUFFER_BYTES = 16 << 20;

  private final PriorityQueue<RunCursor> waitingCursors =
      new PriorityQueue<>(MergeCursor::compareCursors);
  private final EntryKey previousKey = new EntryKey();
  private @Nullable RunCursor current;

  public MergeCursor(TableReader reader, List<Run> runs) throws IOException {
    this(reader, runs, null);
  }

  public MergeCursor(TableReader reader, List<Run> runs, @Nullable EntryKey startKey)
      throws IOException {
    this(reader, runs, startKey, BUFFER_BYTES);
  }

  /**
   * Creates a cursor that skips the blocks before {@code startKey}; see {@link RunCursor#skipTo}.
   */
  public MergeCursor(
      TableReader reader, List<Run> runs, @Nullable EntryKey startKey, int bufferBytes)
      throws IOException {
    int chunkBytes = bufferBytes / Math.max(4, runs.size());
    for (Run run : runs) {
      RunCursor cursor = new RunCursor(reader, run, run.getTables(), chunkBytes);
      if (startKey != null) cursor.skipTo(startKey);
      if (cursor.advanceEntry()) waitingCursors.add(cursor);
    }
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
      if (current == null || !current.advanceEntry()) {
        current = waitingCursors.poll();
      } else if (!waitingCursors.isEmpty() && compareCursors(current, waitingCursors.peek()) > 0) {
        waitingCursors.add(current);
        current = waitingCursors.poll();
      }
      if (current == null) return null;
      BlockCursor entry = current.getEntry();
      if (previousKey.getLength() == 0 || entry.getKey().compareKey(previousKey) != 0) {
        previousKey.copyFrom(entry.getKey());
        return entry;
      }
    }
  }
}
