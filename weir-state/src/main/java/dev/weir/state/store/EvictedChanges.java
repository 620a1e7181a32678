package dev.weir.state.store;

import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;

/**
 * Tells whether the result of a background lookup is still current for a key without a row. It is,
 * unless the key has changed since and that row was evicted. Keys share slots by their hash, so a
 * current result is sometimes discarded.
 */
final class EvictedChanges {
  private static final int SLOT_COUNT = 512;

  private final EntryKey scratchKey = new EntryKey();

  /** The latest snapshot that has stored an evicted row; empty before the first. */
  private int[] sequences = {};

  /** Precedes the eviction of the row at {@code address}. */
  void recordEviction(long address) {
    int sequence = Rows.getSequence(address);
    if (sequence == 0) return;
    if (sequences.length == 0) sequences = new int[SLOT_COUNT];
    RowTable.readKey(address, scratchKey);
    int slot = computeSlot(scratchKey);
    sequences[slot] = Math.max(sequences[slot], sequence);
  }

  /** Returns whether an evicted row of {@code key} may be of a snapshot after {@code sequence}. */
  boolean mayHaveChange(EntryKey key, int sequence) {
    return sequences.length > 0 && sequences[computeSlot(key)] > sequence;
  }

  private static int computeSlot(EntryKey key) {
    return (int) key.computeHash() & (SLOT_COUNT - 1);
  }
}
