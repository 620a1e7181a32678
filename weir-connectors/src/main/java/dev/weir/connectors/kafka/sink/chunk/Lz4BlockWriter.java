package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.LittleEndian;
import java.util.Arrays;

/**
 * Writes one LZ4 block from literals and matches that the caller knows, without a search. A match
 * has at least {@link #MIN_MATCH_BYTES}, and the block ends with {@link #LAST_LITERAL_BYTES}.
 */
final class Lz4BlockWriter {
  static final int MIN_MATCH_BYTES = 4;
  static final int LAST_LITERAL_BYTES = 5;

  private static final int MAX_TOKEN_LENGTH = 15;
  private static final int MAX_EXTENSION = 255;

  /** Exceeds the tokens, lengths and distance of a sequence, in a block of up to 64 KiB. */
  private static final int MARGIN_BYTES = 1 << 10;

  private byte[] bytes = new byte[2 * MARGIN_BYTES];
  private int length;
  private int tokenOffset;

  /** The length of the open match, or 0 before the first. */
  private int matchLength;

  byte[] getArray() {
    return bytes;
  }

  /**
   * Ends the open match, appends literals, and opens a match that starts {@code distance} bytes
   * back. {@code literals} must have a spare word after them.
   */
  void writeSequence(byte[] literals, int offset, int count, int distance, int newMatchLength) {
    int position = writeLiterals(literals, offset, count);
    LittleEndian.putInt(bytes, position, distance);
    length = position + Short.BYTES;
    matchLength = newMatchLength;
  }

  /** Lengthens the open match, or shortens it if {@code count} is negative. */
  void extendMatch(int count) {
    matchLength += count;
  }

  /** Ends the block with literals, and returns its size. The next sequence begins a new block. */
  int finishBlock(byte[] literals, int offset, int count) {
    int blockBytes = writeLiterals(literals, offset, count);
    length = 0;
    matchLength = 0;
    return blockBytes;
  }

  private int writeLiterals(byte[] literals, int offset, int count) {
    int position = length;
    if (position + count + MARGIN_BYTES > bytes.length)
      bytes = Arrays.copyOf(bytes, 2 * (position + count + MARGIN_BYTES));
    byte[] output = bytes;
    if (matchLength > 0) {
      int excess = matchLength - MIN_MATCH_BYTES;
      output[tokenOffset] |= (byte) Math.min(excess, MAX_TOKEN_LENGTH);
      position = writeExtension(excess, output, position);
    }
    tokenOffset = position;
    output[position] = (byte) (Math.min(count, MAX_TOKEN_LENGTH) << 4);
    position = writeExtension(count, output, position + 1);
    LittleEndian.putLong(output, position, LittleEndian.getLong(literals, offset));
    if (count > Long.BYTES) System.arraycopy(literals, offset, output, position, count);
    return position + count;
  }

  /** Writes the part of a length that its token cannot hold, without an unpredictable branch. */
  private static int writeExtension(int length, byte[] output, int offset) {
    int excess = length - MAX_TOKEN_LENGTH;
    int position = offset;
    for (; excess >= MAX_EXTENSION; excess -= MAX_EXTENSION)
      output[position++] = (byte) MAX_EXTENSION;
    output[position] = (byte) excess;
    return position + (~excess >>> 31);
  }
}
