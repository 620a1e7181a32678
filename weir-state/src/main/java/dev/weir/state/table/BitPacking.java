package dev.weir.state.table;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;

/**
 * Compresses a block that ends with entries of one length, by storing only the bits in which they
 * differ. For rows of numbers this is both smaller and faster than LZ4 (journal/live-cost.md). The
 * stored form is:
 *
 * <pre>
 * 0, with which no LZ4 block starts
 * entry length, entry count                              (2 bytes each)
 * the bytes before the entries                           (sparse words)
 * for each word of an entry:
 *   its constant bits, the mask of its varying bits      (sparse words)
 *   the varying bits of each entry                       (padded to a whole word)
 * </pre>
 *
 * A sparse word is a byte that has a bit for each non-zero byte, followed by those bytes. The last
 * word of a range ends with the range, so it may overlap the word before it.
 */
public final class BitPacking {
  /** With fewer entries, the description of the words outweighs the gain. */
  private static final int MIN_ENTRY_COUNT = 16;

  /** So many bits fit into a word behind those of an incomplete byte. */
  private static final int MAX_NARROW_WIDTH = Long.SIZE - Byte.SIZE;

  private static final byte TAG = 0;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int MAX_HEADER_VALUE = 0xFFFF;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private BitPacking() {}

  static boolean isPacked(byte[] stored, int offset) {
    return stored[offset] == TAG;
  }

  /**
   * Appends {@code block} to {@code output} if it shrinks to at most half, and returns whether it
   * did. Each of its last {@code entryCount} entries, and what precedes them, has at least 8 bytes.
   */
  public static boolean tryPackBlock(
      ByteArrayOutput block, int entryLength, int entryCount, ByteArrayOutput output) {
    if (entryCount < MIN_ENTRY_COUNT || Math.max(entryLength, entryCount) > MAX_HEADER_VALUE)
      return false;
    byte[] bytes = block.getArray();
    int length = block.getLength();
    int startOffset = output.getLength();
    int entriesOffset = length - entryLength * entryCount;
    output.writeByte(TAG);
    output.writeInt(entryLength | entryCount << Short.SIZE);
    for (int offset = 0; offset < entriesOffset; offset += Long.BYTES) {
      writeSparseWord(
          LittleEndian.getLong(bytes, Math.min(offset, entriesOffset - Long.BYTES)), output);
    }
    for (int offset = 0; offset < entryLength; offset += Long.BYTES) {
      int wordOffset = Math.min(offset, entryLength - Long.BYTES);
      long mask = findVaryingBits(bytes, entriesOffset + wordOffset, entryLength, length);
      mask &= maskNewBytes(offset - wordOffset);
      long firstWord = LittleEndian.getLong(bytes, entriesOffset + wordOffset);
      writeSparseWord(firstWord & ~mask & maskNewBytes(offset - wordOffset), output);
      writeSparseWord(mask, output);
      if (mask != 0)
        packBits(bytes, entriesOffset + wordOffset, entryLength, entryCount, mask, output);
      if (output.getLength() - startOffset > length / 2) {
        output.truncateTo(startOffset);
        return false;
      }
    }
    return true;
  }

  /** Returns the bits of a word that the word before it, which overlaps it, does not hold. */
  private static long maskNewBytes(int overlapBytes) {
    return -1L << (overlapBytes * Byte.SIZE);
  }

  private static long findVaryingBits(byte[] bytes, int startOffset, int stride, int endOffset) {
    long firstWord = LittleEndian.getLong(bytes, startOffset);
    long mask = 0;
    for (int offset = startOffset; offset < endOffset; offset += stride)
      mask |= LittleEndian.getLong(bytes, offset) ^ firstWord;
    return mask;
  }

  private static void packBits(
      byte[] bytes, int startOffset, int stride, int count, long mask, ByteArrayOutput output) {
    int width = Long.bitCount(mask);
    int endOffset = startOffset + count * stride;
    int packedOffset = output.reserveBytes(countPackedBytes(width, count) + Long.BYTES);
    byte[] packed = output.getArray();
    output.truncateTo(output.getLength() - Long.BYTES);
    if (width > MAX_NARROW_WIDTH) {
      packWideBits(bytes, startOffset, stride, endOffset, mask, packed, packedOffset);
      return;
    }
    LittleEndian.putLong(packed, output.getLength() - Long.BYTES, 0); // The padding.
    long word = 0;
    for (int offset = startOffset, bitCount = 0; offset < endOffset; offset += stride) {
      word |= Long.compress(LittleEndian.getLong(bytes, offset), mask) << bitCount;
      LittleEndian.putLong(packed, packedOffset, word);
      bitCount += width;
      packedOffset += bitCount >>> 3;
      word >>>= bitCount & -Byte.SIZE;
      bitCount &= Byte.SIZE - 1;
    }
  }

