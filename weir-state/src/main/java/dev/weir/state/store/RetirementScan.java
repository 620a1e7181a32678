package dev.weir.state.store;

import dev.weir.state.memory.RowArena;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.Run;
import java.util.Arrays;
import java.util.List;

/**
 * Shortens the delta chain without a compaction: if few rows of the oldest runs are still current,
 * it makes them dirty, so that the next snapshot can drop those runs. It visits one page at a time,
 * between other uses of the table. Group {@code i} is the clean rows whose sequence number is at
 * most {@code boundaries[i]} and in no earlier group.
 *
 * <p>Invariant: {@link #rows} holds all scanned rows of the first {@link #groupCount} groups, and
 * they have at most {@link #maxBytes}. A clean row moves only when its page is freed, which ends
 * the scan with no result.
 */
final class RetirementScan {
  private static final int SAMPLE_ROW_COUNT = 1024;

  private final RowTable table;
  private final RowArena arena;
  private final int[] pageIndexes;
  private final long freedPageCount;
  private final int[] boundaries;
  private final long maxBytes;
  private final long[] groupBytes;
  private int scannedPageCount;
  private int groupCount;
  private long totalBytes;
  private int[] rows = new int[16];
  private int rowCount;

  /** Starts a scan of a table that has no frozen rows. */
  RetirementScan(RowTable table, int[] boundaries, long maxBytes, int seed) {
    this.table = table;
    this.boundaries = boundaries;
    this.maxBytes = maxBytes;
    arena = table.getArena();
    pageIndexes = arena.listPageIndexes();
    freedPageCount = arena.getFreedPageCount();
    groupBytes = new long[boundaries.length];
    groupCount = boundaries.length;
    excludeLargeGroups(seed);
  }

  /** Excludes the groups that exceed {@link #maxBytes} by half in a sample, without a scan. */
  private void excludeLargeGroups(int seed) {
    int[] sample = table.sampleRows(SAMPLE_ROW_COUNT, seed);
    long maxSampleBytes = 3 * maxBytes * sample.length / Math.max(1, 2L * table.getRowCount());
    for (int row : sample) countRow(row, maxSampleBytes);
    Arrays.fill(groupBytes, 0);
    totalBytes = 0;
  }

  /**
   * Returns, in ascending order, the sequence numbers that end a run and lie inside none. {@code
   * runs} are in descending order of their ends.
   */
  static int[] findBoundaries(List<Run> runs) {
    int[] boundaries = new int[runs.size()];
    int start = boundaries.length;
    int minSequence = Integer.MAX_VALUE;
    for (Run run : runs) {
      if (run.getMaxSequence() < minSequence) boundaries[--start] = run.getMaxSequence();
      minSequence = Math.min(minSequence, run.getMinSequence());
    }
    return Arrays.copyOfRange(boundaries, start, boundaries.length);
  }

  /** Visits one page, and returns true if {@link #dirtyOldestRows} is next. */
  boolean scanPage() {
    if (arena.getFreedPageCount() != freedPageCount) groupCount = 0;
    if (groupCount > 0 && scannedPageCount < pageIndexes.length) {
      table.forEachOldRow(
          pageIndexes[scannedPageCount++], boundaries[groupCount - 1], this::visitRow);
    }
    return groupCount == 0 || scannedPageCount == pageIndexes.length;
  }

  /** Makes the groups that fit dirty, and returns their highest sequence number, or 0. */
  int dirtyOldestRows() {
    if (groupCount == 0) return 0;
    for (int index = 0; index < rowCount && totalBytes > 0; index++) {
      long address = arena.getAddress(rows[index]);
      if (!Rows.hasAnyFlag(address, Rows.DEAD) && isInRetiredGroup(address))
        table.setDirty(rows[index]);
    }
    table.retireSequences(boundaries[groupCount - 1]);
    return boundaries[groupCount - 1];
  }

  private boolean isInRetiredGroup(long address) {
    return groupCount > 0 && Rows.getSequence(address) <= boundaries[groupCount - 1];
  }

  private void visitRow(int row) {
    if (!countRow(row, maxBytes)) return;
    if (rowCount == rows.length) rows = Arrays.copyOf(rows, rowCount * 2);
    rows[rowCount++] = row;
  }

  /**
   * Returns whether {@code row} is in a group, and excludes the groups beyond {@code limitBytes}.
   */
  private boolean countRow(int row, long limitBytes) {
    long address = arena.getAddress(row);
    if (Rows.hasAnyFlag(address, Rows.DIRTY) || !isInRetiredGroup(address)) return false;
    int index = Arrays.binarySearch(boundaries, Rows.getSequence(address));
    groupBytes[index < 0 ? -index - 1 : index] += Rows.getRowBytes(address);
    totalBytes += Rows.getRowBytes(address);
    while (totalBytes > limitBytes) totalBytes -= groupBytes[--groupCount];
    return true;
  }
}
