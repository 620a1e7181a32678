package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.api.JobHaltedException;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.NativeMemory;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;
import java.util.ArrayList;
import java.util.List;

/**
 * The marks of evicted rows, each as the row's key and size.
 *
 * <p>Invariant: a key has at most one mark, either here or on its row.
 */
final class EvictedMarks {
  /** Below this size, the marks are a negligible part of any process. */
  private static final long MIN_LIMIT_BYTES = 64 << 20;

  private static final int MAX_BATCH_COUNT = 1024;

  record Mark(EntryKey key, int rowBytes) {}

  private final MemoryBudget.Account account;
  private final RowTable table;
  private final EntryKey scratchKey = new EntryKey();
  private long reportedBytes;

  EvictedMarks(MemoryBudget.Account account) {
    this.account = account;
    table = new RowTable(account);
  }

  /** Takes over the mark of {@code row} of {@code source}. */
  void addMark(RowTable source, int row) {
    long address = source.getAddress(row);
    RowTable.readKey(address, scratchKey);
    int markRow = table.insertRow(scratchKey, Integer.BYTES);
    NativeMemory.putInt(Rows.getValueAddress(table.getAddress(markRow)), Rows.getRowBytes(address));
    source.moveMark(row, table, markRow);
  }

  boolean hasMark(EntryKey key) {
    return table.findRow(key) != NO_ROW;
  }

  /** Removes the due mark of {@code key}, and returns whether it had one. */
  boolean takeDueMark(EntryKey key) {
    int row = table.findRow(key);
    if (row == NO_ROW || !table.takeDueMark(row)) return false;
    table.removeRow(row);
    return true;
  }

  /** Removes some of the due or of the other marks, whose rows have about {@code maxRowBytes}. */
  List<Mark> takeMarks(boolean isDue, long maxRowBytes) {
    List<Mark> marks = new ArrayList<>();
    for (long rowBytes = 0; rowBytes <= maxRowBytes && marks.size() < MAX_BATCH_COUNT; ) {
      int row = isDue ? table.takeDueRow() : table.takeMarkedRow();
      if (row == NO_ROW) break;
      long address = table.getAddress(row);
      Mark mark = new Mark(new EntryKey(), NativeMemory.getInt(Rows.getValueAddress(address)));
      RowTable.readKey(address, mark.key());
      table.removeRow(row);
      marks.add(mark);
      rowBytes += mark.rowBytes();
    }
    return marks;
  }

  void makeMarksDue() {
    table.makeMarksDue();
  }

  boolean hasDueMarks() {
    return table.hasDueMarks();
  }

  /** Returns the bytes of the marks that are not due. */
  long getMarkedBytes() {
    return table.getMarkedBytes();
  }

  /** Frees garbage, and halts the job if its marks alone exceed the budget. */
  void reclaimMemory() {
    if (table.getLiveBytes() == reportedBytes) return;
    table.collectGarbage();
    reportedBytes = table.getLiveBytes();
    long limitBytes = Math.max(account.getLimitBytes(), MIN_LIMIT_BYTES);
    if (account.reportEvictedMarkBytes(reportedBytes) <= limitBytes) return;
    throw new JobHaltedException(
        ("The keys that have called requestCheckpointCallback for one checkpoint take more than"
                + " limitBytes=%d on one worker, without their state. Raise --state-memory or add"
                + " workers, and resume the job.")
            .formatted(limitBytes));
  }

  void closeTable() {
    table.closeTable();
  }
}
