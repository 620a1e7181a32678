package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Keeps the last row of each key, in the encoding of {@link UpsertCodec}, in pages on the heap. A
 * row is passed as an array and an offset. Not thread-safe.
 *
 * <p>Invariant: the deferred rows are the last rows of the pages, and have no slot yet.
 */
final class UpsertTable {
  /** Above this size, the addresses of further rows may not fit into a slot. */
  static final int MAX_BYTES = 1 << 30;

  private static final int PAGE_BITS = 16;
  private static final int MAX_PAGE_BYTES = 1 << PAGE_BITS;
  private static final int MIN_PAGE_BYTES = 256;
  private static final int MIN_SLOT_COUNT = 8;

  /** A table with fewer slots stays in the CPU cache. */
  private static final int MIN_PREFETCHED_SLOT_COUNT = 1 << 11;

  private static final int PREFETCH_ROW_COUNT = 64;

  /** A row's address is its page index and offset. A row above the page size has its own page. */
  private final List<ByteArrayOutput> pages = new ArrayList<>();

  /**
   * Open addressing. A slot holds the key's hash in its high half and the row's address plus one in
   * its low half.
   */
  private long[] slots = new long[MIN_SLOT_COUNT];

  /** Consumes prefetch loads, which the compiler would otherwise remove. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  private final int[] prefetchHashes = new int[PREFETCH_ROW_COUNT];
  private int keyCount;
  private int deferredCount;
  private int firstDeferredAddress;
  private long pageBytes;
  private long rowBytes;
  private long replacedBytes;

  /** Returns the heap that the table takes, with the slots that its deferred rows will need. */
  long getByteCount() {
    return pageBytes + Long.BYTES * (slots.length + 2L * deferredCount);
  }

  /** Adds or replaces each row of {@code rows}, in order. No row may be deferred. */
  void putRows(ByteArrayOutput rows) {
    byte[] bytes = rows.getArray();
    for (int offset = 0; offset < rows.getLength(); ) {
      for (int index = 0, count = prefetchSlots(rows, offset); index < count; index++) {
        putRow(prefetchHashes[index], bytes, offset);
        offset += UpsertCodec.getRowLength(bytes, offset);
      }
    }
  }

  /** Adds or replaces one row, whose {@link UpsertCodec#hashKey} is {@code hash}. */
  void putRow(int hash, byte[] bytes, int offset) {
    int slot = findSlot(hash, bytes, offset);
    int length = UpsertCodec.getRowLength(bytes, offset);
    if (slots[slot] != 0) {
      int address = getAddress(slots[slot]);
      if (UpsertCodec.getRowLength(getPage(address), getOffset(address)) == length) {
        System.arraycopy(bytes, offset, getPage(address), getOffset(address), length);
        return;
      }
    }
    setSlot(slot, hash, appendRow(bytes, offset));
    if (replacedBytes > rowBytes / 2) compactPages();
  }

  /** Adds rows without a lookup of their keys, which the visiting methods make up for. */
  void deferRows(ByteArrayOutput rows) {
    byte[] bytes = rows.getArray();
    for (int offset = 0;
        offset < rows.getLength();
        offset += UpsertCodec.getRowLength(bytes, offset)) {
      int address = appendRow(bytes, offset);
      if (deferredCount++ == 0) firstDeferredAddress = address;
    }
  }

  /** Passes the last row of each key to {@code action}, and frees the pages. Ends the table. */
  void drainRows(ObjIntConsumer<byte[]> action) {
    indexDeferredRows();
    drainPages(pages, action);
  }

  /** Like {@link #drainRows}, but in ascending order of {@link UpsertCodec#hashKey}. */
  void drainRowsByHash(ObjIntConsumer<byte[]> action) {
    indexDeferredRows();
    Arrays.sort(slots);
    for (long entry : slots) {
      if (entry != 0) action.accept(getPage(getAddress(entry)), getOffset(getAddress(entry)));
    }
  }

  private void drainPages(List<ByteArrayOutput> drainedPages, ObjIntConsumer<byte[]> action) {
    for (int index = 0; index < drainedPages.size(); index++) {
      ByteArrayOutput page = drainedPages.set(index, new ByteArrayOutput(0));
      byte[] bytes = page.getArray();
      pageBytes -= bytes.length;
      for (int offset = 0;
          offset < page.getLength();
          offset += UpsertCodec.getRowLength(bytes, offset)) {
        if (!UpsertCodec.isReplaced(bytes, offset)) action.accept(bytes, offset);
      }
    }
  }

  private void compactPages() {
    List<ByteArrayOutput> previousPages = new ArrayList<>(pages);
    pages.clear();
    Arrays.fill(slots, 0);
    keyCount = 0;
    rowBytes = 0;
    replacedBytes = 0;
    drainPages(
        previousPages,
        (bytes, offset) -> putRow(UpsertCodec.hashKey(bytes, offset), bytes, offset));
  }

