package dev.weir.state.store;

import dev.weir.state.memory.RowArena;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import java.util.Arrays;

/**
 * Finds the oldest clean rows of a table in one scan, because the scan is part of a task's pause.
 * Group {@code i} is the clean rows whose sequence number is at most {@code boundaries[i]} and in
 * no earlier group.
 *
 * <p>Invariant: {@link #rows} holds all scanned rows of the first {@link #groupCount} groups, and
 * they have at most {@link #maxBytes}.
 */
final class RetirementScan {
  private final RowTable table;
  private final RowArena arena;
  private final int[] boundaries;
  private final long maxBytes;
  private final long[] groupBytes;
  private int groupCount;
  private long totalBytes;
  private int[] rows = new int[16];
  private int rowCount;

  RetirementScan(RowTable table, int[] boundaries, long maxBytes) {
    this.table = table;
    this.boundaries = boundaries;
    this.maxBytes = maxBytes;
    arena = table.getArena();
    groupBytes = new long[boundaries.length];
    groupCount = boundaries.length;
  }

  /** Makes as many leading groups dirty as fit into {@code maxBytes}, and returns their count. */
  int dirtyOldestRows() {
    arena.forEachRow(this::visitRow);
    for (int index = 0; index < rowCount; index++) {
      if (isInRetiredGroup(arena.getAddress(rows[index]))) table.setDirty(rows[index]);
    }
    return groupCount;
  }

  private boolean isInRetiredGroup(long address) {
    return groupCount > 0 && Rows.getSequence(address) <= boundaries[groupCount - 1];
  }

  private void visitRow(int row) {
    long address = arena.getAddress(row);
    if (Rows.hasAnyFlag(address, Rows.DIRTY) || !isInRetiredGroup(address)) return;
    if (rowCount == rows.length) rows = Arrays.copyOf(rows, rowCount * 2);
    rows[rowCount++] = row;
    int index = Arrays.binarySearch(boundaries, Rows.getSequence(address));
    groupBytes[index < 0 ? -index - 1 : index] += Rows.getRowBytes(address);
    totalBytes += Rows.getRowBytes(address);
    while (totalBytes > maxBytes) totalBytes -= groupBytes[--groupCount];
  }
}
