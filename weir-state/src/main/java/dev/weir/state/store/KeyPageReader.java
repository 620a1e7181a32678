package dev.weir.state.store;

import dev.weir.state.HashRange;
import dev.weir.state.KeyPage;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.MergeCursor;
import dev.weir.state.table.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Lists the record keys in the runs of the key tree. It uses no row, so any thread may call it. */
final class KeyPageReader {
  private static final int BUFFER_BYTES = 512 << 10;

  /** A page ends after entries of this size, including tombstones and map buckets. */
  private static final int MAX_SCANNED_BYTES = 512 << 10;

  /** About the heap that a listed key takes beyond its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 48;

  private KeyPageReader() {}

  static KeyPage readPage(ColdReader coldReader, HashRange range) throws IOException {
    EntryKey startKey = new EntryKey();
    startKey.setLongKeyHash(range.first());
    MergeCursor cursor = coldReader.scanTree(Run.KEY_TREE, startKey, BUFFER_BYTES);
    List<KeyPage.Key> keys = new ArrayList<>();
    long scannedBytes = 0;
    long previousHash = range.first();
    for (BlockCursor entry; (entry = cursor.readNextEntry()) != null; ) {
      EntryKey key = entry.getKey();
      long hash = key.getLong(0);
      if (Long.compareUnsigned(hash, range.first()) < 0) continue;
      if (Long.compareUnsigned(hash, range.last()) > 0) break;
      // The buckets of a hash follow all of its record keys.
      if (scannedBytes >= MAX_SCANNED_BYTES && (hash != previousHash || key.isBucketKey())) {
        if (previousHash == range.last()) break;
        return new KeyPage(keys, new HashRange(previousHash + 1, range.last()));
      }
      previousHash = hash;
      scannedBytes += ENTRY_OVERHEAD_BYTES + key.getLength() + entry.getValueLength();
      if (entry.getValueLength() > 0 && !key.isBucketKey())
        keys.add(new KeyPage.Key(hash, key.decodeRecordKey(new byte[Long.BYTES])));
    }
    return new KeyPage(keys, null);
  }
}
