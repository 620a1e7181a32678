package dev.weir.state.memory;

import static dev.weir.state.memory.NativeMemory.CACHE_LINE_BYTES;

import dev.weir.state.table.EntryKey;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Append-only pages of rows. A row is identified by a non-zero {@code int}: its page index and its
 * offset. Pages grow with the arena, up to one huge page.
 *
 * <p>One thread changes an arena. Once it no longer changes, other threads may read it while they
 * hold a reference; the last {@link #releaseReference} frees the pages.
 */
public final class RowArena {
  private static final int OFFSET_BITS = 17;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int MIN_PAGE_BYTES = 512;
  private static final int SCAN_ROW_COUNT = 32;
  private static final long[] NO_WORDS = {};

  /**
   * The least bytes without rows at the end of a page, so that a prefetch may read past a row's
   * end.
   */
  static final int PADDING_BYTES = 128;

  /** A page, with one bit for each possible row offset in each {@link RowSet}. */
  static final class Page {
    final int index;
    final int byteCount;
    private final long[][] wordsBySet = new long[RowSet.COUNT][];
    final int stampBytes;
    final long stampsAddress;
    int usedBytes;
    int liveBytes;

    Page(int index, long address, int byteCount, int stampBytes) {
      this.index = index;
      this.byteCount = byteCount;
      this.stampBytes = stampBytes;
      stampsAddress = address + byteCount - stampBytes;
      NativeMemory.clearBytes(stampsAddress, stampBytes);
      Arrays.fill(wordsBySet, NO_WORDS);
    }

    int getFreeBytes() {
      return byteCount - Math.max(PADDING_BYTES, stampBytes) - usedBytes;
    }

    /** Returns the bits of a set, and allocates them at the first call. */
    long[] getWords(int setIndex) {
      if (wordsBySet[setIndex].length == 0) {
        int bitCount = Math.min(byteCount >>> Rows.ALIGNMENT_BITS, OFFSET_MASK + 1);
        wordsBySet[setIndex] = new long[Math.ceilDiv(bitCount, Long.SIZE)];
      }
      return wordsBySet[setIndex];
    }

    void releaseWords(int setIndex) {
      wordsBySet[setIndex] = NO_WORDS;
    }

    /** Returns the first bit of a set from {@code bitIndex} on, or -1. */
    int findNextBit(int setIndex, int bitIndex) {
      long[] words = wordsBySet[setIndex];
      long mask = -1L << bitIndex;
      for (int index = bitIndex / Long.SIZE; index < words.length; index++, mask = -1) {
        long word = words[index] & mask;
        if (word != 0) return index * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
      return -1;
    }

    int getRow(int bitIndex) {
      return (index << OFFSET_BITS) | bitIndex;
    }
  }

  private final MemoryBudget.Account account;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final ArrayDeque<Page> pagesByAge = new ArrayDeque<>(2);
  private final BitSet usedPageIndexes = new BitSet();
  private final long[] scanAddresses = new long[SCAN_ROW_COUNT];
  private @Nullable Page[] pages = new Page[2];
  private long[] pageAddresses = new long[2];
  private @Nullable Page tailPage;
  private long expectedBytes;
  private long allocatedBytes;
  private long usedBytes;
  private long liveBytes;
  private long freedPageCount;
  private int rowCount;
  private int maxRowBytes;
  private boolean hasGrown;

  RowArena(MemoryBudget.Account account, long expectedBytes) {
    this.account = account;
    this.expectedBytes = expectedBytes;
  }

  public long getAddress(int row) {
    return pageAddresses[row >>> OFFSET_BITS] + ((row & OFFSET_MASK) << Rows.ALIGNMENT_BITS);
  }

  /**
   * Stores the address of each row, which is 0 for row 0, and loads the rows into the CPU cache.
   */
  void prefetchRows(int[] rows, long[] addresses, int count) {
    for (int i = 0; i < count; i++) addresses[i] = getAddress(rows[i]);
    NativeMemory.prefetchRanges(addresses, count, getPrefetchBytes());
  }

  /** Loads some rows of a set from {@code bitIndex} on into the CPU cache; returns their count. */
  int prefetchSetRows(Page page, int setIndex, int bitIndex) {
    int count = 0;
    for (int bit = bitIndex;
        bit >= 0 && count < scanAddresses.length;
        bit = page.findNextBit(setIndex, bit + 1))
      scanAddresses[count++] = getAddress(page.getRow(bit));
    NativeMemory.prefetchRanges(scanAddresses, count, getPrefetchBytes());
    return count;
  }

  /** Loads some of {@code rows} from {@code start} on, and their stamps; returns their count. */
  int prefetchListedRows(int[] rows, int start, int end) {
    int count = Math.min(end - start, scanAddresses.length);
    for (int i = 0; i < count; i++) scanAddresses[i] = getAddress(rows[start + i]);
    NativeMemory.prefetchRanges(scanAddresses, count, getPrefetchBytes());
    // A store that misses the cache would hold up all later ones, such as those of a callback.
    for (int i = 0; i < count; i++)
      scanAddresses[i] =
          RowStamps.getAddress(getPage(rows[start + i]), rows[start + i]) & -Long.BYTES;
    NativeMemory.prefetchRanges(scanAddresses, count, Long.BYTES);
    return count;
  }

  /** Returns the size of a usual row, as far as it is safe to read behind any row's address. */
  long getPrefetchBytes() {
    return Math.min(liveBytes / rowCount, PADDING_BYTES);
  }

  static int getBitIndex(int row) {
    return row & OFFSET_MASK;
  }

  Page getPage(int row) {
    return Objects.requireNonNull(pages[row >>> OFFSET_BITS]);
  }

  @Nullable Page findPage(int pageIndex) {
    return pages[pageIndex];
  }

  int getPageIndexLimit() {
    return pages.length;
  }

  Iterable<Page> getPagesByAge() {
    return pagesByAge;
  }

  public long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the size of the largest row that this arena has had. */
  public int getMaxRowBytes() {
    return maxRowBytes;
  }

  int getRowCount() {
    return rowCount;
  }

  long getGarbageBytes() {
    return usedBytes - liveBytes;
  }

  /** Returns whether a page was added since {@link #resetGrowth}. */
  boolean hasGrown() {
    return hasGrown;
  }

  void resetGrowth() {
    hasGrown = false;
  }

  void setExpectedBytes(long byteCount) {
    expectedBytes = byteCount;
  }

  /** Appends a row of which only the size is initialized. */
  int allocateRow(int rowBytes) {
    Page page = tailPage;
    // A row of whole cache lines starts at one, so that it costs no further cache miss.
    int gapBytes =
        page == null || rowBytes % CACHE_LINE_BYTES != 0
            ? 0
            : -page.usedBytes & (CACHE_LINE_BYTES - 1);
    if (page == null || gapBytes + rowBytes > page.getFreeBytes()) {
      page = addPage(rowBytes);
    } else if (gapBytes > 0) {
      freeRow(appendRow(page, gapBytes));
    }
    return appendRow(page, rowBytes);
  }

  private int appendRow(Page page, int rowBytes) {
    int row = page.getRow(page.usedBytes >>> Rows.ALIGNMENT_BITS);
    page.usedBytes += rowBytes;
    page.liveBytes += rowBytes;
    usedBytes += rowBytes;
    liveBytes += rowBytes;
    rowCount++;
    maxRowBytes = Math.max(maxRowBytes, rowBytes);
    Rows.setRowBytes(getAddress(row), rowBytes);
    return row;
  }

  /** Appends a copy of the row at {@code sourceAddress}, with a size of {@code rowBytes}. */
  int copyRow(long sourceAddress, int rowBytes) {
    int row = allocateRow(rowBytes);
    long address = getAddress(row);
    NativeMemory.copyWords(
        sourceAddress, address, Math.min(rowBytes, Rows.getRowBytes(sourceAddress)));
    Rows.setRowBytes(address, rowBytes);
    return row;
  }

  /**
   * Appends the key of the row at {@code address} and {@code valueLength} bytes, as a dirty row.
   */
  void appendChange(long address, int valueLength) {
    int rowBytes = Rows.computeRowBytes(Rows.getKeyLength(address), valueLength);
    long copyAddress = getAddress(copyRow(address, rowBytes));
    Rows.setValueLength(copyAddress, valueLength);
    Rows.setFlags(copyAddress, Rows.DIRTY);
  }

  /** Appends a dirty row without a value's bytes: {@code valueLength} is 0 or a tombstone. */
  public void appendKey(EntryKey key, int valueLength) {
    int row = allocateRow(Rows.computeRowBytes(key.getLength(), valueLength));
    Rows.initializeRow(getAddress(row), key, valueLength, Rows.DIRTY);
  }

  void freeRow(int row) {
    long address = getAddress(row);
    int rowBytes = Rows.getRowBytes(address);
    Rows.setFlags(address, Rows.DEAD);
    rowCount--;
    getPage(row).liveBytes -= rowBytes;
    liveBytes -= rowBytes;
  }

  private Page addPage(int rowBytes) {
    int index = usedPageIndexes.nextClearBit(1);
    if (index == MAX_PAGE_COUNT) {
      throw new IllegalStateException(
          "One task holds %d bytes of rows in memory, which is the limit. Raise the parallelism."
              .formatted(allocatedBytes));
    }
    if (index == pages.length) {
      pages = Arrays.copyOf(pages, index * 2);
      pageAddresses = Arrays.copyOf(pageAddresses, index * 2);
    }
    long arenaBytes = Math.max(allocatedBytes, expectedBytes);
    // In small pages, nearly every random access to a larger arena would also miss the TLB.
    long preferredBytes = arenaBytes < NativeMemory.HUGE_PAGE_BYTES ? arenaBytes / 4 : arenaBytes;
    int regularBytes =
        Math.clamp(
            Long.highestOneBit(Math.min(preferredBytes, account.getMaxPageBytes())),
            MIN_PAGE_BYTES,
            NativeMemory.HUGE_PAGE_BYTES);
    boolean isOversized = rowBytes > regularBytes / 2;
    int byteCount = isOversized ? rowBytes + PADDING_BYTES : regularBytes;
    pageAddresses[index] = account.allocateBytes(byteCount);
    int stampBytes = RowStamps.countBytes(isOversized ? 1 : byteCount);
    Page page = new Page(index, pageAddresses[index], byteCount, stampBytes);
    pages[index] = page;
    usedPageIndexes.set(index);
    pagesByAge.addLast(page);
    allocatedBytes += page.byteCount;
    hasGrown = true;
    if (!isOversized) tailPage = page;
    return page;
  }

  /** Passes each live row to {@code action}, which must move or remove it, and frees the page. */
  void evacuatePage(Page page, IntConsumer action) {
    if (tailPage != null && tailPage.index == page.index) tailPage = null;
    if (page.liveBytes > 0) forEachRowOfPage(page, action);
    account.freeBytes(pageAddresses[page.index], page.byteCount);
    pagesByAge.remove(page);
    freedPageCount++;
    pages[page.index] = null;
    pageAddresses[page.index] = 0;
    usedPageIndexes.clear(page.index);
    allocatedBytes -= page.byteCount;
    usedBytes -= page.usedBytes;
  }

  /** Visits the live rows in address order. {@code action} must not allocate rows here. */
  public void forEachRow(IntConsumer action) {
    for (Page page : pagesByAge) forEachRowOfPage(page, action);
  }

  /** Returns the first row, which may be dead, of the page that holds the middle of the bytes. */
  int findMiddleRow() {
    long remainingBytes = usedBytes / 2;
    for (Page page : pagesByAge) {
      remainingBytes -= page.usedBytes;
      if (remainingBytes < 0) return page.getRow(0);
    }
    throw new IllegalStateException("The arena is empty");
  }

  public int[] listPageIndexes() {
    return usedPageIndexes.stream().toArray();
  }

  /** Returns a number that changes when a page is freed. */
  public long getFreedPageCount() {
    return freedPageCount;
  }

  /**
   * Like {@link RowStamps#findRows}, for live rows, which it loads into the CPU cache in groups.
   */
  void forEachStampedRow(int pageIndex, int minSequence, int maxSequence, IntConsumer action) {
    IntStream.Builder builder = IntStream.builder();
    RowStamps.findRows(Objects.requireNonNull(pages[pageIndex]), minSequence, maxSequence, builder);
    int[] rows = builder.build().toArray();
    for (int index = 0; index < rows.length && rowCount > 0; index++) {
      if (index % SCAN_ROW_COUNT == 0) prefetchListedRows(rows, index, rows.length);
      if (!Rows.hasAnyFlag(getAddress(rows[index]), Rows.DEAD)) action.accept(rows[index]);
    }
  }

  private void forEachRowOfPage(Page page, IntConsumer action) {
    long pageAddress = pageAddresses[page.index];
    for (int offset = 0, prefetchedOffset = 0; offset < page.usedBytes; ) {
      if (offset >= prefetchedOffset) {
        // Each row's address follows from the previous row, so the misses would not overlap.
        int stride = Math.max(CACHE_LINE_BYTES, Rows.getRowBytes(pageAddress + offset));
        prefetchedOffset = (int) Math.min(page.usedBytes, offset + SCAN_ROW_COUNT * (long) stride);
        NativeMemory.prefetchStrided(pageAddress + offset, pageAddress + prefetchedOffset, stride);
      }
      int row = page.getRow(offset >>> Rows.ALIGNMENT_BITS);
      boolean isLive = !Rows.hasAnyFlag(pageAddress + offset, Rows.DEAD);
      offset += Rows.getRowBytes(pageAddress + offset);
      if (isLive) action.accept(row);
    }
  }

  /** Adds a reference, or returns false if the pages were freed. */
  public boolean tryAddReference() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  public void releaseReference() {
    if (referenceCount.decrementAndGet() > 0) return;
    for (Page page : pagesByAge) account.freeBytes(pageAddresses[page.index], page.byteCount);
    // An access after this point throws instead of reading freed memory.
    pageAddresses = new long[0];
    pages = new Page[0];
    pagesByAge.clear();
    tailPage = null;
  }
}
