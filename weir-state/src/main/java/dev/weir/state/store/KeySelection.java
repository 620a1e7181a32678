package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyGroups;
import dev.weir.state.memory.NativeMemory;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;
import org.jspecify.annotations.Nullable;

/**
 * The selected key and its row. The row's value is a sequence of <em>slots</em>, one for each state
 * that the key uses: identifier (4 bytes), length (4 bytes), content.
 */
final class KeySelection {
  static final int SLOT_HEADER_BYTES = 8;

  private static final byte[] NO_BYTES = {};

  private final HotTree tree;
  private final RowTable table;
  private final EntryKey key = new EntryKey();
  private final EntryKey scratchKey = new EntryKey();
  private final byte[] longKeyBuffer = new byte[Long.BYTES];
  private final ByteArrayInput input = new ByteArrayInput(NO_BYTES);
  private byte[] slotBuffer = NO_BYTES;

  /** The selected key's row, or {@code NO_ROW} if it has none or must be looked up again. */
  private int row;

  private byte[] batchBytes = NO_BYTES;
  private int[] batchOffsets = {};
  private int[] batchLengths = {};
  private long[] batchHashes = {};

  KeySelection(HotTree tree) {
    this.tree = tree;
    table = tree.getTable();
  }

  EntryKey getKey() {
    return key;
  }

  /** Only warms the CPU cache: no row is remembered, so rows may move before they are selected. */
  void prefetchKeys(byte[] bytes, int[] offsets, int[] lengths, int count) {
    batchBytes = bytes;
    batchOffsets = offsets;
    batchLengths = lengths;
    if (batchHashes.length < count) batchHashes = new long[count];
    long[] hashes = batchHashes;
    for (int i = 0; i < count; i++) {
      if (lengths[i] == Long.BYTES) {
        hashes[i] = KeyGroups.hashLongKey(LittleEndian.getLong(bytes, offsets[i]));
      } else {
        scratchKey.setRecordKey(bytes, offsets[i], lengths[i]);
        hashes[i] = scratchKey.computeHash();
      }
    }
    table.prefetchRows(hashes, count);
  }

  void selectPrefetchedKey(int index) {
    if (batchLengths[index] == Long.BYTES) {
      long keyHash = batchHashes[index];
      key.setLongKeyHash(keyHash);
      row = tree.isResident() ? table.findLongKeyRow(keyHash) : NO_ROW;
    } else {
      selectKey(batchBytes, batchOffsets[index], batchLengths[index]);
    }
  }

  void selectKey(byte[] bytes, int offset, int length) {
    key.setRecordKey(bytes, offset, length);
    row = NO_ROW;
  }

  /** Must follow anything that moves rows or changes {@link #getKey}. */
  void forgetRow() {
    row = NO_ROW;
  }

  boolean selectMarkedKey() {
    row = table.takeMarkedRow();
    if (row == NO_ROW) return false;
    RowTable.readKey(table.getAddress(row), key);
    if (tree.isResident() && !tree.hasValue(row)) row = tree.deleteEntry(row);
    return true;
  }

  boolean markSelectedKey() {
    return table.setMarked(getOrInsertRow());
  }

  <K> K decodeKey(Codec<K> codec) {
    input.resetTo(key.decodeRecordKey(longKeyBuffer), 0);
    return codec.readValue(input);
  }

  /** Returns whether the key's row is in memory, and otherwise starts to load it. */
  boolean prefetchRow() {
    if (row != NO_ROW || tree.isResident()) return true;
    row = tree.loadRow(key, false);
    return row != NO_ROW;
  }

  private int getRow() {
    if (row == NO_ROW) row = tree.loadRow(key, true);
    return row;
  }

  private int getOrInsertRow() {
    if (getRow() == NO_ROW) row = table.insertRow(key, Rows.TOMBSTONE);
    return row;
  }

  /** Returns the address of a slot's header, or 0. */
  private long findSlot(int slotId) {
    if (getRow() == NO_ROW) return 0;
    long address = table.getAddress(row);
    long slot = Rows.getValueAddress(address);
    long end = slot + Rows.getValueLength(address);
    while (slot < end) {
      if (NativeMemory.getInt(slot) == slotId) return slot;
      slot += SLOT_HEADER_BYTES + getSlotLength(slot);
    }
    return 0;
  }

  private static int getSlotLength(long slot) {
    return NativeMemory.getInt(slot + Integer.BYTES);
  }

