package dev.weir.state.memory;

import static dev.weir.state.memory.Rows.DIRTY;
import static dev.weir.state.memory.Rows.MARKED;
import static dev.weir.state.memory.Rows.TOMBSTONE;

import dev.weir.api.codec.LittleEndian;
import dev.weir.state.memory.RowArena.Page;
import dev.weir.state.table.EntryKey;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;

/**
 * An off-heap hash table from entry keys to values that are updated in place. Single-threaded.
 *
 * <p>Invariant: a row has the flag {@code DIRTY} or {@code MARKED} exactly if its bit is set in the
 * corresponding set of its page. The flags make the test cheap, and the sets make the scan
 * sequential. A row keeps its identifier until it is resized or removed, or its page is reclaimed.
 */
public final class RowTable {
  public static final int NO_ROW = 0;

  /** The limit of a row's value: all value states of one key, or one map entry. */
  public static final int MAX_VALUE_BYTES = 256 << 20;

  private static final int MIN_GARBAGE_BYTES = 2048;

  private final MemoryBudget.Account account;
  private final RowArena arena;
  private final RowIndex index;
  private final EntryKey scratchKey = new EntryKey();
  private long dirtyBytes;
  private long markedBytes;
  private long freedPageCount;
  private int markScanPageIndex;
  private int markScanBitIndex;

  /** Consumes prefetch loads, which the compiler would otherwise remove. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  public RowTable(MemoryBudget.Account account) {
    this.account = account;
    arena = new RowArena(account, 0);
    index = new RowIndex(account);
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
    return dirtyBytes;
  }

  public long getMarkedBytes() {
    return markedBytes;
  }

  /** Returns whether the table allocated a page since {@link #collectGarbage}. */
  public boolean hasGrown() {
    return arena.hasGrown();
  }

  public void reserveCapacity(long rowCount, long byteCount) {
    if (rowCount > 0) index.resizeFor(rowCount);
    arena.setExpectedBytes(byteCount);
  }

  /**
   * Loads the index slots and rows of {@code hashes} into the CPU cache, and stores each probable
   * row in {@code rows}. The passes that miss the cache have no unpredictable branch, so that their
   * misses overlap.
   */
  public void prefetchRows(long[] hashes, int[] rows, int count) {
    if (index.getRowCount() == 0) {
      Arrays.fill(rows, 0, count, NO_ROW);
      return;
    }
    prefetchSlots(hashes, count);
    long sink = 0;
    for (int i = 0; i < count; i++) {
      int hash = (int) hashes[i];
      long slot = index.getSlot(hash);
      for (int position = hash + 1; slot != 0 && RowIndex.getSlotHash(slot) != hash; position++) {
        slot = index.getSlot(position);
      }
      rows[i] = (int) slot;
    }
    long lastOffset = Math.min(getLiveBytes() / getRowCount(), RowArena.PADDING_BYTES) - Long.BYTES;
    for (int i = 0; i < count; i++) {
      if (rows[i] == NO_ROW) continue;
      long address = arena.getAddress(rows[i]);
      sink += NativeMemory.getLong(address) + NativeMemory.getLong(address + lastOffset / 2);
      sink += NativeMemory.getLong(address + lastOffset);
    }
    prefetchSink += sink;
  }

  /** Loads the index slots of {@code hashes} into the CPU cache. */
  public void prefetchSlots(long[] hashes, int count) {
    if (index.getRowCount() == 0) return;
    long sink = 0;
    for (int i = 0; i < count; i++) sink += index.getSlot((int) hashes[i]);
    prefetchSink = sink;
  }

  /** Returns a number that changes when a page is freed, which invalidates prefetched rows. */
  public long getFreedPageCount() {
    return freedPageCount;
  }

