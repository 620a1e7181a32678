package dev.weir.state.memory;

import java.util.Arrays;

/**
 * A subset of an arena's rows. The flag in a row makes the test cheap. An added row is appended to
 * a list, which costs no cache miss. A list that has grown long moves to bits, which are smaller
 * and make the scan sequential.
 *
 * <p>Invariant: each row that has the set's flag is listed or has its bit, and each row with a bit
 * has the flag. The list may also hold rows that were removed, but none of a page that was freed.
 */
final class RowSet {
  /** The number of sets of one arena. Set {@code i} has the flag {@code 1 << i}. */
  static final int COUNT = 4;

  /** The list then takes at most as much heap as the bits. */
  private static final int ARENA_BYTES_PER_LISTED_ROW = 512;

  /** Beside bits, the list still sets several for each of their cache lines. */
  private static final int DIVISOR_BESIDE_BITS = 4;

  private static final int MIN_LIST_LIMIT = 64;

  private static final int MAX_LIST_LIMIT = 1 << 18;

  private final RowArena arena;
  private final int setIndex;
  private final int flag;
  private long byteCount;
  private int scanPageIndex;
  private int scanBitIndex;
  private int[] listedRows = new int[2];
  private int listStart;
  private int listEnd;
  private boolean hasBits;

  /** Whether a row was removed while it may have been listed. */
  private boolean hasStaleRows;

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
    if (listEnd == listedRows.length) makeRoom();
    Rows.addFlag(address, flag);
    byteCount += Rows.getRowBytes(address);
    listedRows[listEnd++] = row;
    return true;
  }

  private void makeRoom() {
    int limit = computeListLimit();
    if (listEnd < limit - limit / 4) {
      listedRows = Arrays.copyOf(listedRows, Math.min(2 * listEnd, limit));
    } else {
      moveListToBits();
    }
  }

  private int computeListLimit() {
    long rowCount = arena.getLiveBytes() / ARENA_BYTES_PER_LISTED_ROW;
    return Math.clamp(
        hasBits ? rowCount / DIVISOR_BESIDE_BITS : rowCount, MIN_LIST_LIMIT, MAX_LIST_LIMIT);
  }

  /** Must precede the evacuation of a page. */
  void moveListToBits() {
    hasBits |= listEnd > 0;
    for (int index = listStart; index < listEnd; index++) {
      int row = listedRows[index];
      if (hasStaleRows && !Rows.hasAnyFlag(arena.getAddress(row), flag)) continue;
      getWords(row)[getWordIndex(row)] |= 1L << RowArena.getBitIndex(row);
    }
    if (listedRows.length > computeListLimit()) listedRows = new int[computeListLimit()];
    clearList();
  }

  private void clearList() {
    listStart = 0;
    listEnd = 0;
    hasStaleRows = false;
    prefetchedCount = 0;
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
    if (hasBits) getWords(row)[getWordIndex(row)] &= ~(1L << RowArena.getBitIndex(row));
    hasStaleRows = listEnd > 0;
    byteCount -= Rows.getRowBytes(address);
    if (byteCount == 0) resetSet();
    return true;
  }

  private void resetSet() {
    clearList();
    if (hasBits) arena.getPagesByAge().forEach(page -> page.releaseWords(setIndex));
    hasBits = false;
    scanPageIndex = 0;
    scanBitIndex = 0;
  }

  /** Moves the membership of {@code oldRow} to {@code newRow}, which is a copy with its flags. */
  void replaceRow(int oldRow, int newRow) {
    if (!removeRow(oldRow)) return;
    Rows.removeFlag(arena.getAddress(newRow), flag);
    addRow(newRow);
  }

  /** Removes and returns a row, or returns {@link RowTable#NO_ROW} if the set is empty. */
  int takeNextRow() {
    if (byteCount == 0) return RowTable.NO_ROW;
    if (!hasBits) return takeListedRow();
    if (listEnd > 0) moveListToBits();
    return takeRowWithBit();
  }

  private int takeListedRow() {
    while (true) {
      if (prefetchedCount == 0)
        prefetchedCount = arena.prefetchListedRows(listedRows, listStart, listEnd);
      prefetchedCount--;
      int row = listedRows[listStart++];
      if (removeRow(row)) return row;
    }
  }

  private int takeRowWithBit() {
    while (true) {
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
  }
}
