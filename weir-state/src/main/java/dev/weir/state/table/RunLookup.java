package dev.weir.state.table;

import dev.weir.api.codec.ByteArrayOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the newest entry of a key in the runs of a tree. Reusable by one thread. */
public final class RunLookup {
  private static final byte[] NO_BYTES = {};

  private final TableReader reader;
  private BlockCursor cursor = new BlockCursor();
  private final ByteArrayOutput value = new ByteArrayOutput(0);
  private byte[] blockBuffer = NO_BYTES;
  private int maxStoredBytes;
  private int valueLength;
  private int sequence;
  private boolean hasReadBlock;

  /** Null unless this is a prefetch. */
  private final @Nullable IntPredicate reserveValue;

  private boolean isValueOmitted;

  public RunLookup(TableReader reader) {
    this(reader, null);
  }

  /**
   * Creates a lookup of which many may run at once. It waits for heap before it reads a large
   * block, and copies only a value whose length passes {@code reserveValue}.
   */
  public RunLookup(TableReader reader, @Nullable IntPredicate reserveValue) {
    this.reader = reader;
    this.reserveValue = reserveValue;
  }

  /**
   * Looks up {@code key} in {@code runs}, which are in descending order of their highest sequence
   * number. Returns false if that needs a remote read and {@code readsRemotely} is false.
   */
  public boolean findEntry(List<Run> runs, EntryKey key, boolean readsRemotely) throws IOException {
    valueLength = -1;
    sequence = 0;
    hasReadBlock = false;
    isValueOmitted = false;
    long filterHash = TableIndex.computeFilterHash(key);
    for (Run run : runs) {
      if (run.getMaxSequence() <= sequence) break;
      Table table = run.findTable(key);
      if (table == null) continue;
      TableIndex index = reader.findCachedIndex(table, readsRemotely);
      if (index != null && !index.getSections().isEmpty()) {
        table = index.getSections().get(index.findBlock(key));
        index = reader.findCachedIndex(table, readsRemotely);
      }
      if (index == null) return false;
      if (!index.mayContainHash(filterHash)) continue;
      int block = index.findBlock(key);
      if (reserveValue != null) prefetchBlock(table, index, block, key);
      else if (!searchBlock(table, index, block, key, readsRemotely)) return false;
    }
    return true;
  }

  private void prefetchBlock(Table table, TableIndex index, int block, EntryKey key)
      throws IOException {
    LargeValueLimit.PREFETCHES.runAction(
        index.getUncompressedLength(block),
        () -> {
          var _ = searchBlock(table, index, block, key, /* readsRemotely= */ true);
          blockBuffer = NO_BYTES;
          cursor = new BlockCursor();
        });
  }

  private boolean searchBlock(
      Table table, TableIndex index, int block, EntryKey key, boolean readsRemotely)
      throws IOException {
    byte[] stored = reader.readLocalBlocks(table, index, block, block + 1, blockBuffer);
    if (stored != null) {
      blockBuffer = stored;
    } else {
      stored = reader.findRemoteBlock(table, index, block, readsRemotely);
      if (stored == null) return false;
    }
    hasReadBlock = true;
    maxStoredBytes = Math.max(maxStoredBytes, stored.length);
    cursor.openBlock(index, block, stored, 0);
    if (cursor.findEntry(key) && cursor.getSequence() > sequence) {
      sequence = cursor.getSequence();
      valueLength = cursor.getValueLength();
      value.truncateTo(0);
      isValueOmitted = reserveValue != null && valueLength > 0 && !reserveValue.test(valueLength);
      if (!isValueOmitted)
        value.writeBytes(cursor.getBytes(), cursor.getValueOffset(), Math.max(0, valueLength));
    }
    return true;
  }

  /** Returns whether a prefetch has found a value, and has not copied it. */
  public boolean isValueOmitted() {
    return isValueOmitted;
  }

  /** Returns whether the key has a value or a tombstone. */
  public boolean hasEntry() {
    return sequence > 0;
  }

  /** Returns an array that starts with the value. */
  public byte[] getValue() {
    return value.getArray();
  }

  /** Returns the value's length, or -1 if the key has none. */
  public int getValueLength() {
    return valueLength;
  }

  /** Returns about the size of the largest block that this lookup has buffers for. */
  public int getBufferBytes() {
    return Math.max(maxStoredBytes, cursor.getDecompressionBufferBytes());
  }

  /** Returns whether the lookup read a block, so that its result is worth keeping. */
  public boolean hasReadBlock() {
    return hasReadBlock;
  }
}