  public int findRow(EntryKey key) {
    if (index.getRowCount() == 0) return NO_ROW;
    int hash = (int) key.computeHash();
    long slot;
    for (int position = hash; (slot = index.getSlot(position)) != 0; position++) {
      if (RowIndex.getSlotHash(slot) == hash && hasKey(arena.getAddress((int) slot), key)) {
        return (int) slot;
      }
    }
    return NO_ROW;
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
    int row = arena.allocateRow(Rows.computeRowBytes(key.getLength(), valueLength));
    long address = arena.getAddress(row);
    Rows.setValueLength(address, valueLength);
    Rows.setSequence(address, 0);
    Rows.setKeyLength(address, key.getLength());
    Rows.setFlags(address, 0);
    NativeMemory.writeBytes(Rows.getKeyAddress(address), key.getBytes(), 0, key.getLength());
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
      newRow = moveRow(row, Rows.computeRowBytes(Rows.getKeyLength(address), capacity));
    }
    Rows.setValueLength(arena.getAddress(newRow), valueLength);
    return newRow;
  }

  private static void checkValueLength(int valueLength) {
    if (valueLength > MAX_VALUE_BYTES || valueLength < TOMBSTONE) {
      throw new IllegalArgumentException(
          "A key's state value has %d bytes, which exceeds the limit of %d. Use map state."
              .formatted(valueLength, MAX_VALUE_BYTES));
    }
  }

  private int moveRow(int row, int rowBytes) {
    long address = arena.getAddress(row);
    int flags = Rows.getFlags(address);
    clearDirtyAndMarked(row, address);
    int newRow = arena.copyRow(address, rowBytes);
    index.replaceRow(hashRow(address), row, newRow);
    arena.freeRow(row);
    if ((flags & DIRTY) != 0) setDirty(newRow);
    if ((flags & MARKED) != 0) setMarked(newRow);
    return newRow;
  }

  public void removeRow(int row) {
    long address = arena.getAddress(row);
    clearDirtyAndMarked(row, address);
    index.removeRow(hashRow(address), row);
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

  public void setDirty(int row) {
    long address = arena.getAddress(row);
    if (Rows.hasAnyFlag(address, DIRTY)) return;
    Rows.addFlag(address, DIRTY);
    arena.getPage(row).dirtyRows.set(RowArena.getBitIndex(row));
    dirtyBytes += Rows.getRowBytes(address);
  }

  /** Marks {@code row}, and returns false if it was marked already. */
  public boolean setMarked(int row) {
    long address = arena.getAddress(row);
    if (Rows.hasAnyFlag(address, MARKED)) return false;
    Rows.addFlag(address, MARKED);
    arena.getPage(row).markedRows.set(RowArena.getBitIndex(row));
    markedBytes += Rows.getRowBytes(address);
    return true;
  }

  private void clearDirtyAndMarked(int row, long address) {
    if (Rows.hasAnyFlag(address, DIRTY)) clearDirty(row, address);
    if (Rows.hasAnyFlag(address, MARKED)) clearMarked(row, address);
  }

  private void clearDirty(int row, long address) {
    Rows.removeFlag(address, DIRTY);
    arena.getPage(row).dirtyRows.clear(RowArena.getBitIndex(row));
    dirtyBytes -= Rows.getRowBytes(address);
  }

  private void clearMarked(int row, long address) {
    Rows.removeFlag(address, MARKED);
    arena.getPage(row).markedRows.clear(RowArena.getBitIndex(row));
    markedBytes -= Rows.getRowBytes(address);
  }

  /** Unmarks and returns the next marked row in address order, or returns {@link #NO_ROW}. */
  public int takeMarkedRow() {
    while (markedBytes > 0) {
      Page page = arena.findPage(markScanPageIndex);
      int bitIndex = page == null ? -1 : page.markedRows.nextSetBit(markScanBitIndex);
      if (page != null && bitIndex >= 0) {
        markScanBitIndex = bitIndex + 1;
        int row = page.getRow(bitIndex);
        clearMarked(row, arena.getAddress(row));
        return row;
      }
      markScanPageIndex = (markScanPageIndex + 1) % arena.getPageIndexLimit();
      markScanBitIndex = 0;
    }
    markScanPageIndex = 0;
    markScanBitIndex = 0;
    return NO_ROW;
  }

  /** Returns an empty arena for a snapshot's rows. */
  public RowArena createArena() {
    return new RowArena(account, 0);
  }

  /** Removes {@code row}, and appends a dirty tombstone for its key to {@code target}. */
  public void moveTombstone(int row, RowArena target) {
    long address = arena.getAddress(row);
    int rowBytes = Rows.computeRowBytes(Rows.getKeyLength(address), TOMBSTONE);
    long copyAddress = target.getAddress(target.copyRow(address, rowBytes));
    Rows.setValueLength(copyAddress, TOMBSTONE);
    Rows.setFlags(copyAddress, DIRTY);
    removeRow(row);
  }

  /**
   * Appends the dirty rows to {@code copy}, and makes them clean rows of {@code sequence}.
   *
   * @param copiesTombstones false if no run is left in which a tombstone could hide a value
   * @param removesTombstones whether a missing row means that the entry does not exist
   */
  public void freezeDirtyRows(
      RowArena copy, int sequence, boolean copiesTombstones, boolean removesTombstones) {
    copy.setExpectedBytes(dirtyBytes);
    for (Page page : arena.getPagesByAge()) {
      for (int bit = page.dirtyRows.nextSetBit(0);
          bit >= 0;
          bit = page.dirtyRows.nextSetBit(bit + 1)) {
        freezeRow(page.getRow(bit), copy, sequence, copiesTombstones, removesTombstones);
      }
      page.dirtyRows.clear();
    }
    dirtyBytes = 0;
  }

  private void freezeRow(
      int row, RowArena copy, int sequence, boolean copiesTombstones, boolean removesTombstones) {
    long address = arena.getAddress(row);
    int flags = Rows.getFlags(address);
    int valueLength = Rows.getValueLength(address);
    boolean exists = valueLength != TOMBSTONE;
    if (exists || (copiesTombstones && (flags & Rows.STORED) != 0)) {
      copy.copyRow(address, Rows.computeRowBytes(Rows.getKeyLength(address), valueLength));
    }
    Rows.setSequence(address, sequence);
    Rows.setFlags(address, (flags & ~(DIRTY | Rows.STORED)) | (exists ? Rows.STORED : 0));
    if (!exists && removesTombstones) removeRow(row);
  }

  /** Frees a few of the pages with the most dead rows, if a third of the arena is dead. */
  public void collectGarbage() {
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
      if (victim != null) evacuatePage(victim, address -> false);
    }
    index.shrinkIfSparse();
    arena.setExpectedBytes(0);
    arena.resetGrowth();
  }

  /** Frees the oldest page. It removes the rows whose address passes {@code isEvicted}. */
  public void evictOldestPage(LongPredicate isEvicted) {
    evacuatePage(arena.getPagesByAge().iterator().next(), isEvicted);
  }

  private void evacuatePage(Page page, LongPredicate isEvicted) {
    IntConsumer evacuateRow =
        row -> {
          long address = arena.getAddress(row);
          if (isEvicted.test(address)) {
            removeRow(row);
          } else {
            moveRow(row, Rows.getRowBytes(address));
          }
        };
    arena.evacuatePage(page, evacuateRow);
    freedPageCount++;
  }

  public void closeTable() {
    index.freeSlots();
    arena.releaseReference();
    markedBytes = 0;
  }
}
