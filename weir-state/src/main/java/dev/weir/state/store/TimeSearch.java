package dev.weir.state.store;

import dev.weir.state.memory.RowTable;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Collects a superset of the times at which one key has entries in a tree that is ordered by time.
 */
final class TimeSearch {
  private final EntryKey recordKey;
  private final EntryKey timeKey = new EntryKey();
  private final EntryKey scratchKey = new EntryKey();
  private final NavigableSet<Long> times = new TreeSet<>();

  TimeSearch(EntryKey recordKey) {
    this.recordKey = recordKey;
  }

  TimeSearch searchRows(RowTable table) {
    table
        .getArena()
        .forEachRow(
            row -> {
              RowTable.readKey(table.getAddress(row), timeKey);
              addTimeOfKey(timeKey);
            });
    return this;
  }

  /**
   * Searches the runs with a snapshot from {@code minSequence} on. A dense run lists its times, so
   * it is not read. The others are scanned, which blocks.
   */
  TimeSearch searchRuns(ColdReader coldReader, int treeId, int minSequence) {
    return coldReader.readWithRetry(
        () -> {
          for (Run run : coldReader.getRuns(treeId)) {
            if (run.getMaxSequence() < minSequence) continue;
            if (run.isDense()) {
              run.streamDenseTimes().forEach(times::add);
              continue;
            }
            MergeCursor cursor = coldReader.scanRun(run);
            for (BlockCursor entry; (entry = cursor.readNextEntry()) != null; )
              addTimeOfKey(entry.getKey());
          }
          return this;
        });
  }

  private void addTimeOfKey(EntryKey key) {
    scratchKey.setRecordKeyOfTime(key);
    if (scratchKey.compareKey(recordKey) == 0) times.add(key.getTime());
  }

  NavigableSet<Long> getTimes() {
    return times;
  }
}
