package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import java.util.Arrays;

/**
 * Writes one LZ4 block from literals and matches that the caller knows, without a search. A match
 * has at least {@link #MIN_MATCH_BYTES}, and the block ends with {@link #LAST_LITERAL_BYTES}. It
 * collects the block's sequences first, so that one short loop writes them all.
 */
final class Lz4BlockWriter {
  static final int MIN_MATCH_BYTES = 4;
  static final int LAST_LITERAL_BYTES = 5;

  private static final int MAX_TOKEN_LENGTH = 15;
  private static final int MAX_EXTENSION = 255;

  /** The fields of a sequence, from the lowest: match length, literal count, distance, offset. */
  private static final int LENGTH_BITS = 14;

  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
  private static final int DISTANCE_SHIFT = 2 * LENGTH_BITS;
  private static final int OFFSET_SHIFT = DISTANCE_SHIFT + Short.SIZE;

  /** A sequence's token, distance, and the last bytes of its two lengths. */
  private static final int SEQUENCE_BYTES = 5;

  /** Exceeds the other length bytes of a block of up to 64 KiB, and the excess of a word copy. */
  private static final int MARGIN_BYTES = 1 << 10;

  private static final int WORD_COPY_BYTES = 2 * Long.BYTES;

  private long[] sequences = new long[256];
  private int sequenceCount;
  private byte[] bytes = {};

  byte[] getArray() {
    return bytes;
  }

  /**
   * Adds {@code count} literals at {@code offset}, and a match that starts {@code distance} bytes
   * back. Both lengths stay below 16 KiB, and the offset below 1 MiB.
   */
  void addSequence(int offset, int count, int distance, int matchLength) {
    if (sequenceCount == sequences.length) sequences = Arrays.copyOf(sequences, 2 * sequenceCount);
    sequences[sequenceCount++] =
        ((long) offset << OFFSET_SHIFT)
            | ((long) distance << DISTANCE_SHIFT)
            | ((long) count << LENGTH_BITS)
            | matchLength;
  }

  /** Lengthens the last match, or shortens it if {@code count} is negative. */
  void extendMatch(int count) {
    sequences[sequenceCount - 1] += count;
  }

  /**
   * Writes the block, which ends with the {@code literals} from {@code lastOffset} on, and returns
   * its size. The sequences together have no more literals than that buffer. The next sequence
   * begins a new block.
   */
  int finishBlock(ByteArrayOutput literals, int lastOffset) {
    int lastCount = literals.getLength() - lastOffset;
    int maxBytes = literals.getLength() + SEQUENCE_BYTES * sequenceCount + MARGIN_BYTES;
    if (bytes.length < maxBytes) bytes = new byte[maxBytes + maxBytes / 4];
    literals.reserveBytes(WORD_COPY_BYTES);
    int position = writeSequences(literals.getArray(), bytes);
    sequenceCount = 0;
    bytes[position] = (byte) (Math.min(lastCount, MAX_TOKEN_LENGTH) << 4);
    position = writeExtension(lastCount, bytes, position + 1);
    System.arraycopy(literals.getArray(), lastOffset, bytes, position, lastCount);
    return position + lastCount;
  }

  private int writeSequences(byte[] literals, byte[] output) {
    int position = 0;
    for (int index = 0; index < sequenceCount; index++) {
      long sequence = sequences[index];
      int excess = ((int) sequence & LENGTH_MASK) - MIN_MATCH_BYTES;
      int count = (int) (sequence >>> LENGTH_BITS) & LENGTH_MASK;
      int offset = (int) (sequence >>> OFFSET_SHIFT);
      int matchToken = Math.min(excess, MAX_TOKEN_LENGTH);
      if (count < MAX_TOKEN_LENGTH) {
        output[position++] = (byte) ((count << 4) | matchToken);
      } else {
        output[position] = (byte) ((MAX_TOKEN_LENGTH << 4) | matchToken);
        position = writeExtension(count, output, position + 1);
        if (count > WORD_COPY_BYTES) System.arraycopy(literals, offset, output, position, count);
      }
      LittleEndian.putLong(output, position, LittleEndian.getLong(literals, offset));
      LittleEndian.putLong(
          output, position + Long.BYTES, LittleEndian.getLong(literals, offset + Long.BYTES));
      position += count;
      LittleEndian.putInt(output, position, (int) (sequence >>> DISTANCE_SHIFT));
      position = writeExtension(excess, output, position + Short.BYTES);
    }
    return position;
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
