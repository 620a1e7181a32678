package dev.weir.api.state;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One immutable page of a {@link PageTree}: entries in ascending order of their keys. The value of
 * an inner page's entry is the identifier of a child, and its key is a lower bound of the child's
 * keys. The key of an inner page's first entry is ignored.
 *
 * <p>Stored as varints {@code height}, {@code lastPageId} (only if the height is not 0) and {@code
 * entryCount}, and a byte array of entries. An entry is the varints {@code keyLength} and {@code
 * valueLength}, the key and the value.
 */
final class TreePage {
  /** An entry that is not in a page yet. */
  static final class EncodedEntry {
    final byte[] key;
    private final byte[] value;

    EncodedEntry(byte[] key, byte[] value) {
      this.key = key;
      this.value = value;
    }

    static EncodedEntry forChild(byte[] key, long childId) {
      ByteArrayOutput value = new ByteArrayOutput(Long.BYTES);
      value.writeVarLong(childId);
      return new EncodedEntry(key, value.toByteArray());
    }

    private int getByteCount() {
      return addLengthBytes(key.length) + addLengthBytes(value.length);
    }

    private void writeEntry(ByteArrayOutput output) {
      output.writeVarLong(key.length);
      output.writeVarLong(value.length);
      output.writeBytes(key, 0, key.length);
      output.writeBytes(value, 0, value.length);
    }
  }

  static final TreePage EMPTY_LEAF = createEmptyPage(0);

  /** The distance to the leaves, which have 0. */
  final int height;

  /** In a root, the highest page identifier that its tree has used. */
  final long lastPageId;

  final int entryCount;
  private final byte[] bytes;

  /** The offset of each entry, once a search has needed them. */
  private int @Nullable [] entryOffsets;

  private TreePage(int height, long lastPageId, int entryCount, byte[] bytes) {
    this.height = height;
    this.lastPageId = lastPageId;
    this.entryCount = entryCount;
    this.bytes = bytes;
  }

  static TreePage createEmptyPage(int height) {
    return new TreePage(height, 0, 0, new byte[0]);
  }

  static TreePage readPage(BinaryInput input) {
    int height = (int) input.readVarLong();
    long lastPageId = height == 0 ? 0 : input.readVarLong();
    return new TreePage(height, lastPageId, (int) input.readVarLong(), input.readByteArray());
  }

  void writePage(BinaryOutput output) {
    output.writeVarLong(height);
    if (height > 0) output.writeVarLong(lastPageId);
    output.writeVarLong(entryCount);
    output.writeByteArray(bytes);
  }

  boolean isLeaf() {
    return height == 0;
  }

  int getByteCount() {
    return bytes.length;
  }

  int getEntryOffset(int index) {
    if (index == 0) return 0;
    if (index == entryCount) return bytes.length;
    if (entryOffsets == null) entryOffsets = findEntryOffsets();
    return entryOffsets[index];
  }

  private int[] findEntryOffsets() {
    int[] offsets = new int[entryCount];
    for (int index = 1, offset = 0; index < entryCount; index++) {
      int secondOffset = skipLength(offset);
      offset = skipLength(secondOffset) + readLength(offset) + readLength(secondOffset);
      offsets[index] = offset;
    }
    return offsets;
  }

  private int readLength(int offset) {
    int first = bytes[offset];
    return first >= 0 ? first : (int) createInput(offset).readVarLong();
  }

  private int skipLength(int offset) {
    int lastOffset = offset;
    while (bytes[lastOffset] < 0) lastOffset++;
    return lastOffset + 1;
  }

  private int getKeyOffset(int entryOffset) {
    return skipLength(skipLength(entryOffset));
  }

  private ByteArrayInput createInput(int offset) {
    ByteArrayInput input = new ByteArrayInput(bytes);
    input.setPosition(offset);
    return input;
  }

  BinaryInput openKey(int index) {
    return createInput(getKeyOffset(getEntryOffset(index)));
  }

  BinaryInput openValue(int index) {
    int offset = getEntryOffset(index);
    return createInput(getKeyOffset(offset) + readLength(offset));
  }

  byte[] copyKey(int index) {
    int offset = getEntryOffset(index);
    int keyOffset = getKeyOffset(offset);
    return Arrays.copyOfRange(bytes, keyOffset, keyOffset + readLength(offset));
  }

  long getChildId(int index) {
    return openValue(index).readVarLong();
  }

  /** Compares the key of the entry {@code index} with {@code key}. */
  int compareKey(int index, byte[] key) {
    int offset = getEntryOffset(index);
    int keyOffset = getKeyOffset(offset);
    return Arrays.compareUnsigned(
        bytes, keyOffset, keyOffset + readLength(offset), key, 0, key.length);
  }

