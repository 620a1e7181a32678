package dev.weir.state.table;

import dev.weir.api.codec.ByteArrayInput;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Reads the entries of one verified block at a time. A block is compressed, by {@link BitPacking}
 * or LZ4, if it is stored in fewer bytes than its uncompressed length. An entry is, with numbers as
 * varints:
 *
 * <pre>
 * length of the prefix shared with the previous key, length of the rest of the key,
 * (value length + 1) * 2 + (1 if a sequence number follows), [sequence number],
 * rest of the key, value
 * </pre>
 */
public final class BlockCursor {
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();
  private static final byte[] EMPTY = {};
  private static final int MAX_SPARE_BYTES = 32 << 10;

  private final EntryKey key = new EntryKey();
  private final ByteArrayInput input = new ByteArrayInput(EMPTY);
  private byte[] decompressed = EMPTY;
  private byte[] bytes = EMPTY;
  private int end;
  private int sequence;
  private int valueOffset;
  private int valueLength;

  /**
   * Starts before the first entry of {@code block}, which is at {@code offset} of {@code stored}.
   */
  void openBlock(TableIndex index, int block, byte[] stored, int offset) {
    int storedLength = index.getBlockEnd(block) - index.getBlockStart(block);
    int length = index.getUncompressedLength(block);
    int start = offset;
    bytes = stored;
    if (storedLength < length) {
      if (decompressed.length < length) decompressed = new byte[length + length / 4];
      if (BitPacking.isPacked(stored, offset)) {
        BitPacking.unpackBlock(stored, offset, decompressed, length);
      } else {
        DECOMPRESSOR.decompress(stored, offset, storedLength, decompressed, 0, length);
      }
      bytes = decompressed;
      start = 0;
    }
    input.resetTo(bytes, start);
    end = start + length;
  }

  boolean advanceEntry() {
    if (input.getPosition() == end) return false;
    int sharedLength = (int) input.readVarLong();
    int restLength = (int) input.readVarLong();
    readValueHeader();
    input.readBytes(key.resizeTo(sharedLength + restLength), sharedLength, restLength);
    skipValue(input.getPosition());
    return true;
  }

  private void readValueHeader() {
    long valueHeader = input.readVarLong();
    if ((valueHeader & 1) != 0) sequence = (int) input.readVarLong();
    valueLength = (int) (valueHeader >>> 1) - 1;
  }

  private void skipValue(int offset) {
    valueOffset = offset;
    input.setPosition(Math.min(end, valueOffset + Math.max(0, valueLength)));
  }

  void advanceToLastEntry() {
    while (input.getPosition() < end) advanceEntry();
  }

  /** Before the first entry, replaces the block by a copy that ends before its last value. */
  void dropLastValue() {
    int start = input.getPosition();
    advanceToLastEntry();
    bytes = Arrays.copyOfRange(bytes, start, valueOffset);
    decompressed = EMPTY;
    input.resetTo(bytes, 0);
    end = bytes.length;
  }

  /** Returns whether {@link #dropLastValue} has dropped the value of the current entry. */
  public boolean lacksValue() {
    return valueOffset + valueLength > end;
  }

  /** Drops the block, and keeps only a small buffer for the next one. */
  void closeBlock() {
    if (decompressed.length > MAX_SPARE_BYTES) decompressed = EMPTY;
    bytes = EMPTY;
    input.resetTo(EMPTY, 0);
    end = 0;
  }

  int getDecompressionBufferBytes() {
    return decompressed.length;
  }

  /**
   * From the start of a block, finds the value and the sequence number of {@code target}, or
   * returns false. The block must be opened again before its keys are read.
   *
   * <p>It assembles no key. An entry that shares more with the previous key than {@code target}
   * does is below {@code target} too, and any other differs from it only in its stored rest.
   */
  boolean findEntry(EntryKey target) {
    byte[] targetBytes = target.getBytes();
    int targetLength = target.getLength();
    int matchedLength = 0;
    while (input.getPosition() < end) {
      int sharedLength = (int) input.readVarLong();
      int restLength = (int) input.readVarLong();
      readValueHeader();
      int restOffset = input.getPosition();
      skipValue(restOffset + restLength);
      if (sharedLength > matchedLength) continue;
      int keyLength = sharedLength + restLength;
      int commonLength = Math.min(keyLength, targetLength);
      int keyOffset = restOffset - sharedLength;
      matchedLength = sharedLength;
      while (matchedLength < commonLength
          && bytes[keyOffset + matchedLength] == targetBytes[matchedLength]) matchedLength++;
      int order =
          matchedLength == commonLength
              ? keyLength - targetLength
              : Byte.compareUnsigned(bytes[keyOffset + matchedLength], targetBytes[matchedLength]);
      if (order >= 0) return order == 0;
    }
    return false;
  }

  public EntryKey getKey() {
    return key;
  }

  public int getSequence() {
    return sequence;
  }

  /** Returns the array that contains the value. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  /** Returns the value's length, or -1 for a tombstone. */
  public int getValueLength() {
    return valueLength;
  }
}
