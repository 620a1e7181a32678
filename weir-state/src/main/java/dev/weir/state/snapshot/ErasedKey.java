package dev.weir.state.snapshot;

import dev.weir.state.KeyGroups;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;

/**
 * A key whose entries are to leave a store's tables. Immutable.
 *
 * @param recordKey is never changed
 * @param lastSequence the last snapshot before the erasure, or {@link #PLANNED}
 */
public record ErasedKey(EntryKey recordKey, int lastSequence) {
  /** The erasure has yet to happen, so it follows every stored entry. */
  public static final int PLANNED = Integer.MAX_VALUE;

  public static ErasedKey fromBytes(byte[] key, int lastSequence) {
    EntryKey recordKey = new EntryKey();
    recordKey.setRecordKey(key, 0, key.length);
    return new ErasedKey(recordKey, lastSequence);
  }

  boolean isPlanned() {
    return lastSequence == PLANNED;
  }

  /** After a rescale, a run's tables also have the entries of neighboring tasks. */
  public boolean mayBeIn(Run run) {
    return run.mayStoreGroup(KeyGroups.getKeyGroup(recordKey.getLong(0)));
  }

  /** Returns whether an entry precedes the erasure, or is a tombstone that hides only such ones. */
  boolean coversEntry(int treeId, EntryKey key, int sequence, boolean isTombstone) {
    boolean isKeyTree = treeId == Run.KEY_TREE;
    if (key.getLong(isKeyTree ? 0 : Long.BYTES) != recordKey.getLong(0)
        || sequence - (isTombstone ? 1 : 0) > lastSequence) return false;
    EntryKey owner = new EntryKey();
    if (!isKeyTree) owner.setRecordKeyOfTime(key);
    else if (key.isBucketKey()) owner.setRecordKeyOfBucket(key);
    else owner.copyFrom(key);
    return owner.compareKey(recordKey) == 0;
  }
}
