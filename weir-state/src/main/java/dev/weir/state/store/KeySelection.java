package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.EncodedValue;
import dev.weir.state.memory.NativeInput;
import dev.weir.state.memory.NativeMemory;
import dev.weir.state.memory.NativeValue;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;
import java.util.function.BooleanSupplier;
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
  private final KeyBatch batch;
  private final BooleanSupplier spillAction;
  private final EntryKey key = new EntryKey();
  private final EntryKey scratchKey = new EntryKey();
  private final byte[] longKeyBuffer = new byte[Long.BYTES];
  private final ByteArrayInput input = new ByteArrayInput(NO_BYTES);
  private final NativeInput slotInput = new NativeInput();

  /** The only view that may be valid. */
  private NativeValue slotValue = new NativeValue();

  private int slotValueId;

  /** The selected key's row, or {@code NO_ROW} if it has none or must be looked up again. */
  private int row;

  /** The address of {@link #row}, or 0. */
  private long rowAddress;

  private boolean isReadOnly;

  /** The slot that {@link #findSlot} found last, or 0, which no slot has. */
  private int foundSlotId;

  private long foundSlot;
  private int foundLength;

  /**
   * The selected key's index in the batch while {@link #key} and {@link #row} are not set, or -1.
   */
  private int batchIndex = -1;

  /** Creates a selection whose {@code spillAction} spills if needed, and returns whether it did. */
  KeySelection(HotTree tree, BooleanSupplier spillAction) {
    this.spillAction = spillAction;
    this.tree = tree;
    table = tree.getTable();
    batch = new KeyBatch(tree);
  }

  EntryKey getKey() {
    if (batchIndex >= 0) {
      key.setLongKeyHash(batch.getHash(batchIndex));
      row = batch.getRow(batchIndex);
      batchIndex = -1;
    }
    return key;
  }

  void prefetchKeys(byte[] bytes, int[] offsets, int[] lengths, int count) {
    getKey();
    batch.prefetchKeys(bytes, offsets, lengths, count);
  }

  /** Selects a key by its prefetched row, and returns false if it needs {@link #selectBatchKey}. */
  boolean trySelectPrefetchedRow(int index) {
    long address = batch.findAddress(index);
    if (address == 0) return false;
    batchIndex = index;
    setRowAddress(address);
    return true;
  }

  void selectBatchKey(int index) {
    batch.readKey(index, getKey());
    forgetRow();
  }

  void selectKey(byte[] bytes, int offset, int length) {
    getKey().setRecordKey(bytes, offset, length);
    forgetRow();
  }

  /** Must follow anything that moves rows or changes {@link #getKey}. */
  void forgetRow() {
    setRow(NO_ROW);
  }

  /** Must follow anything that may free a page. */
  void forgetAddresses() {
    batch.forgetAddresses();
    forgetRow();
  }

  private void setRow(int newRow) {
    getKey();
    row = newRow;
    setRowAddress(newRow == NO_ROW ? 0 : table.getAddress(newRow));
  }

  private void setRowAddress(long address) {
    rowAddress = address;
    foundSlotId = 0;
    slotValue.invalidateRange();
  }

  /** Must follow each change that one step can repeat without a bound. It may move all rows. */
  void limitChanges() {
    boolean hasView = slotValue.getLength() > 0;
    if (spillAction.getAsBoolean() && hasView) editSlot(slotValueId, slotValue);
  }

  boolean selectMarkedKey(boolean isDue) {
    int markedRow = tree.takeMarkedRow(isDue);
    if (markedRow == NO_ROW) {
      forgetRow();
      return false;
    }
    RowTable.readKey(table.getAddress(markedRow), getKey());
    selectUnmarkedRow(table.copyIfFrozen(markedRow));
    return true;
  }

  boolean takeDueMark() {
    int dueRow = table.findRow(getKey());
    if (dueRow == NO_ROW || !table.takeDueMark(dueRow))
      return tree.getEvictedMarks().takeDueMark(key);
    selectUnmarkedRow(dueRow);
    return true;
  }

  /** Removes the row if only its mark kept it. */
  private void selectUnmarkedRow(int newRow) {
    boolean isUnused = newRow != NO_ROW && tree.isResident() && !tree.hasValue(newRow);
    setRow(isUnused ? tree.deleteEntry(newRow) : newRow);
  }

  boolean markSelectedKey() {
    return (rowAddress == 0 || !Rows.hasAnyFlag(rowAddress, Rows.MARKED)) && markRow();
  }

  private boolean markRow() {
    if (!tree.isResident() && tree.getEvictedMarks().hasMark(getKey())) return false;
    if (getRow() == NO_ROW) setRow(table.insertRow(key, Rows.TOMBSTONE));
    return table.setMarked(row);
  }

  void setReadOnly(boolean readOnly) {
    isReadOnly = readOnly;
  }

  void checkWritable() {
    if (isReadOnly)
      throw new IllegalStateException(
          "A read-only checkpoint callback must not change state or timers, and neither must prefetchState");
  }

  <K> K decodeKey(Codec<K> codec) {
    input.resetTo(getKey().decodeRecordKey(longKeyBuffer), 0);
    return codec.readValue(input);
  }

  /** Returns whether the key's row is in memory, and otherwise requests its load. */
  boolean prefetchRow() {
    if (rowAddress != 0 || tree.isResident()) return true;
    setRow(tree.loadRow(key, false));
    return row != NO_ROW;
  }

  private int getRow() {
    getKey();
    if (row == NO_ROW) setRow(tree.loadRow(key, true));
    return row;
  }

  /** Returns the address of a slot's header and sets {@link #foundLength}, or returns 0. */
  private long findSlot(int slotId) {
    return slotId == foundSlotId ? foundSlot : searchSlot(slotId);
  }

  private long searchSlot(int slotId) {
    if (rowAddress == 0 && getRow() == NO_ROW) return 0;
    long slot = Rows.getValueAddress(rowAddress);
    long end = slot + Rows.getValueLength(rowAddress);
    while (slot < end) {
      long header = NativeMemory.getLong(slot);
      int length = (int) (header >>> Integer.SIZE);
      if ((int) header == slotId) {
        foundSlotId = slotId;
        foundSlot = slot;
        foundLength = length;
        return slot;
      }
      slot += SLOT_HEADER_BYTES + length;
    }
    return 0;
  }

  boolean hasValue() {
    return tree.hasValue(getRow());
  }

  /** Makes the next snapshot store the key's row, if it has one. */
  void markRowChanged() {
    if (hasValue()) table.setDirty(row);
  }

  boolean hasSlot(int slotId) {
    return findSlot(slotId) != 0;
  }

  /** Returns the address of a slot's content if that has {@code length} bytes, and otherwise 0. */
  long findContent(int slotId, int length) {
    long slot = findSlot(slotId);
    return slot != 0 && foundLength == length ? slot + SLOT_HEADER_BYTES : 0;
  }

  /**
   * Marks the row as changed, and returns the address of a slot's content. Unless that has the
   * length of {@code template}, it is first replaced by {@code template}.
   */
  long editContent(int slotId, byte[] template) {
    boolean isReady =
        slotId == foundSlotId
            && foundLength == template.length
            && !isReadOnly
            && Rows.hasAnyFlag(rowAddress, Rows.DIRTY);
    if (!isReady) prepareContent(slotId, template);
    return foundSlot + SLOT_HEADER_BYTES;
  }

  private void prepareContent(int slotId, byte[] template) {
    checkWritable();
    if (findContent(slotId, template.length) == 0) {
      writeSlot(slotId, template, template.length);
      findSlot(slotId);
    } else if (!Rows.hasAnyFlag(rowAddress, Rows.DIRTY)) {
      table.setDirty(getRow());
    }
  }

  /** Returns an input over a slot's content, valid until the next call, or null. */
  @Nullable BinaryInput readSlot(int slotId) {
    long slot = findSlot(slotId);
    if (slot == 0) return null;
    slotInput.resetTo(slot + SLOT_HEADER_BYTES, foundLength);
    return slotInput;
  }

  /**
   * Returns {@code view}, set to a slot's content, or null. It is valid until the row changes or
   * another view is set.
   */
  @SuppressWarnings("ReferenceEquality")
  @Nullable EncodedValue editSlot(int slotId, NativeValue view) {
    checkWritable();
    long slot = findSlot(slotId);
    if (slot == 0) return null;
    if (!Rows.hasAnyFlag(rowAddress, Rows.DIRTY)) table.setDirty(getRow());
    if (view != slotValue) {
      slotValue.invalidateRange();
      slotValue = view;
    }
    slotValueId = slotId;
    view.resetTo(slot + SLOT_HEADER_BYTES, foundLength);
    return view;
  }

  /** Returns a copy of a slot's content, which is empty if the slot does not exist. */
  byte[] copySlot(int slotId) {
    long slot = findSlot(slotId);
    return slot == 0 ? NO_BYTES : copyBytes(slot + SLOT_HEADER_BYTES, foundLength);
  }

  private static byte[] copyBytes(long address, int length) {
    byte[] bytes = new byte[length];
    NativeMemory.readBytes(address, bytes, 0, length);
    return bytes;
  }

  void writeSlot(int slotId, byte[] bytes, int length) {
    checkWritable();
    long slot = findSlot(slotId);
    if (slot == 0 || foundLength != length) {
      slot = resizeSlot(slot, SLOT_HEADER_BYTES + length);
      NativeMemory.putInt(slot, slotId);
      NativeMemory.putInt(slot + Integer.BYTES, length);
    }
    NativeMemory.writeBytes(slot + SLOT_HEADER_BYTES, bytes, 0, length);
    if (!Rows.hasAnyFlag(rowAddress, Rows.DIRTY)) table.setDirty(getRow());
  }

  void removeSlot(int slotId) {
    checkWritable();
    long slot = findSlot(slotId);
    if (slot == 0) return;
    if (SLOT_HEADER_BYTES + foundLength == Rows.getValueLength(rowAddress)) {
      setRow(tree.deleteEntry(getRow()));
    } else {
      resizeSlot(slot, 0);
      table.setDirty(getRow());
    }
  }

  /**
   * Gives the found {@code slot}, or a new last slot if it is 0, {@code newBytes}. Returns its
   * address.
   */
  private long resizeSlot(long slot, int newBytes) {
    if (rowAddress == 0) {
      setRow(table.insertRow(key, newBytes));
      return Rows.getValueAddress(rowAddress);
    }
    long value = Rows.getValueAddress(rowAddress);
    int oldLength = Math.max(0, Rows.getValueLength(rowAddress));
    int offset = slot == 0 ? oldLength : (int) (slot - value);
    int oldBytes = slot == 0 ? 0 : SLOT_HEADER_BYTES + foundLength;
    int tailBytes = oldLength - offset - oldBytes;
    if (tailBytes > 0 && newBytes < oldBytes) {
      NativeMemory.moveBytes(slot + oldBytes, slot + newBytes, tailBytes);
    }
    setRow(table.resizeValue(getRow(), oldLength - oldBytes + newBytes));
    long newSlot = Rows.getValueAddress(rowAddress) + offset;
    if (tailBytes > 0 && newBytes > oldBytes) {
      NativeMemory.moveBytes(newSlot + oldBytes, newSlot + newBytes, tailBytes);
    }
    return newSlot;
  }

  /** Returns the row of one of the selected key's map buckets; see {@link HotTree#loadRow}. */
  int loadBucketRow(int stateId, int bucketIndex, boolean blocks) {
    return tree.loadRow(selectBucket(stateId, bucketIndex), blocks);
  }

  /** Returns the key of one of the selected key's map buckets, valid until the next call. */
  EntryKey selectBucket(int stateId, int bucketIndex) {
    if (table.hasGrown()) {
      // One record may visit a map that is larger than memory.
      tree.reclaimMemory();
      forgetAddresses();
    }
    scratchKey.setBucketKey(getKey(), stateId, bucketIndex);
    return scratchKey;
  }

  byte[] copyBucket(int stateId, int bucketIndex) {
    int bucketRow = loadBucketRow(stateId, bucketIndex, true);
    if (!tree.hasValue(bucketRow)) return NO_BYTES;
    long address = table.getAddress(bucketRow);
    return copyBytes(Rows.getValueAddress(address), Rows.getValueLength(address));
  }

  /** Replaces a bucket, or deletes it if {@code length} is 0. */
  void writeBucket(int stateId, int bucketIndex, byte[] bytes, int length) {
    checkWritable();
    if (length > 0) {
      int bucketRow = loadBucketRow(stateId, bucketIndex, true);
      table.setDirty(table.writeRow(bucketRow, scratchKey, bytes, 0, length));
    } else {
      tree.deleteKey(selectBucket(stateId, bucketIndex));
    }
  }
}
