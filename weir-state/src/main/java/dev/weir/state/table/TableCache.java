package dev.weir.state.table;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The heap cache of a backend: table indexes, and the blocks that were read from the snapshot
 * store. Local blocks are left to the operating system's page cache. Thread-safe.
 */
public final class TableCache {
  /** With less, the indexes of one lookup evict each other, and each lookup reads them again. */
  public static final int MIN_LIMIT_BYTES = 32 << 10;

  private static final long MAX_BLOCK_BYTES = 32 << 20;

  /** One lookup may fill a limit divided by this with bytes that it may not need. */
  private static final int READ_AHEAD_DIVISOR = 4;

  private record BlockKey(Table table, int block) {}

  private final long fullLimitBytes;
  private volatile long indexLimitBytes;
  private volatile long blockLimitBytes;
  private final SequencedMap<Table, TableIndex> indexes = new LinkedHashMap<>();
  private final SequencedMap<BlockKey, byte[]> blocks = new LinkedHashMap<>(16, 0.75f, true);
  private long indexBytes;
  private long blockBytes;

  public TableCache(long limitBytes) {
    fullLimitBytes = limitBytes;
    scaleLimit(1);
  }

  /** Sets the limit to {@code fraction} of the initial one. The next additions evict the excess. */
  public synchronized void scaleLimit(double fraction) {
    long limitBytes =
        Math.max(
            Math.min(fullLimitBytes, MIN_LIMIT_BYTES), (long) (fraction * (double) fullLimitBytes));
    blockLimitBytes = Math.min(limitBytes / 4, MAX_BLOCK_BYTES);
    indexLimitBytes = limitBytes - blockLimitBytes;
  }

  long getMaxReadAheadIndexBytes() {
    return indexLimitBytes / READ_AHEAD_DIVISOR;
  }

  long getMaxReadAheadBlockBytes() {
    return blockLimitBytes / READ_AHEAD_DIVISOR;
  }

  /** Adds an index, and evicts others with the second-chance algorithm. */
  synchronized void addIndex(Table table, TableIndex index) {
    if (indexes.containsKey(table)) return;
    indexBytes += index.getByteCount();
    while (indexBytes > indexLimitBytes && !indexes.isEmpty()) {
      var oldest = indexes.firstEntry();
      if (oldest.getKey().isIndexReferenced) {
        oldest.getKey().isIndexReferenced = false;
        indexes.putLast(oldest.getKey(), oldest.getValue());
      } else {
        removeIndex(oldest.getKey());
      }
    }
    indexes.put(table, index);
    table.cachedIndex = index;
  }

  public synchronized void removeIndex(Table table) {
    TableIndex index = indexes.remove(table);
    if (index == null) return;
    indexBytes -= index.getByteCount();
    table.cachedIndex = null;
    index.getSections().forEach(this::removeIndex);
  }

  synchronized byte @Nullable [] findBlock(Table table, int block) {
    return blocks.get(new BlockKey(table, block));
  }

  synchronized void addBlock(Table table, int block, byte[] bytes) {
    if (blocks.put(new BlockKey(table, block), bytes) == null) blockBytes += bytes.length;
    while (blockBytes > blockLimitBytes && blocks.size() > 1) {
      blockBytes -= blocks.pollFirstEntry().getValue().length;
    }
  }
}
