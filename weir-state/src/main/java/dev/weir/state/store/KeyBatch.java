package dev.weir.state.store;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyGroups;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;

/**
 * The encoded keys of one group of records, and the rows that they had when they were prefetched.
 */
final class KeyBatch {
  private final HotTree tree;

  /** The entry keys of the keys that do not have 8 bytes. */
  private final ByteArrayOutput entryKeys = new ByteArrayOutput(0);

  /** The end of each key in {@link #entryKeys}, after a leading 0. An 8-byte key is empty there. */
  private int[] entryEnds = {};

  private long[] hashes = {};
  private int[] rows = {};
  private long[] addresses = {};
  private boolean hasAddresses;

  KeyBatch(HotTree tree) {
    this.tree = tree;
  }

  void prefetchKeys(byte[] bytes, int[] offsets, int[] lengths, int count) {
    if (hashes.length < count) {
      hashes = new long[count];
      rows = new int[count];
      entryEnds = new int[count + 1];
      addresses = new long[count];
    }
    boolean hasOnlyLongKeys = hashLongKeys(bytes, offsets, lengths, count);
    if (!hasOnlyLongKeys) hashOtherKeys(count);
    tree.getTable().prefetchRows(hashes, rows, addresses, count);
    // A lookup copies a frozen row and protects a row from eviction, so those rows need one.
    hasAddresses = hasOnlyLongKeys && !tree.getTable().isCopying() && tree.isResident();
  }

  /**
   * Hashes the 8-byte keys, which their hashes identify, and returns whether there are no others.
   * It encodes the others in {@link #entryKeys}.
   */
  private boolean hashLongKeys(byte[] bytes, int[] offsets, int[] lengths, int count) {
    entryKeys.truncateTo(0);
    for (int i = 0; i < count; i++) {
      if (lengths[i] == Long.BYTES) {
        hashes[i] = KeyGroups.hashLongKey(LittleEndian.getLong(bytes, offsets[i]));
      } else {
        EntryKey.appendRecordKey(bytes, offsets[i], lengths[i], entryKeys);
      }
      entryEnds[i + 1] = entryKeys.getLength();
    }
    return entryKeys.getLength() == 0;
  }

  /** A pass of its own, because a load directly after the unaligned stores would wait for them. */
  private void hashOtherKeys(int count) {
    for (int i = 0; i < count; i++) {
      int length = entryEnds[i + 1] - entryEnds[i];
      if (length > 0) hashes[i] = EntryKey.hashBytes(entryKeys.getArray(), entryEnds[i], length);
    }
  }

  void readKey(int index, EntryKey target) {
    int length = entryEnds[index + 1] - entryEnds[index];
    if (length == 0) {
      target.setLongKeyHash(hashes[index]);
    } else {
      target.setHashedBytes(entryKeys.getArray(), entryEnds[index], length, hashes[index]);
    }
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