  /**
   * Returns the index of a leaf's entry with {@code key}, or the complement of the index at which
   * it would be inserted.
   */
  int findEntry(byte[] key) {
    return searchKey(0, key);
  }

  /** Returns the index of a leaf's first entry whose key is at least {@code key}. */
  int findCeilingIndex(byte[] key) {
    int index = findEntry(key);
    return index >= 0 ? index : ~index;
  }

  /** Returns the index of an inner page's child whose range has {@code key}. */
  int findChildIndex(byte[] key) {
    int index = searchKey(1, key);
    return index >= 0 ? index : ~index - 1;
  }

  private int searchKey(int startIndex, byte[] key) {
    int lowIndex = startIndex;
    int highIndex = entryCount - 1;
    while (lowIndex <= highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      int comparison = compareKey(middleIndex, key);
      if (comparison == 0) return middleIndex;
      if (comparison < 0) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex - 1;
      }
    }
    return ~lowIndex;
  }

  /**
   * Returns a page with {@code entries} instead of those from {@code fromIndex} to {@code toIndex}.
   */
  TreePage replaceEntries(int fromIndex, int toIndex, List<EncodedEntry> entries) {
    int headBytes = getEntryOffset(fromIndex);
    int tailOffset = getEntryOffset(toIndex);
    int tailBytes = bytes.length - tailOffset;
    ByteArrayOutput output = new ByteArrayOutput(headBytes + countBytes(entries) + tailBytes);
    output.writeBytes(bytes, 0, headBytes);
    for (EncodedEntry entry : entries) entry.writeEntry(output);
    output.writeBytes(bytes, tailOffset, tailBytes);
    return new TreePage(
        height, lastPageId, entryCount - (toIndex - fromIndex) + entries.size(), output.getArray());
  }

  /** Returns a leaf that also has {@code entries}, whose keys ascend. They replace equal keys. */
  TreePage mergeEntries(List<EncodedEntry> entries) {
    ByteArrayOutput output = new ByteArrayOutput(bytes.length + countBytes(entries));
    int replacedCount = 0;
    int copiedIndex = 0;
    for (EncodedEntry entry : entries) {
      int result = searchKey(copiedIndex, entry.key);
      int index = result >= 0 ? result : ~result;
      int offset = getEntryOffset(copiedIndex);
      output.writeBytes(bytes, offset, getEntryOffset(index) - offset);
      entry.writeEntry(output);
      copiedIndex = result >= 0 ? index + 1 : index;
      if (result >= 0) replacedCount++;
    }
    int tailOffset = getEntryOffset(copiedIndex);
    output.writeBytes(bytes, tailOffset, bytes.length - tailOffset);
    byte[] merged = replacedCount == 0 ? output.getArray() : output.toByteArray();
    return new TreePage(height, lastPageId, entryCount + entries.size() - replacedCount, merged);
  }

  private static int countBytes(List<EncodedEntry> entries) {
    int byteCount = 0;
    for (EncodedEntry entry : entries) byteCount = Math.addExact(byteCount, entry.getByteCount());
    return byteCount;
  }

  TreePage selectEntries(int fromIndex, int toIndex) {
    byte[] selected = Arrays.copyOfRange(bytes, getEntryOffset(fromIndex), getEntryOffset(toIndex));
    return new TreePage(height, lastPageId, toIndex - fromIndex, selected);
  }

  /** Returns {@code length} plus the size of its varint. */
  private static int addLengthBytes(int length) {
    return length + Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length | 1), 7);
  }

  /** Like {@link #replaceEntries}, for an inner page. */
  TreePage replaceChildren(int fromIndex, int toIndex, byte[] key, long childId) {
    return replaceEntries(fromIndex, toIndex, List.of(EncodedEntry.forChild(key, childId)));
  }

  TreePage removeEntries(int fromIndex, int toIndex) {
    return joinBytes(
        entryCount - (toIndex - fromIndex),
        getEntryOffset(fromIndex),
        bytes,
        getEntryOffset(toIndex));
  }

  TreePage appendPage(TreePage next) {
    return joinBytes(entryCount + next.entryCount, bytes.length, next.bytes, 0);
  }

  private TreePage joinBytes(int newEntryCount, int headBytes, byte[] tail, int tailOffset) {
    byte[] joined = new byte[headBytes + tail.length - tailOffset];
    System.arraycopy(bytes, 0, joined, 0, headBytes);
    System.arraycopy(tail, tailOffset, joined, headBytes, tail.length - tailOffset);
    return new TreePage(height, lastPageId, newEntryCount, joined);
  }

  TreePage replaceLastPageId(long newLastPageId) {
    return new TreePage(height, newLastPageId, entryCount, bytes);
  }
}
