package dev.weir.state.table;

import dev.weir.state.KeyGroups;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scans the entries of a run's key groups in key order, with large reads. In the key tree it reads
 * only the blocks of those groups.
 */
public final class RunCursor {
  private final TableReader reader;
  private final Run run;
  private final Iterator<Table> remainingTables;
  private final int chunkBytes;
  private final BlockCursor entry = new BlockCursor();
  private EntryKey startKey;
  private final @Nullable EntryKey endKey;
  private @Nullable Table table;
  private @Nullable TableIndex index;
  private byte[] chunk = {};
  private int chunkStartBlock;
  private int chunkEndBlock;
  private int nextBlock;
  private int endBlock;
  private @Nullable TableIndex sectionIndex;
  private int sectionOffset;
  private int nextSectionBlock;

  /** Creates a cursor over {@code tables}, which belong to {@code run}, without I/O. */
  public RunCursor(TableReader reader, Run run, List<Table> tables, int chunkBytes) {
    this.reader = reader;
    this.run = run;
    this.chunkBytes = chunkBytes;
    remainingTables = tables.iterator();
    boolean isHashOrdered = run.getTreeId() == Run.KEY_TREE;
    int endGroup = run.getKeyGroups().end();
    startKey = createFirstKey(run.getKeyGroups().start());
    if (!isHashOrdered) startKey.setTimeKey(run.getStartTime(), new EntryKey());
    endKey = isHashOrdered && endGroup < KeyGroups.COUNT ? createFirstKey(endGroup) : null;
  }

  /** Before the first entry, skips the blocks that have only keys below {@code key}. */
  void skipTo(EntryKey key) {
    if (key.compareKey(startKey) > 0) startKey = key;
  }

  /** Returns the current entry, which the next {@link #advanceEntry} overwrites. */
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

  private boolean openNextBlock() throws IOException {
    if (sectionIndex != null && nextSectionBlock < sectionIndex.getBlockCount()) {
      int blockOffset = sectionOffset + sectionIndex.getBlockStart(nextSectionBlock);
      entry.openBlock(sectionIndex, nextSectionBlock++, chunk, blockOffset);
      return true;
    }
    while (table == null || index == null || nextBlock == endBlock) {
      if (!remainingTables.hasNext()) return false;
      openTable(remainingTables.next());
    }
    if (nextBlock >= chunkEndBlock) {
      chunkStartBlock = nextBlock;
      chunkEndBlock = nextBlock + 1;
      int chunkStart = index.getBlockStart(nextBlock);
      while (chunkEndBlock < endBlock
          && index.getBlockEnd(chunkEndBlock) - chunkStart <= chunkBytes) {
        chunkEndBlock++;
      }
      chunk = reader.readBlocks(table, index, chunkStartBlock, chunkEndBlock, chunk);
    }
    int offset = index.getBlockStart(nextBlock) - index.getBlockStart(chunkStartBlock);
    if (index.getSections().isEmpty()) {
      entry.openBlock(index, nextBlock++, chunk, offset);
    } else {
      sectionIndex = index.parseSectionIndex(nextBlock++, chunk, offset);
      sectionOffset = offset;
      nextSectionBlock = sectionIndex.findBlock(startKey);
    }
    return true;
  }

  private void openTable(Table next) throws IOException {
    if (next.lastKey.compareKey(startKey) < 0
        || (endKey != null && next.firstKey.compareKey(endKey) >= 0)) return;
    TableIndex nextIndex = reader.readIndex(next);
    table = next;
    index = nextIndex;
    chunkEndBlock = 0;
    endBlock = endKey == null ? nextIndex.getBlockCount() : nextIndex.findBlock(endKey) + 1;
    nextBlock = Math.min(endBlock, nextIndex.findBlock(startKey));
  }

  private static EntryKey createFirstKey(int keyGroup) {
    EntryKey key = new EntryKey();
    key.setLongKeyHash(keyGroup * (Long.divideUnsigned(-1, KeyGroups.COUNT) + 1));
    return key;
  }
}
