package dev.weir.api.state;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import java.util.Arrays;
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

  /** Returns a page with one entry instead of those from {@code fromIndex} to {@code toIndex}. */
  TreePage replaceEntries(int fromIndex, int toIndex, byte[] key, ByteArrayOutput value) {
    int headBytes = getEntryOffset(fromIndex);
    int tailOffset = getEntryOffset(toIndex);
    int tailBytes = bytes.length - tailOffset;
    int entryBytes = addLengthBytes(key.length) + addLengthBytes(value.getLength());
    ByteArrayOutput output = new ByteArrayOutput(headBytes + entryBytes + tailBytes);
    output.writeBytes(bytes, 0, headBytes);
    output.writeVarLong(key.length);
    output.writeVarLong(value.getLength());
    output.writeBytes(key, 0, key.length);
    output.writeBytes(value.getArray(), 0, value.getLength());
    output.writeBytes(bytes, tailOffset, tailBytes);
    return new TreePage(
        height, lastPageId, entryCount - (toIndex - fromIndex) + 1, output.getArray());
  }

  /** Returns {@code length} plus the size of its varint. */
  private static int addLengthBytes(int length) {
    return length + Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length | 1), 7);
  }

  /** Like {@link #replaceEntries}, for an inner page. */
  TreePage replaceChildren(int fromIndex, int toIndex, byte[] key, long childId) {
    ByteArrayOutput value = new ByteArrayOutput(Long.BYTES);
    value.writeVarLong(childId);
    return replaceEntries(fromIndex, toIndex, key, value);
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
