package dev.weir.state.store;

import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyGroups;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;

/**
 * The encoded keys of one group of records, and the rows that they had when they were prefetched.
 */
final class KeyBatch {
  private final HotTree tree;
  private final EntryKey scratchKey = new EntryKey();
  private byte[] bytes = {};
  private int[] offsets = {};
  private int[] lengths = {};
  private long[] hashes = {};
  private int[] rows = {};
  private long[] addresses = {};
  private boolean hasAddresses;

  KeyBatch(HotTree tree) {
    this.tree = tree;
  }

  void prefetchKeys(byte[] newBytes, int[] newOffsets, int[] newLengths, int count) {
    bytes = newBytes;
    offsets = newOffsets;
    lengths = newLengths;
    if (hashes.length < count) {
      hashes = new long[count];
      rows = new int[count];
      addresses = new long[count];
    }
    boolean hasOnlyLongKeys = hashKeys(count);
    tree.getTable().prefetchRows(hashes, rows, addresses, count);
    // A lookup copies a frozen row and protects a row from eviction, so those rows need one.
    hasAddresses = hasOnlyLongKeys && !tree.getTable().isCopying() && tree.isResident();
  }

  /** Returns whether all keys have 8 bytes, so that their hashes identify them. */
  private boolean hashKeys(int count) {
    boolean hasOnlyLongKeys = true;
    for (int i = 0; i < count; i++) {
      if (lengths[i] == Long.BYTES) {
        hashes[i] = KeyGroups.hashLongKey(LittleEndian.getLong(bytes, offsets[i]));
      } else {
        readKey(i, scratchKey);
        hashes[i] = scratchKey.computeHash();
        hasOnlyLongKeys = false;
      }
    }
    return hasOnlyLongKeys;
  }

  void readKey(int index, EntryKey target) {
    target.setRecordKey(bytes, offsets[index], lengths[index]);
  }

  /** Returns the address of a key's row, or 0 if the key needs a lookup. */
  long findAddress(int index) {
    long address = addresses[index];
    // The row may have moved since the prefetch, or belong to a key with a similar hash.
    return hasAddresses && address != 0 && Rows.hasLongKey(address, hashes[index]) ? address : 0;
  }

  long getHash(int index) {
    return hashes[index];
  }

  /** Returns the row whose address {@link #findAddress} returned. */
  int getRow(int index) {
    return rows[index];
  }

  /** Must follow anything that may free a page. */
  void forgetAddresses() {
    hasAddresses = false;
  }
}
