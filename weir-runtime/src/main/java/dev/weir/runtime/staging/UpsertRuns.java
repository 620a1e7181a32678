package dev.weir.runtime.staging;

import dev.weir.runtime.spill.SpillQueue;
import dev.weir.runtime.spill.SpillStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * The spilled upsert tables of one stream and checkpoint: an external merge sort by key hash. Not
 * thread-safe; methods block for the snapshot store.
 *
 * <p>Invariant: a run has one row for each of its keys, and a later run has the newer row.
 */
final class UpsertRuns {
  /** A merge holds one block of each of its runs on the heap. */
  private static final int MAX_MERGED_RUN_COUNT = 16;

  private record Head(int hash, int runIndex, ByteBuffer row) {}

  private final SpillStore spills;
  private final long checkpoint;
  private List<SpillQueue> runs = new ArrayList<>();
  private long maxRowBytes;

  UpsertRuns(SpillStore spills, long checkpoint) {
    this.spills = spills;
    this.checkpoint = checkpoint;
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Stores the rows of {@code table}, which ends it. */
  void spillTable(UpsertTable table) {
    runs.add(writeRun(table::drainRowsByHash));
  }

  /**
   * Passes the last row of each key to {@code action}. All tasks merge at once, and a block has at
   * least one row, so merges of large rows take fewer runs and wait for each other.
   */
  void drainRows(ObjIntConsumer<byte[]> action) {
    long largeRowBytes = maxRowBytes > spills.getBudget().getBlockBytes() ? maxRowBytes : 0;
    int maxRunCount =
        largeRowBytes == 0
            ? MAX_MERGED_RUN_COUNT
            : Math.clamp(
                spills.getBudget().getLimitBytes() / largeRowBytes, 2, MAX_MERGED_RUN_COUNT);
    try {
      spills
          .getMergeLimit()
          .runAction(
              largeRowBytes * Math.min(runs.size(), maxRunCount),
              () -> mergeAllRuns(maxRunCount, action));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void mergeAllRuns(int maxRunCount, ObjIntConsumer<byte[]> action) {
    while (runs.size() > maxRunCount) {
      List<SpillQueue> mergedRuns = new ArrayList<>();
      for (int start = 0; start < runs.size(); start += maxRunCount) {
        List<SpillQueue> group = runs.subList(start, Math.min(start + maxRunCount, runs.size()));
        mergedRuns.add(
            group.size() == 1 ? group.getFirst() : writeRun(writer -> mergeRuns(group, writer)));
      }
      runs = mergedRuns;
    }
    mergeRuns(runs, action);
  }

  private SpillQueue writeRun(Consumer<ObjIntConsumer<byte[]>> rowSource) {
    SpillQueue run = new SpillQueue(spills, checkpoint, "upserts");
    rowSource.accept(
        (bytes, offset) -> {
          int length = UpsertCodec.getRowLength(bytes, offset);
          maxRowBytes = Math.max(maxRowBytes, length);
          run.appendEntry(bytes, offset, length);
        });
    run.spillTail();
    return run;
  }

  private static void mergeRuns(List<SpillQueue> group, ObjIntConsumer<byte[]> action) {
    Queue<Head> heads =
        new PriorityQueue<>(Comparator.comparingInt(Head::hash).thenComparingInt(Head::runIndex));
    for (int index = 0; index < group.size(); index++) addHead(group, index, heads);
    List<ByteBuffer> rowsOfHash = new ArrayList<>();
    while (!heads.isEmpty()) {
      Head head = heads.remove();
      addHead(group, head.runIndex(), heads);
      ByteBuffer newer = head.row();
      rowsOfHash.removeIf(
          older ->
              UpsertCodec.hasSameKey(
                  older.array(), older.arrayOffset(), newer.array(), newer.arrayOffset()));
      rowsOfHash.add(newer);
      if (heads.isEmpty() || heads.element().hash() != head.hash()) {
        rowsOfHash.forEach(row -> action.accept(row.array(), row.arrayOffset()));
        rowsOfHash.clear();
      }
    }
  }

  private static void addHead(List<SpillQueue> group, int runIndex, Queue<Head> heads) {
    if (group.get(runIndex).isEmpty()) return;
    ByteBuffer row = group.get(runIndex).removeEntry();
    heads.add(new Head(UpsertCodec.hashKey(row.array(), row.arrayOffset()), runIndex, row));
  }
}
