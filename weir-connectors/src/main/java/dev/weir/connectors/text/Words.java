package dev.weir.connectors.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on eight bytes of text at once. A word's lowest byte is the first in the text. */
final class Words {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Words() {}

  static long readWord(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  /** Returns a mask whose lowest set bit is in the first byte of {@code word} with this value. */
  static long markByte(long word, int value) {
    long difference = word ^ (LOW_BITS * value);
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }

  /** Like {@link #markByte}, for the first byte that is below a space or is not ASCII. */
  static long markNonPrintable(long word) {
    return ((word - LOW_BITS * ' ') | word) & HIGH_BITS;
  }

  /** Returns how many of the word's first bytes are ASCII digits. */
  static int countLeadingDigits(long word) {
    long values = word ^ (LOW_BITS * '0');
    long nonDigits = (values | (values + LOW_BITS * (0x80 - 10))) & HIGH_BITS;
    return Long.numberOfTrailingZeros(nonDigits) / Byte.SIZE;
  }

  /** Returns the value of the word's first {@code digitCount} digits, of which there are 1 to 8. */
  static long parseDigits(long word, int digitCount) {
    long digits = (word ^ (LOW_BITS * '0')) << (Long.SIZE - Byte.SIZE * digitCount);
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00ff00ff00ff00ffL;
    long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
    return (quads * 10_000 + (quads >>> 32)) & 0xffffffffL;
  }
}
