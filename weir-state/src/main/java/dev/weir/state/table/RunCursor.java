package dev.weir.state.table;

import dev.weir.state.KeyGroups;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Scans the entries of a run's key groups in key order, with large reads. In the key tree it reads
 * only the blocks of those groups.
 *
 * <p>Invariant: except after {@link #loadValue}, it holds about twice {@code chunkBytes} at most.
 * Only the last value of a block can be large. That of a larger block is dropped when the block is
 * opened, and read again if it is needed.
 */
public final class RunCursor {
  private static final int MIN_LARGE_BLOCK_BYTES = 32 << 10;
  private static final byte[] EMPTY = {};

  private final TableReader reader;
  private final Run run;
  private final Iterator<Table> remainingTables;
  private final int chunkBytes;
  private final int maxBlockBytes;
  private final BlockCursor entry = new BlockCursor();
  private EntryKey startKey;
  private final @Nullable EntryKey endKey;
  private byte[] chunk = EMPTY;
  private @Nullable BlockRange tableBlocks;
  private @Nullable BlockRange sectionBlocks;

  /** The one of the two ranges that has the current block. */
  private @Nullable BlockRange currentBlocks;

  /** Creates a cursor over {@code tables}, which belong to {@code run}, without I/O. */
  public RunCursor(TableReader reader, Run run, List<Table> tables, int chunkBytes) {
    this.reader = reader;
    this.run = run;
    this.chunkBytes = chunkBytes;
    maxBlockBytes = Math.max(chunkBytes, MIN_LARGE_BLOCK_BYTES);
    remainingTables = tables.iterator();
    boolean isHashOrdered = run.getTreeId() == Run.KEY_TREE;
    int endGroup = run.getKeyGroups().end();
    startKey = createFirstKey(run.getKeyGroups().start());
    if (!isHashOrdered) startKey.setTimeKey(run.getStartTime(), new EntryKey());
    endKey = isHashOrdered && endGroup < KeyGroups.COUNT ? createFirstKey(endGroup) : null;
  }

  /** Returns a key that no entry of {@code run}'s key groups precedes, without I/O. */
  static EntryKey computeLowerBound(Run run) {
    EntryKey firstKey = run.getTables().getFirst().firstKey;
    if (run.getTreeId() != Run.KEY_TREE) return firstKey;
    EntryKey groupKey = createFirstKey(run.getKeyGroups().start());
    return groupKey.compareKey(firstKey) > 0 ? groupKey : firstKey;
  }

  /** Before the first entry, skips the blocks that have only keys below {@code key}. */
  void skipTo(EntryKey key) {
    if (key.compareKey(startKey) > 0) startKey = key;
  }

  /**
   * Returns the current entry, which the next {@link #advanceEntry} overwrites. Its value may need
   * {@link #loadValue}.
   */
  public BlockCursor getEntry() {
    return entry;
  }

  public boolean advanceEntry() throws IOException {
    do {
      while (entry.advanceEntry()) {
        if (run.ownsKey(entry.getKey())) return true;
      }
    } while (openNextBlock());
    return false;
  }

  /** Reads the value of the current entry, if it {@link BlockCursor#lacksValue}. */
  public void loadValue() throws IOException {
    if (!entry.lacksValue()) return;
    Objects.requireNonNull(currentBlocks).openCurrentBlock();
    entry.advanceToLastEntry();
  }

  /** Drops the current block, whose last entry the cursor is at. */
  public void releaseBlock() {
    entry.closeBlock();
  }

  private boolean openNextBlock() throws IOException {
    entry.closeBlock();
    while (true) {
      BlockRange blocks =
          sectionBlocks != null && sectionBlocks.hasNextBlock() ? sectionBlocks : tableBlocks;
      if (blocks == null || !blocks.hasNextBlock()) {
        if (!remainingTables.hasNext()) return false;
        openTable(remainingTables.next());
      } else if (blocks.index.getSections().isEmpty()) {
        currentBlocks = blocks;
        blocks.openNextBlock();
        return true;
      } else {
        sectionBlocks = blocks.openNextSection();
      }
    }
  }

  private void openTable(Table next) throws IOException {
    if (next.lastKey.compareKey(startKey) < 0
        || (endKey != null && next.firstKey.compareKey(endKey) >= 0)) return;
    tableBlocks = new BlockRange(next, reader.readIndex(next));
  }

  /** The blocks of a table or a section that may have keys of the scan. */
  private final class BlockRange {
    private final Table table;
    private final TableIndex index;
    private final int endBlock;
    private int nextBlock;

    /** The blocks before this one are in {@link #chunk}, as far as they are still needed. */
    private int chunkEndBlock;

    /** The offset that block 0 would have in {@link #chunk}. */
    private int chunkOffset;

    BlockRange(Table table, TableIndex index) {
      this.table = table;
      this.index = index;
      endBlock = endKey == null ? index.getBlockCount() : index.findBlock(endKey) + 1;
      nextBlock = Math.min(endBlock, index.findBlock(startKey));
    }

    boolean hasNextBlock() {
      return nextBlock < endBlock;
    }

    void openNextBlock() throws IOException {
      int length = index.getUncompressedLength(nextBlock++);
      if (length <= maxBlockBytes) {
        openCurrentBlock();
        return;
      }
      LargeValueLimit.SCANS.runAction(
          length,
          () -> {
            openCurrentBlock();
            entry.dropLastValue();
          });
    }

    void openCurrentBlock() throws IOException {
      int block = nextBlock - 1;
      int offset = loadBlock(block);
      entry.openBlock(index, block, chunk, offset);
      if (getStoredBytes(block) > maxBlockBytes) {
        chunk = EMPTY;
        chunkEndBlock = 0;
      }
    }

    /** A section that exceeds a chunk is read like a table: its index, and then its blocks. */
    BlockRange openNextSection() throws IOException {
      int block = nextBlock++;
      Table section = index.getSections().get(block);
      if (getStoredBytes(block) > chunkBytes)
        return new BlockRange(section, reader.readIndex(section));
      int offset = loadBlock(block);
      BlockRange blocks = new BlockRange(section, index.parseSectionIndex(block, chunk, offset));
      blocks.chunkEndBlock = blocks.endBlock;
      blocks.chunkOffset = offset;
      return blocks;
    }

    private int getStoredBytes(int block) {
      return index.getBlockEnd(block) - index.getBlockStart(block);
    }

    /** Returns the offset of {@code block} in {@link #chunk}, which it may replace. */
    private int loadBlock(int block) throws IOException {
      int start = index.getBlockStart(block);
      if (block >= chunkEndBlock) {
        int end = block + 1;
        while (end < endBlock && index.getBlockEnd(end) - start <= chunkBytes) end++;
        chunk = reader.readBlocks(table, index, block, end, chunk);
        chunkEndBlock = end;
        chunkOffset = -start;
      }
      return chunkOffset + start;
    }
  }

  private static EntryKey createFirstKey(int keyGroup) {
    EntryKey key = new EntryKey();
    key.setLongKeyHash(keyGroup * (Long.divideUnsigned(-1, KeyGroups.COUNT) + 1));
    return key;
  }
}
