package dev.weir.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * A lossless encoding of strings. It is UTF-8, except that an unpaired surrogate, which {@link
 * String#getBytes} replaces with {@code ?}, takes the three bytes of its code point (WTF-8).
 */
public final class Utf8 {
  private static final int SURROGATE_BYTES = 3;
  private static final byte SURROGATE_LEAD_BYTE = (byte) 0xED;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final long QUESTION_MARKS = 0x3F3F_3F3F_3F3F_3F3FL;

  private Utf8() {}

  public static byte[] encodeString(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (hasNoReplacement(text, bytes)) return bytes;
    int index = findUnpairedSurrogate(text, 0);
    ByteArrayOutput output = new ByteArrayOutput(text.length());
    int startIndex = 0;
    for (; index >= 0; index = findUnpairedSurrogate(text, startIndex)) {
      writeWellFormedText(text.substring(startIndex, index), output);
      char surrogate = text.charAt(index);
      output.writeByte(SURROGATE_LEAD_BYTE);
      output.writeByte(0x80 | ((surrogate >> 6) & 0x3F));
      output.writeByte(0x80 | (surrogate & 0x3F));
      startIndex = index + 1;
    }
    writeWellFormedText(text.substring(startIndex), output);
    return output.toByteArray();
  }

  /**
   * Returns whether {@code bytes} have no more question marks than {@code text}. Unlike a loop over
   * the characters, both counts examine many at a time.
   */
  private static boolean hasNoReplacement(String text, byte[] bytes) {
    int markCount = countQuestionMarks(bytes);
    for (int index = -1; markCount > 0; markCount--) {
      index = text.indexOf('?', index + 1);
      if (index < 0) return false;
    }
    return true;
  }

  private static int countQuestionMarks(byte[] bytes) {
    int count = 0;
    int index = 0;
    for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      long difference = LittleEndian.getLong(bytes, index) ^ QUESTION_MARKS;
      count += Long.bitCount(~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS);
    }
    for (; index < bytes.length; index++) count += bytes[index] == '?' ? 1 : 0;
    return count;
  }

  public static String decodeString(byte[] bytes) {
    return decodeString(bytes, 0, bytes.length);
  }

  static String decodeString(byte[] bytes, int offset, int length) {
    return isAscii(bytes, offset, length)
        ? decodeAscii(bytes, offset, length)
        : decodeAnyString(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  /** Decodes bytes that are known to be ASCII, with one copy and no look-up of a charset. */
  @SuppressWarnings("deprecation") // The constructor is exact for ASCII.
  public static String decodeAscii(byte[] bytes, int offset, int length) {
    return new String(bytes, 0, offset, length);
  }

  private static boolean isAscii(byte[] bytes, int offset, int length) {
    int lastOffset = offset + length - Long.BYTES;
    long allBits = 0;
    if (length < Long.BYTES) {
      for (int index = offset; index < offset + length; index++) allBits |= bytes[index];
    } else {
      allBits = LittleEndian.getLong(bytes, offset) | LittleEndian.getLong(bytes, lastOffset);
      for (int index = offset + Long.BYTES; index < lastOffset; index += Long.BYTES)
        allBits |= LittleEndian.getLong(bytes, index);
    }
    return (allBits & HIGH_BITS) == 0;
  }

  private static String decodeAnyString(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) return text;
    StringBuilder builder = new StringBuilder(text.length());
    int startIndex = 0;
    for (int index = 0; index + SURROGATE_BYTES <= bytes.length; index++) {
      if (bytes[index] != SURROGATE_LEAD_BYTE || (bytes[index + 1] & 0xE0) != 0xA0) continue;
      builder.append(new String(bytes, startIndex, index - startIndex, UTF_8));
      builder.append(
          (char) (0xD000 | ((bytes[index + 1] & 0x3F) << 6) | (bytes[index + 2] & 0x3F)));
      startIndex = index + SURROGATE_BYTES;
      index = startIndex - 1;
    }
    return builder
        .append(new String(bytes, startIndex, bytes.length - startIndex, UTF_8))
        .toString();
  }

  /** Returns whether {@code text} has an unpaired surrogate, which standard UTF-8 cannot encode. */
  public static boolean hasUnpairedSurrogate(String text) {
    return findUnpairedSurrogate(text, 0) >= 0;
  }

  /** Replaces each NUL and unpaired surrogate with its JSON escape, which any sink can store. */
  public static String escapeUnstorableCharacters(String text) {
    if (text.indexOf(0) < 0 && !hasUnpairedSurrogate(text)) return text;
    StringBuilder escaped = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            codePoint -> {
              if (codePoint == 0 || Character.getType(codePoint) == Character.SURROGATE) {
                escaped.append("\\u").append(HexFormat.of().toHexDigits((char) codePoint));
              } else {
                escaped.appendCodePoint(codePoint);
              }
            });
    return escaped.toString();
  }

  /** Returns the index of the first unpaired surrogate from {@code startIndex} on, or -1. */
  private static int findUnpairedSurrogate(String text, int startIndex) {
    for (int index = startIndex; index < text.length(); index++) {
      if (!Character.isSurrogate(text.charAt(index))) continue;
      boolean startsPair = Character.isSupplementaryCodePoint(text.codePointAt(index));
      boolean endsPair =
          index > 0 && Character.isSupplementaryCodePoint(text.codePointAt(index - 1));
      if (!startsPair && !endsPair) return index;
    }
    return -1;
  }

  private static void writeWellFormedText(String text, BinaryOutput output) {
    byte[] bytes = text.getBytes(UTF_8);
    output.writeBytes(bytes, 0, bytes.length);
  }
}
