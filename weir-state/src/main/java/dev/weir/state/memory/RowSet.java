package dev.weir.state.memory;

/**
 * A subset of an arena's rows.
 *
 * <p>Invariant: a row has the set's flag exactly if its bit is set in the set's part of its page.
 * The flag makes the test cheap, and the bits make the scan sequential.
 */
final class RowSet {
  /** The number of sets of one arena. Set {@code i} has the flag {@code 1 << i}. */
  static final int COUNT = 4;

  private final RowArena arena;
  private final int setIndex;
  private final int flag;
  private long byteCount;
  private int scanPageIndex;
  private int scanBitIndex;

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
    arena.getPage(row).rowSets[setIndex].set(RowArena.getBitIndex(row));
    byteCount += Rows.getRowBytes(address);
    return true;
  }

  /** Removes {@code row}, and returns whether the set had it. */
  boolean removeRow(int row) {
    long address = arena.getAddress(row);
    if (!Rows.hasAnyFlag(address, flag)) return false;
    Rows.removeFlag(address, flag);
    arena.getPage(row).rowSets[setIndex].clear(RowArena.getBitIndex(row));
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
    while (byteCount > 0) {
      RowArena.Page page = arena.findPage(scanPageIndex);
      int bitIndex = page == null ? -1 : page.rowSets[setIndex].nextSetBit(scanBitIndex);
      if (page != null && bitIndex >= 0) {
        scanBitIndex = bitIndex + 1;
        int row = page.getRow(bitIndex);
        removeRow(row);
        return row;
      }
      scanPageIndex = (scanPageIndex + 1) % arena.getPageIndexLimit();
      scanBitIndex = 0;
    }
    scanPageIndex = 0;
    scanBitIndex = 0;
    return RowTable.NO_ROW;
  }
}
