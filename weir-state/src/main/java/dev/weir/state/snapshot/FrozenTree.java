package dev.weir.state.snapshot;

import dev.weir.state.KeyGroupRange;
import dev.weir.state.memory.NativeMemory;
import dev.weir.state.memory.RowArena;
import dev.weir.state.memory.RowSorter;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.LargeValueLimit;
import dev.weir.state.table.Run;
import dev.weir.state.table.RunWriter;
import dev.weir.state.table.TableSizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The changes of one tree at a barrier.
 *
 * @param rows its dirty rows are the changes; the snapshot owns one reference
 * @param retiredBytes the part of {@code changedBytes} that is written only to retire runs
 * @param retiredSequence the tree's runs up to this sequence number are no longer needed
 */
public record FrozenTree(
    int treeId, RowArena rows, long changedBytes, long retiredBytes, int retiredSequence) {
  /** Writes the changes: one run, and for a time map a second one with its dense times. */
  List<Run> writeRuns(
      FrozenState state,
      KeyGroupRange keyGroups,
      TableSizes sizes,
      String namePrefix,
      RunWriter.TableSink sink)
      throws IOException {
    List<Run> runs = new ArrayList<>();
    LargeValueLimit.UPLOADS.runAction(
        rows.getMaxRowBytes(),
        () -> runs.addAll(writeChanges(state, keyGroups, sizes, namePrefix, sink)));
    return runs;
  }

  private List<Run> writeChanges(
      FrozenState state,
      KeyGroupRange keyGroups,
      TableSizes sizes,
      String namePrefix,
      RunWriter.TableSink sink)
      throws IOException {
    long expiredTime = state.getExpiredTime(treeId);
    boolean isTimeMap = treeId != Run.KEY_TREE && treeId != Run.TIMER_TREE;
    long sparseBytes = isTimeMap ? 0 : changedBytes;
    long denseBytes = isTimeMap ? changedBytes / 2 : 0;
    RunWriter sparseWriter =
        new RunWriter(
            treeId, keyGroups, false, sizes, sparseBytes, i -> namePrefix + "s" + i, sink);
    RunWriter denseWriter =
        new RunWriter(treeId, keyGroups, true, sizes, denseBytes, i -> namePrefix + "d" + i, sink);
    try (RowSorter sorter = new RowSorter(rows)) {
      int rowCount = sorter.getRowCount();
      if (!isTimeMap) writeRows(sorter, 0, rowCount, state, sparseWriter);
      for (int start = 0, end; isTimeMap && start < rowCount; start = end) {
        end = findEndOfTime(sorter, start);
        if (StateDescriptor.isExpired(getTime(sorter, start), expiredTime)) continue;
        boolean isDense = (end - start) * (changedBytes / rowCount) >= sizes.denseTimeBytes();
        writeRows(sorter, start, end, state, isDense ? denseWriter : sparseWriter);
      }
    }
    return Stream.of(sparseWriter.finishRun(), denseWriter.finishRun())
        .filter(Objects::nonNull)
        .toList();
  }

  private static long getTime(RowSorter sorter, int index) {
    return EntryKey.decodeTime(NativeMemory.getLong(Rows.getKeyAddress(sorter.getAddress(index))));
  }

  private static int findEndOfTime(RowSorter sorter, int start) {
    long time = getTime(sorter, start);
    int low = start + 1;
    int high = sorter.getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getTime(sorter, middle) == time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void writeRows(RowSorter sorter, int start, int end, FrozenState state, RunWriter writer)
      throws IOException {
    int sequence = state.sequence();
    ErasedKey erasedKey = state.erasedKey();
    EntryKey key = new EntryKey();
    for (int i = start; i < end; i++) {
      long address = sorter.scanAddress(i);
      RowTable.readKey(address, key);
      int length = Rows.getValueLength(address);
      // A timer that was deleted and registered again has a tombstone too, which is void.
      if (length == Rows.TOMBSTONE && (sorter.hasKeyAt(i - 1, key) || sorter.hasKeyAt(i + 1, key)))
        continue;
      if (length == Rows.TOMBSTONE
          && erasedKey != null
          && !erasedKey.isPlanned()
          && erasedKey.coversEntry(treeId, key, sequence, /* isTombstone= */ true)) continue;
      int offset = writer.addEntry(key, sequence, length);
      if (length > 0) {
        NativeMemory.readBytes(
            Rows.getValueAddress(address), writer.getBlockBytes(), offset, length);
      }
    }
  }
}