  int getKeyCount() {
    return keyCount;
  }

  boolean isEmpty() {
    return keyCount + deferredCount == 0;
  }

  /** Returns whether a row that is not deferred has the key of the row at {@code offset}. */
  boolean hasKey(byte[] bytes, int offset) {
    return slots[findSlot(UpsertCodec.hashKey(bytes, offset), bytes, offset)] != 0;
  }

  void indexDeferredRows() {
    int maxKeyCount = keyCount + deferredCount;
    int slotCount = Integer.highestOneBit(maxKeyCount + maxKeyCount / 2 + 4) * 2;
    if (deferredCount > 0 && slotCount > slots.length) resizeSlots(slotCount);
    int pageIndex = firstDeferredAddress >>> PAGE_BITS;
    for (int offset = getOffset(firstDeferredAddress); deferredCount > 0; ) {
      ByteArrayOutput page = pages.get(pageIndex);
      byte[] bytes = page.getArray();
      int count = prefetchSlots(page, offset);
      deferredCount -= count;
      for (int index = 0; index < count; index++) {
        int hash = prefetchHashes[index];
        setSlot(findSlot(hash, bytes, offset), hash, (pageIndex << PAGE_BITS) | offset);
        offset += UpsertCodec.getRowLength(bytes, offset);
      }
      if (offset == page.getLength()) {
        pageIndex++;
        offset = 0;
      }
    }
  }

  /**
   * Loads the slots of the next few of {@code rows}, and the rows that they may replace, into the
   * CPU cache, in short loops whose misses overlap. Returns their count; their hashes are in {@link
   * #prefetchHashes}.
   */
  private int prefetchSlots(ByteArrayOutput rows, int startOffset) {
    int[] hashes = prefetchHashes;
    int count = 0;
    int offset = startOffset;
    while (offset < rows.getLength() && count < hashes.length) {
      hashes[count++] = UpsertCodec.hashKey(rows.getArray(), offset);
      offset += UpsertCodec.getRowLength(rows.getArray(), offset);
    }
    if (slots.length < MIN_PREFETCHED_SLOT_COUNT) return count;
    int mask = slots.length - 1;
    long sink = 0;
    for (int index = 0; index < count; index++) sink += slots[hashes[index] & mask];
    for (int index = 0; index < count; index++) {
      long entry = slots[hashes[index] & mask];
      if ((int) (entry >>> 32) == hashes[index] && entry != 0)
        sink += getPage(getAddress(entry))[getOffset(getAddress(entry))];
    }
    prefetchSink = sink;
    return count;
  }

  private int appendRow(byte[] bytes, int offset) {
    int length = UpsertCodec.getRowLength(bytes, offset);
    if (pages.isEmpty()
        || pages.getLast().getArray().length - pages.getLast().getLength() < length) {
      int capacity = Math.max(length, Math.clamp(pageBytes / 4, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
      pages.add(new ByteArrayOutput(capacity));
      pageBytes += capacity;
    }
    ByteArrayOutput page = pages.getLast();
    int address = ((pages.size() - 1) << PAGE_BITS) | page.getLength();
    page.writeBytes(bytes, offset, length);
    rowBytes += length;
    return address;
  }

  /** Returns the slot of the row's key, or the empty slot that it would take. */
  private int findSlot(int hash, byte[] bytes, int offset) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int address = getAddress(slots[slot]);
      if ((int) (slots[slot] >>> 32) == hash
          && UpsertCodec.hasSameKey(getPage(address), getOffset(address), bytes, offset)) break;
    }
    return slot;
  }

  private void setSlot(int slot, int hash, int address) {
    long previousEntry = slots[slot];
    slots[slot] = ((long) hash << 32) | (address + 1);
    if (previousEntry != 0) {
      byte[] page = getPage(getAddress(previousEntry));
      int offset = getOffset(getAddress(previousEntry));
      replacedBytes += UpsertCodec.getRowLength(page, offset);
      UpsertCodec.markReplaced(page, offset);
    } else if (++keyCount > slots.length / 4 * 3) {
      resizeSlots(slots.length * 2);
    }
  }

  private void resizeSlots(int slotCount) {
    long[] previousSlots = slots;
    slots = new long[slotCount];
    int mask = slots.length - 1;
    for (long entry : previousSlots) {
      if (entry == 0) continue;
      int slot = (int) (entry >>> 32) & mask;
      while (slots[slot] != 0) slot = (slot + 1) & mask;
      slots[slot] = entry;
    }
  }

  private static int getAddress(long entry) {
    return (int) entry - 1;
  }

  private byte[] getPage(int address) {
    return pages.get(address >>> PAGE_BITS).getArray();
  }

  private static int getOffset(int address) {
    return address & (MAX_PAGE_BYTES - 1);
  }
}
