package dev.weir.state.memory;

/**
 * A subset of an arena's rows.
 *
 * <p>Invariant: a row has the set's flag exactly if it is pending or its bit is set in the set's
 * part of its page. The flag makes the test cheap, and the bits make the scan sequential. Bits are
 * set, and scanned rows are loaded, in batches, so that their cache misses overlap.
 */
final class RowSet {
  /** The number of sets of one arena. Set {@code i} has the flag {@code 1 << i}. */
  static final int COUNT = 4;

  private static final int MAX_BATCH_LENGTH = 64;

  private final RowArena arena;
  private final int setIndex;
  private final int flag;
  private long byteCount;
  private int scanPageIndex;
  private int scanBitIndex;
  private int[] pendingRows = new int[2];
  private int pendingCount;

  /** The number of rows ahead of the scan that are in the CPU cache. */
  private int prefetchedCount;

  RowSet(RowArena arena, int flag) {
    this.arena = arena;
    this.flag = flag;
    setIndex = Integer.numberOfTrailingZeros(flag);
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isEmpty() {
    return byteCount == 0;
  }

  /** Adds {@code row}, and returns false if the set had it already. */
  boolean addRow(int row) {
    long address = arena.getAddress(row);
    if (Rows.hasAnyFlag(address, flag)) return false;
    Rows.addFlag(address, flag);
    byteCount += Rows.getRowBytes(address);
    pendingRows[pendingCount++] = row;
    if (pendingCount == pendingRows.length) {
      setPendingBits();
      if (pendingRows.length < MAX_BATCH_LENGTH) pendingRows = new int[2 * pendingRows.length];
    }
    return true;
  }

  private void setPendingBits() {
    long sink = 0;
    for (int index = 0; index < pendingCount; index++)
      sink += getWords(pendingRows[index])[getWordIndex(pendingRows[index])];
    if (sink == Long.MIN_VALUE) Thread.onSpinWait(); // The compiler would remove unused loads.
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      getWords(row)[getWordIndex(row)] |= 1L << RowArena.getBitIndex(row);
    }
    pendingCount = 0;
  }

  private long[] getWords(int row) {
    return arena.getPage(row).getWords(setIndex);
  }

  private static int getWordIndex(int row) {
    return RowArena.getBitIndex(row) / Long.SIZE;
  }

  /** Removes {@code row}, and returns whether the set had it. */
  boolean removeRow(int row) {
    long address = arena.getAddress(row);
    if (!Rows.hasAnyFlag(address, flag)) return false;
    Rows.removeFlag(address, flag);
    if (pendingCount > 0) setPendingBits();
    getWords(row)[getWordIndex(row)] &= ~(1L << RowArena.getBitIndex(row));
    byteCount -= Rows.getRowBytes(address);
    return true;
  }

  /** Moves the membership of {@code oldRow} to {@code newRow}, which is a copy with its flags. */
  void replaceRow(int oldRow, int newRow) {
    if (!removeRow(oldRow)) return;
    Rows.removeFlag(arena.getAddress(newRow), flag);
    addRow(newRow);
  }

  /** Removes and returns the next row in address order, or returns {@link RowTable#NO_ROW}. */
  int takeNextRow() {
    if (pendingCount > 0) setPendingBits();
    while (byteCount > 0) {
      RowArena.Page page = arena.findPage(scanPageIndex);
      int bitIndex = page == null ? -1 : page.findNextBit(setIndex, scanBitIndex);
      if (page != null && bitIndex >= 0) {
        if (prefetchedCount == 0) prefetchedCount = arena.prefetchSetRows(page, setIndex, bitIndex);
        prefetchedCount--;
        scanBitIndex = bitIndex + 1;
        int row = page.getRow(bitIndex);
        removeRow(row);
        return row;
      }
      scanPageIndex = (scanPageIndex + 1) % arena.getPageIndexLimit();
      prefetchedCount = 0;
      scanBitIndex = 0;
    }
    scanPageIndex = 0;
    scanBitIndex = 0;
    return RowTable.NO_ROW;
  }
}
