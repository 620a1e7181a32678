package dev.weir.state.memory;

import java.util.function.IntConsumer;

/**
 * The <em>stamps</em> at the end of a page: one byte for each 32 bytes of rows, which is the size
 * of the smallest row. A stamp tells where a row starts and the low bits of its sequence number, so
 * a search for old rows reads a 32nd of the page. A freed row keeps its stamp.
 */
final class RowStamps {
  private static final int COVERED_BYTES = 2 << Rows.ALIGNMENT_BITS;
  private static final int SEQUENCE_MASK = 0x3F;
  private static final int PRESENT = 0x40;

  /** The bit that tells whether the row starts in the second half of the covered bytes. */
  private static final int HALF_SHIFT = 7;

  private static final long EACH_BYTE = 0x0101010101010101L;

  private RowStamps() {}

  /** Returns the size, in whole words, of the stamps of rows that start below {@code endOffset}. */
  static int countBytes(int endOffset) {
    return Math.ceilDiv(endOffset, COVERED_BYTES * Long.BYTES) * Long.BYTES;
  }

  static void stampRow(RowArena.Page page, int row, int sequence) {
    NativeMemory.putByte(
        getAddress(page, row),
        (RowArena.getBitIndex(row) << HALF_SHIFT) | PRESENT | (sequence & SEQUENCE_MASK));
  }

  static long getAddress(RowArena.Page page, int row) {
    return page.stampsAddress + RowArena.getBitIndex(row) / 2;
  }

  /**
   * Passes each row that was stamped with a sequence number from {@code minSequence} to {@code
   * maxSequence}, and some others, to {@code action}.
   */
  static void findRows(RowArena.Page page, int minSequence, int maxSequence, IntConsumer action) {
    if (maxSequence < minSequence) return;
    long masks = SEQUENCE_MASK * EACH_BYTE;
    long rotations = (-minSequence & SEQUENCE_MASK) * EACH_BYTE;
    long margins = (SEQUENCE_MASK - Math.min(maxSequence - minSequence, SEQUENCE_MASK)) * EACH_BYTE;
    for (int offset = 0; offset < page.stampBytes; offset += Long.BYTES) {
      long stamps = NativeMemory.getLong(page.stampsAddress + offset);
      // The margin carries into the bit of PRESENT if the distance from minSequence is too large.
      long distances = ((stamps & masks) + rotations) & masks;
      long matches = stamps & ~(distances + margins) & (PRESENT * EACH_BYTE);
      for (; matches != 0; matches &= matches - 1) {
        int index = Long.numberOfTrailingZeros(matches) / Byte.SIZE;
        int half = (int) (stamps >>> (index * Byte.SIZE + HALF_SHIFT)) & 1;
        action.accept(page.getRow(2 * (offset + index) + half));
      }
    }
  }
}