  /** Returns an input over a slot's content, valid until the next read, or null. */
  @Nullable ByteArrayInput readSlot(int slotId) {
    long slot = findSlot(slotId);
    if (slot == 0) return null;
    int length = getSlotLength(slot);
    if (slotBuffer.length < length) slotBuffer = new byte[length + length / 2];
    NativeMemory.readBytes(slot + SLOT_HEADER_BYTES, slotBuffer, 0, length);
    input.resetTo(slotBuffer, 0);
    return input;
  }

  /** Returns a copy of a slot's content, which is empty if the slot does not exist. */
  byte[] copySlot(int slotId) {
    long slot = findSlot(slotId);
    return slot == 0 ? NO_BYTES : copyBytes(slot + SLOT_HEADER_BYTES, getSlotLength(slot));
  }

  private static byte[] copyBytes(long address, int length) {
    byte[] bytes = new byte[length];
    NativeMemory.readBytes(address, bytes, 0, length);
    return bytes;
  }

  void writeSlot(int slotId, byte[] bytes, int length) {
    long slot = findSlot(slotId);
    if (slot == 0 || getSlotLength(slot) != length) {
      slot = resizeSlot(slot, SLOT_HEADER_BYTES + length);
      NativeMemory.putInt(slot, slotId);
      NativeMemory.putInt(slot + Integer.BYTES, length);
    }
    NativeMemory.writeBytes(slot + SLOT_HEADER_BYTES, bytes, 0, length);
    table.setDirty(row);
  }

  void removeSlot(int slotId) {
    long slot = findSlot(slotId);
    if (slot == 0) return;
    if (SLOT_HEADER_BYTES + getSlotLength(slot) == Rows.getValueLength(table.getAddress(row))) {
      row = tree.deleteEntry(row);
    } else {
      resizeSlot(slot, 0);
      table.setDirty(row);
    }
  }

  /** Gives {@code slot}, or a new last slot if it is 0, {@code newBytes}. Returns its address. */
  private long resizeSlot(long slot, int newBytes) {
    if (row == NO_ROW) {
      row = table.insertRow(key, newBytes);
      return Rows.getValueAddress(table.getAddress(row));
    }
    long value = Rows.getValueAddress(table.getAddress(row));
    int oldLength = Math.max(0, Rows.getValueLength(table.getAddress(row)));
    int offset = slot == 0 ? oldLength : (int) (slot - value);
    int oldBytes = slot == 0 ? 0 : SLOT_HEADER_BYTES + getSlotLength(slot);
    int tailBytes = oldLength - offset - oldBytes;
    if (tailBytes > 0 && newBytes < oldBytes) {
      NativeMemory.moveBytes(slot + oldBytes, slot + newBytes, tailBytes);
    }
    row = table.resizeValue(row, oldLength - oldBytes + newBytes);
    long newSlot = Rows.getValueAddress(table.getAddress(row)) + offset;
    if (tailBytes > 0 && newBytes > oldBytes) {
      NativeMemory.moveBytes(newSlot + oldBytes, newSlot + newBytes, tailBytes);
    }
    return newSlot;
  }

  /** Returns the row of one of the selected key's map buckets; see {@link HotTree#loadRow}. */
  int loadBucketRow(int stateId, int bucketIndex, boolean blocks) {
    if (table.hasGrown()) {
      // One record may visit a map that is larger than memory.
      tree.reclaimMemory();
      forgetRow();
    }
    scratchKey.setBucketKey(key, stateId, bucketIndex);
    return tree.loadRow(scratchKey, blocks);
  }

  byte[] copyBucket(int stateId, int bucketIndex) {
    int bucketRow = loadBucketRow(stateId, bucketIndex, true);
    if (!tree.hasValue(bucketRow)) return NO_BYTES;
    long address = table.getAddress(bucketRow);
    return copyBytes(Rows.getValueAddress(address), Rows.getValueLength(address));
  }

  /** Replaces a bucket, or deletes it if {@code length} is 0. */
  void writeBucket(int stateId, int bucketIndex, byte[] bytes, int length) {
    int bucketRow = loadBucketRow(stateId, bucketIndex, true);
    if (length > 0) {
      table.setDirty(table.writeRow(bucketRow, scratchKey, bytes, 0, length));
    } else if (tree.hasValue(bucketRow)) {
      tree.deleteEntry(bucketRow);
    }
  }
}
