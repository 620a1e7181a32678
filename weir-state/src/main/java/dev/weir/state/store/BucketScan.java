package dev.weir.state.store;

import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the buckets of the selected key's map in ascending order, which is also their order in the
 * runs. If many of them have no row, one scan of the runs replaces their lookups.
 *
 * <p>Invariant: the cursor is used only while its snapshot is the latest uploaded one. After a
 * later upload, rows that its runs lack may be evicted, and its tables may be deleted.
 */
final class BucketScan {
  /** So many lookups cost about as much as the first read of each run. */
  static final int MIN_LOOKUP_COUNT = 256;

  /** A scan passes about so many buckets in the time of one lookup. */
  private static final int BUCKETS_PER_LOOKUP = 16;

  private static final int MAX_BUFFER_BYTES = 4 << 20;
  private static final byte[] NO_BYTES = {};

  private final KeySelection selection;
  private final HotTree tree;
  private final ColdReader coldReader;
  private final int stateId;
  private final int bufferBytes;
  private final boolean addsRows;
  private int lookupCount;
  private @Nullable MergeCursor cursor;
  private int cursorSequence;

  /** The cursor's current entry, or null at its end. */
  private @Nullable BlockCursor entry;

  /** The resources that the scans of one store use. */
  record Context(KeySelection selection, HotTree tree, ColdReader coldReader, long budgetBytes) {
    /** Returns whether a visit keeps a map in memory. A larger one would evict the rows in use. */
    boolean cachesMap(long mapBytes) {
      return mapBytes <= budgetBytes / 8;
    }
  }

  BucketScan(Context context, int stateId, long mapBytes) {
    selection = context.selection();
    tree = context.tree();
    coldReader = context.coldReader();
    this.stateId = stateId;
    bufferBytes = (int) Math.min(Math.min(mapBytes, context.budgetBytes() / 16), MAX_BUFFER_BYTES);
    addsRows = context.cachesMap(mapBytes);
  }

  /** Returns a copy of the bucket {@code index}, which is positive and above all earlier ones. */
  byte[] readBucket(int index) {
    EntryKey key = selection.selectBucket(stateId, index);
    if (tree.isInMemory(key)) return selection.copyBucket(stateId, index);
    if (cursor == null && lookupCount++ < MIN_LOOKUP_COUNT + index / BUCKETS_PER_LOOKUP)
      return selection.copyBucket(stateId, index);
    byte[] bucket = coldReader.readWithRetry(() -> readStoredBucket(key));
    if (addsRows) {
      int valueLength = bucket.length == 0 ? -1 : bucket.length;
      tree.addLoadedEntry(new ColdReader.LoadedEntry(Run.KEY_TREE, key, bucket, valueLength));
    }
    return bucket;
  }

  private byte[] readStoredBucket(EntryKey key) throws IOException {
    int sequence = coldReader.getDurableSequence();
    if (cursor == null || cursorSequence != sequence) {
      cursor = coldReader.scanTree(Run.KEY_TREE, key, bufferBytes);
      cursorSequence = sequence;
      entry = cursor.readNextEntry();
    }
    while (entry != null && entry.getKey().compareKey(key) < 0) entry = cursor.readNextEntry();
    if (entry == null || entry.getKey().compareKey(key) > 0 || entry.getValueLength() < 0)
      return NO_BYTES;
    int offset = entry.getValueOffset();
    return Arrays.copyOfRange(entry.getBytes(), offset, offset + entry.getValueLength());
  }
}
