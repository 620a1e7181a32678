package dev.weir.state.memory;

import static dev.weir.state.memory.Rows.DIRTY;
import static dev.weir.state.memory.Rows.MARKED;
import static dev.weir.state.memory.Rows.TOMBSTONE;

import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyGroups;
import dev.weir.state.memory.RowArena.Page;
import dev.weir.state.table.EntryKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap hash table from entry keys to values that are updated in place. Single-threaded.
 *
 * <p>At a barrier the dirty rows become <em>frozen</em> and the marks become <em>due</em>, without
 * a visit to any row. Invariant: {@link #findRow} copies a frozen row before it returns it, so no
 * later change reaches the snapshot. A row keeps its identifier until it is resized or removed, or
 * its page is reclaimed.
 */
public final class RowTable {
  public static final int NO_ROW = 0;

  /** The limit of a row's value: all slots of one key, or one bucket of a map. */
  private static final int MAX_VALUE_BYTES = 1 << 30;

  private static final int MIN_GARBAGE_BYTES = 2048;
  private static final int COPY_STEP_BYTES = 32 << 10;
  private static final int EVACUATION_GROUP_SIZE = 64;

  private final MemoryBudget.Account account;
  private final RowArena arena;
  private final RowIndex index;
  private final EntryKey scratchKey = new EntryKey();

  private RowSet dirtyRows;
  private RowSet frozenRows;
  private RowSet markedRows;
  private RowSet dueRows;

  /** The target of the frozen rows, until all are copied. */
  private @Nullable RowCopy copy;

  /** No clean row that has a value has a lower sequence number. */
  private int minSequence = Integer.MAX_VALUE;

  public RowTable(MemoryBudget.Account account) {
    this.account = account;
    arena = new RowArena(account, 0);
    index = new RowIndex(account);
    dirtyRows = new RowSet(arena, Rows.FIRST_DIRTY);
    frozenRows = new RowSet(arena, Rows.SECOND_DIRTY);
    markedRows = new RowSet(arena, Rows.FIRST_MARKED);
    dueRows = new RowSet(arena, Rows.SECOND_MARKED);
  }

  public RowArena getArena() {
    return arena;
  }

  public long getAddress(int row) {
    return arena.getAddress(row);
  }

  public int getRowCount() {
    return index.getRowCount();
  }

  public long getLiveBytes() {
    return arena.getLiveBytes();
  }

  public long getIndexBytes() {
    return index.getByteCount();
  }

  public long getDirtyBytes() {
    return dirtyRows.getByteCount();
  }

  public long getMarkedBytes() {
    return markedRows.getByteCount();
  }

  /** Returns whether the table allocated a page since {@link #collectDeadRows}. */
  public boolean hasGrown() {
    return arena.hasGrown();
  }

  public void reserveCapacity(long rowCount, long byteCount) {
    if (rowCount > 0) index.resizeFor(rowCount);
    arena.setExpectedBytes(byteCount);
  }

  /**
   * Loads the index slots and rows of {@code hashes} into the CPU cache, and stores each probable
   * row in {@code rows} and its address, or 0, in {@code addresses}. The passes that miss the cache
   * have no unpredictable branch, so that their misses overlap.
   */
  public void prefetchRows(long[] hashes, int[] rows, long[] addresses, int count) {
    if (index.getRowCount() == 0) {
      Arrays.fill(rows, 0, count, NO_ROW);
      Arrays.fill(addresses, 0, count, 0);
      return;
    }
    index.prefetchSlots(hashes, addresses, count);
    index.findProbableRows(hashes, rows, count);
    arena.prefetchRows(rows, addresses, count);
  }

  /**
   * Loads the index slots of {@code hashes} into the CPU cache, and overwrites {@code addresses}.
   */
  public void prefetchSlots(long[] hashes, long[] addresses, int count) {
    if (index.getRowCount() > 0) index.prefetchSlots(hashes, addresses, count);
  }

  public int findRow(EntryKey key) {
    if (index.getRowCount() == 0) return NO_ROW;
    int hash = (int) key.computeHash();
    long slot;
    for (int position = hash; (slot = index.getSlot(position)) != 0; position++) {
      if (RowIndex.getSlotHash(slot) == hash && hasKey(arena.getAddress((int) slot), key)) {
        return copy == null ? (int) slot : copyIfFrozen((int) slot);
      }
    }
    return NO_ROW;
  }

  /** Visits the rows whose keys have the 32-bit {@code hash}. They may be frozen. */
  public void forEachRowWithHash(int hash, IntConsumer action) {
    if (index.getRowCount() == 0) return;
    long slot;
    for (int position = hash; (slot = index.getSlot(position)) != 0; position++) {
      if (RowIndex.getSlotHash(slot) == hash) action.accept((int) slot);
    }
  }

  static boolean hasKey(long address, EntryKey key) {
    int length = key.getLength();
    if (Rows.getKeyLength(address) != length) return false;
    long keyAddress = Rows.getKeyAddress(address);
    int lastOffset = length - Long.BYTES; // Entry keys have at least 8 bytes.
    for (int offset = 0; ; offset = Math.min(offset + Long.BYTES, lastOffset)) {
      long expected = LittleEndian.getLong(key.getBytes(), offset);
      if (NativeMemory.getLong(keyAddress + offset) != expected) return false;
      if (offset == lastOffset) return true;
    }
  }

  /** Adds a clean row with an uninitialized value. The table must have no row for {@code key}. */
  public int insertRow(EntryKey key, int valueLength) {
    checkValueLength(valueLength);
    int row = arena.allocateRow(Rows.computeCapacity(key.getLength(), valueLength));
    Rows.initializeRow(arena.getAddress(row), key, valueLength, 0);
    index.addRow((int) key.computeHash(), row);
    return row;
  }

  /** Replaces the value of {@code row}, or inserts it for {@link #NO_ROW}. Returns the new row. */
  public int writeRow(int row, EntryKey key, byte[] value, int offset, int valueLength) {
    int newRow = row == NO_ROW ? insertRow(key, valueLength) : resizeValue(row, valueLength);
    if (valueLength > 0) {
      NativeMemory.writeBytes(Rows.getValueAddress(getAddress(newRow)), value, offset, valueLength);
    }
    return newRow;
  }

  /** Sets the value's length and keeps its leading bytes. Returns the row, which may have moved. */
  public int resizeValue(int row, int valueLength) {
    checkValueLength(valueLength);
    long address = arena.getAddress(row);
    int requiredBytes = Rows.computeRowBytes(Rows.getKeyLength(address), valueLength);
    int rowBytes = Rows.getRowBytes(address);
    int newRow = row;
    if (requiredBytes > rowBytes || requiredBytes < rowBytes / 2 - 64) {
      // Spare bytes bound the number of moves of a growing value.
      int capacity = valueLength + valueLength / 16;
      newRow =
          moveRow(
              row, Rows.computeCapacity(Rows.getKeyLength(address), capacity), hashRow(address));
    }
    Rows.setValueLength(arena.getAddress(newRow), valueLength);
    return newRow;
  }

  private static void checkValueLength(int valueLength) {
    if (valueLength > MAX_VALUE_BYTES || valueLength < TOMBSTONE) {
      throw new IllegalArgumentException(
          "A key's state values have %d bytes, which exceeds the limit of %d. Use map state."
              .formatted(valueLength, MAX_VALUE_BYTES));
    }
  }

  private int moveRow(int row, int rowBytes, int hash) {
    long address = arena.getAddress(row);
    int newRow = arena.copyRow(address, rowBytes);
    if (Rows.hasAnyFlag(address, DIRTY | MARKED)) {
      dirtyRows.replaceRow(row, newRow);
      frozenRows.replaceRow(row, newRow);
      markedRows.replaceRow(row, newRow);
      dueRows.replaceRow(row, newRow);
    }
    RowStamps.stampRow(arena.getPage(newRow), newRow, Rows.getSequence(address));
    index.replaceRow(hash, row, newRow);
    arena.freeRow(row);
    return newRow;
  }

  /** Removes a row that is neither frozen nor marked. */
  public void removeRow(int row) {
    dirtyRows.removeRow(row);
    index.removeRow(hashRow(arena.getAddress(row)), row);
    arena.freeRow(row);
  }

  private int hashRow(long address) {
    readKey(address, scratchKey);
    return (int) scratchKey.computeHash();
  }

  /** Copies the key of the row at {@code address} to {@code key}. */
  public static void readKey(long address, EntryKey key) {
    int length = Rows.getKeyLength(address);
    if (length == Long.BYTES) {
      key.setLongKeyHash(Long.reverseBytes(NativeMemory.getLong(Rows.getKeyAddress(address))));
    } else {
      byte[] bytes = key.resizeTo(length);
      // Words, because the caller reads words at once; see EntryKey#copyBytes.
      for (int offset = 0; offset < length; offset += Long.BYTES) {
        LittleEndian.putLong(
            bytes, offset, NativeMemory.getLong(Rows.getKeyAddress(address) + offset));
      }
    }
  }

  /** Records the snapshot that stored {@code row}, or 0 if that is unknown. */
  public void setSequence(int row, int sequence) {
    Rows.setSequence(arena.getAddress(row), sequence);
    RowStamps.stampRow(arena.getPage(row), row, sequence);
    minSequence = Math.min(minSequence, sequence);
  }

  /**
   * Visits a page's clean rows that have a value and a sequence number of at most {@code
   * maxSequence}, and some of its other rows.
   */
  public void forEachOldRow(int pageIndex, int maxSequence, IntConsumer action) {
    arena.forEachStampedRow(pageIndex, minSequence, maxSequence, action);
  }

  /** Declares that all rows up to {@code sequence} are dirty, which narrows later searches. */
  public void retireSequences(int sequence) {
    minSequence = Math.max(minSequence, sequence + 1);
  }

  /** Returns at most {@code maxCount} rows, which {@code seed} and their hashes select. */
  public int[] sampleRows(int maxCount, int seed) {
    int[] rows = new int[Math.min(maxCount, getRowCount())];
    for (int count = 0, position = (int) KeyGroups.hashLongKey(seed);
        count < rows.length;
        position++) {
      int row = (int) index.getSlot(position);
      if (row != NO_ROW) rows[count++] = row;
    }
    return rows;
  }

  public void setDirty(int row) {
    dirtyRows.addRow(row);
  }

  /** Marks {@code row}, and returns false if it was marked already. */
  public boolean setMarked(int row) {
    return markedRows.addRow(row);
  }

  public void setDue(int row) {
    dueRows.addRow(row);
  }

  /** Unmarks and returns a row, or returns {@link #NO_ROW}. */
  public int takeMarkedRow() {
    return markedRows.takeNextRow();
  }

  /** Like {@link #takeMarkedRow}, for a due mark. The row may be frozen. */
  public int takeDueRow() {
    return dueRows.takeNextRow();
  }

  public boolean hasDueMarks() {
    return !dueRows.isEmpty();
  }

  /** Moves the mark of {@code row}, which may be due, to {@code targetRow} of {@code target}. */
  public void moveMark(int row, RowTable target, int targetRow) {
    if (markedRows.removeRow(row)) target.markedRows.addRow(targetRow);
    if (dueRows.removeRow(row)) target.dueRows.addRow(targetRow);
  }

  /** Removes the due mark of {@code row}, and returns whether it had one. */
  public boolean takeDueMark(int row) {
    return dueRows.removeRow(row);
  }

  /** Returns an empty arena for a snapshot's rows. */
  public RowArena createArena() {
    return new RowArena(account, 0);
  }

  /** Removes {@code row}, and appends a dirty tombstone for its key to {@code target}. */
  public void moveTombstone(int row, RowArena target) {
    target.appendChange(arena.getAddress(row), TOMBSTONE);
    removeRow(row);
  }

  /** Freezes the dirty rows for {@code newCopy}. */
  public void beginCopy(RowCopy newCopy) {
    copy = newCopy;
    newCopy.rows().setExpectedBytes(getDirtyBytes());
    RowSet emptyRows = frozenRows;
    frozenRows = dirtyRows;
    dirtyRows = emptyRows;
  }

  /** Follows {@link #beginCopy} at a barrier. */
  public void makeMarksDue() {
    RowSet emptyRows = dueRows;
    dueRows = markedRows;
    markedRows = emptyRows;
  }

  public boolean isCopying() {
    return copy != null;
  }

  /** Returns {@code row}, or {@link #NO_ROW} if it was a frozen tombstone that is now removed. */
  public int copyIfFrozen(int row) {
    return frozenRows.removeRow(row) ? copyRow(row) : row;
  }

  private int copyRow(int row) {
    RowCopy target = Objects.requireNonNull(copy);
    if (!target.copyRow(arena.getAddress(row))) {
      removeRow(row);
      return NO_ROW;
    }
    setSequence(row, target.sequence());
    return row;
  }

  /** Copies some frozen rows, and returns whether none is left. */
  public boolean copyFrozenRows() {
    long endBytes = Math.max(0, frozenRows.getByteCount() - COPY_STEP_BYTES);
    while (frozenRows.getByteCount() > endBytes) copyRow(frozenRows.takeNextRow());
    return frozenRows.isEmpty();
  }

  public void endCopy() {
    copy = null;
  }

  /** Frees some garbage, and the capacity that was reserved and not used. */
  public void collectGarbage() {
    collectDeadRows();
    index.shrinkIfSparse();
    arena.setExpectedBytes(0);
  }

  /** Like {@link #collectGarbage}, but keeps the reserved capacity. */
  public void collectDeadRows() {
    freeGarbagePages();
    arena.resetGrowth();
  }

  /** Frees a few of the pages with the most dead rows, if a third of the arena is dead. */
  public void freeGarbagePages() {
    for (int i = 0;
        i < 4 && arena.getGarbageBytes() > getLiveBytes() / 2 + MIN_GARBAGE_BYTES;
        i++) {
      Page victim = null;
      for (Page page : arena.getPagesByAge()) {
        if (victim == null
            || page.usedBytes - page.liveBytes > victim.usedBytes - victim.liveBytes) {
          victim = page;
        }
      }
      if (victim != null) evacuatePage(victim, _ -> false);
    }
  }

  /** Frees the oldest page. It removes the rows that pass {@code isEvicted}. */
  public void evictOldestPage(IntPredicate isEvicted) {
    evacuatePage(arena.getPagesByAge().iterator().next(), isEvicted);
  }

  private void evacuatePage(Page page, IntPredicate isEvicted) {
    List.of(dirtyRows, frozenRows, markedRows, dueRows).forEach(RowSet::moveListToBits);
    arena.evacuatePage(page, new Evacuation(page, isEvicted)::addRow);
  }

  /** Moves or removes a page's rows in groups, so that the misses of their index slots overlap. */
  private final class Evacuation {
    private final Page page;
    private final IntPredicate isEvicted;
    private final int[] rows = new int[EVACUATION_GROUP_SIZE];
    private final long[] hashes = new long[EVACUATION_GROUP_SIZE];
    private final long[] slotAddresses = new long[EVACUATION_GROUP_SIZE];
    private int count;
    private int byteCount;

    Evacuation(Page page, IntPredicate isEvicted) {
      this.page = page;
      this.isEvicted = isEvicted;
    }

    void addRow(int row) {
      long address = arena.getAddress(row);
      hashes[count] = hashRow(address);
      rows[count++] = row;
      byteCount += Rows.getRowBytes(address);
      boolean isLastRow = byteCount == page.liveBytes;
      if (isLastRow || count == rows.length) evacuateRows();
    }

    private void evacuateRows() {
      index.prefetchSlots(hashes, slotAddresses, count);
      for (int i = 0; i < count; i++) {
        long address = arena.getAddress(rows[i]);
        if (isEvicted.test(rows[i])) {
          removeRow(rows[i]);
        } else {
          moveRow(rows[i], Rows.getRowBytes(address), (int) hashes[i]);
        }
      }
      count = 0;
      byteCount = 0;
    }
  }

  public void closeTable() {
    index.freeSlots();
    arena.releaseReference();
  }
}
