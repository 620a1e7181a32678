package dev.weir.connectors.kafka.sink;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import java.util.Arrays;

/**
 * Writes an LZ4 block: sequences of literal bytes, each followed by a match that repeats earlier
 * bytes, and last a sequence of only literals.
 */
final class Lz4BlockWriter {
  /** The format requires that a block ends with at least this many literals. */
  static final int MIN_FINAL_LITERAL_COUNT = 5;

  private static final int MIN_MATCH_LENGTH = 4;

  /** A token has 4 bits for each length; at this value, the length continues in extra bytes. */
  private static final int MAX_TOKEN_LENGTH = 15;

  private static final int MAX_EXTRA_LENGTH = 255;

  /** Covers the token, the distance, one extra byte of each length, and a copy of two words. */
  private static final int SEQUENCE_OVERHEAD_BYTES = 32;

  private byte[] bytes = new byte[0];
  private int length;
  private int tokenOffset;

  /**
   * Begins a sequence. {@code source} must have {@link RecordFields#PADDING_BYTES} after the
   * literals.
   */
  void writeLiterals(byte[] source, int sourceOffset, int count) {
    ensureCapacity(count + (count >>> 7) + SEQUENCE_OVERHEAD_BYTES);
    tokenOffset = length;
    bytes[tokenOffset] = (byte) (Math.min(count, MAX_TOKEN_LENGTH) << 4);
    int offset = putExtraLength(count, tokenOffset + 1);
    if (count <= RecordFields.PADDING_BYTES) {
      LittleEndian.putLong(bytes, offset, LittleEndian.getLong(source, sourceOffset));
      LittleEndian.putLong(
          bytes, offset + Long.BYTES, LittleEndian.getLong(source, sourceOffset + Long.BYTES));
    } else {
      System.arraycopy(source, sourceOffset, bytes, offset, count);
    }
    length = offset + count;
  }

  /** Ends a sequence. {@code distance} is from 1 to 65,535, and {@code matchLength} at least 4. */
  void writeMatch(int distance, int matchLength) {
    ensureCapacity((matchLength >>> 7) + SEQUENCE_OVERHEAD_BYTES);
    int encodedLength = matchLength - MIN_MATCH_LENGTH;
    bytes[tokenOffset] |= (byte) Math.min(encodedLength, MAX_TOKEN_LENGTH);
    LittleEndian.putInt(bytes, length, distance);
    length = putExtraLength(encodedLength, length + Short.BYTES);
  }

  /** Appends the block to {@code chunk}, and starts a new one. */
  void finishBlock(int uncompressedSize, ByteArrayOutput chunk) {
    ChunkFormat.appendCompressedBlock(bytes, length, uncompressedSize, chunk);
    length = 0;
  }

  /** Writes the part of a length that its token cannot hold, and returns the offset after it. */
  private int putExtraLength(int encodedLength, int offset) {
    int remaining = encodedLength - MAX_TOKEN_LENGTH;
    for (; remaining >= MAX_EXTRA_LENGTH; remaining -= MAX_EXTRA_LENGTH) {
      bytes[offset++] = (byte) MAX_EXTRA_LENGTH;
    }
    bytes[offset] = (byte) remaining;
    return offset + 1 + (remaining >> 31); // A negative remainder takes no byte.
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + byteCount, bytes.length * 2));
    }
  }
}