  private static void packWideBits(
      byte[] bytes,
      int startOffset,
      int stride,
      int endOffset,
      long mask,
      byte[] packed,
      int firstOffset) {
    int width = Long.bitCount(mask);
    int packedOffset = firstOffset;
    long word = 0;
    int bitCount = 0;
    for (int offset = startOffset; offset < endOffset; offset += stride) {
      long bits = Long.compress(LittleEndian.getLong(bytes, offset), mask);
      word |= bits << bitCount;
      LittleEndian.putLong(packed, packedOffset, word);
      // All ones if the word is full. A branch on that would be unpredictable.
      long isFull = -((bitCount + width) >>> 6);
      word = (word & ~isFull) | (bits >>> 1 >>> (Long.SIZE - 1 - bitCount) & isFull);
      packedOffset += Long.BYTES & (int) isFull;
      bitCount = (bitCount + width) & (Long.SIZE - 1);
    }
    LittleEndian.putLong(packed, packedOffset, word);
  }

  private static int countPackedBytes(int width, int count) {
    return Math.ceilDiv(width * count, Long.SIZE) * Long.BYTES;
  }

  private static void writeSparseWord(long word, ByteArrayOutput output) {
    int offset = output.reserveBytes(1 + Long.BYTES);
    long flags = (((word & ~HIGH_BITS) + ~HIGH_BITS) | word) & HIGH_BITS;
    output.getArray()[offset] = (byte) Long.compress(flags, HIGH_BITS);
    LittleEndian.putLong(output.getArray(), offset + 1, Long.compress(word, (flags >>> 7) * 0xFF));
    output.truncateTo(offset + 1 + Long.bitCount(flags));
  }

  /**
   * Writes the {@code length} bytes of the block at {@code offset} of {@code stored}, and returns
   * the offset of its entries.
   */
  public static int unpackBlock(byte[] stored, int offset, byte[] block, int length) {
    int header = LittleEndian.getInt(stored, offset + 1);
    int entryLength = header & MAX_HEADER_VALUE;
    int entryCount = header >>> Short.SIZE;
    int entriesOffset = length - entryLength * entryCount;
    int position = offset + HEADER_BYTES;
    for (int start = 0; start < entriesOffset; start += Long.BYTES) {
      LittleEndian.putLong(
          block, Math.min(start, entriesOffset - Long.BYTES), readSparseWord(stored, position));
      position = skipSparseWord(stored, position);
    }
    for (int start = 0; start < entryLength; start += Long.BYTES) {
      int wordOffset = Math.min(start, entryLength - Long.BYTES);
      long keptBits = ~maskNewBytes(start - wordOffset);
      long constantBits = readSparseWord(stored, position);
      position = skipSparseWord(stored, position);
      long mask = readSparseWord(stored, position);
      position = skipSparseWord(stored, position);
      int width = Long.bitCount(mask);
      int target = entriesOffset + wordOffset;
      for (int index = 0; index < entryCount; index++, target += entryLength) {
        long word = constantBits;
        if (mask != 0) word |= Long.expand(readBits(stored, position, index * width, width), mask);
        if (keptBits != 0) word |= LittleEndian.getLong(block, target) & keptBits;
        LittleEndian.putLong(block, target, word);
      }
      position += countPackedBytes(width, entryCount);
    }
    return entriesOffset;
  }

  /** Returns a word whose low {@code width} bits are those at {@code bitIndex} of a bit stream. */
  private static long readBits(byte[] bytes, int streamOffset, int bitIndex, int width) {
    long low = LittleEndian.getLong(bytes, streamOffset + (bitIndex >>> 6) * Long.BYTES);
    long high =
        LittleEndian.getLong(bytes, streamOffset + ((bitIndex + width - 1) >>> 6) * Long.BYTES);
    return low >>> bitIndex | high << 1 << ~bitIndex;
  }

  private static long readSparseWord(byte[] bytes, int offset) {
    long word = 0;
    int position = offset;
    for (int flags = bytes[offset] & 0xFF; flags != 0; flags &= flags - 1)
      word |= (bytes[++position] & 0xFFL) << (Integer.numberOfTrailingZeros(flags) * Byte.SIZE);
    return word;
  }

  private static int skipSparseWord(byte[] bytes, int offset) {
    return offset + 1 + Integer.bitCount(bytes[offset] & 0xFF);
  }
}
