package dev.weir.connectors.text;

import static dev.weir.connectors.text.IntegerScanner.NO_MATCH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.weir.api.codec.Utf8;
import dev.weir.api.internal.FieldNames;
import dev.weir.connectors.text.TextFields.Kind;
import java.util.Arrays;

/**
 * The fast path of {@link JsonRecordDecoder} (journal/text-decoding.md): an object of scalars, with
 * no escape, no exponent and no repeated field.
 *
 * <p>Invariant: it accepts a subset of what the full parser accepts, with the same field values. It
 * never decides that a record is invalid.
 */
final class FlatJsonScanner {
  /** Of an unknown name or a number. It is below the limits of the full parser. */
  private static final int MAX_TOKEN_BYTES = 256;

  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private final FieldNames names;

  /** The last spelling of each field, with its quotes and colon. */
  private final byte[][] quotedNames;

  private final int[] normalizedHashes;
  private final TextFields fields;

  FlatJsonScanner(FieldNames names, TextFields fields) {
    this.names = names;
    this.fields = fields;
    quotedNames = names.getNames().stream().map(FlatJsonScanner::quoteName).toArray(byte[][]::new);
    normalizedHashes =
        names.getNames().stream()
            .mapToInt(name -> FieldNames.normalizeName(name).hashCode())
            .toArray();
  }

  /** Returns whether the record is in the subset. If not, the fields are unspecified. */
  boolean scanRecord(byte[] bytes, int start, int end) {
    fields.clearFields();
    if (start == end || bytes[start] != '{') return false;
    int index = start;
    int expectedIndex = 0;
    do {
      index = skipSpace(bytes, index + 1, end);
      int fieldIndex = findField(bytes, index, end, expectedIndex);
      if (fieldIndex == NO_MATCH) {
        int nameEnd = skipPlainName(bytes, index, end);
        if (nameEnd == NO_MATCH) return false;
        fieldIndex = findOtherSpelling(bytes, index, nameEnd);
        index = nameEnd;
      } else {
        index += quotedNames[fieldIndex].length;
      }
      if (fieldIndex == FieldNames.UNKNOWN) {
        fields.recordUnknownJsonField();
      } else {
        if (fields.isPresent(fieldIndex)) return false;
        expectedIndex = fieldIndex + 1;
      }
      index = scanValue(bytes, skipSpace(bytes, index, end), end, fieldIndex);
      if (index == NO_MATCH || index == end) return false;
    } while (bytes[index] == ',');
    return bytes[index] == '}' && index + 1 == end;
  }

  /** Stores a value unless {@code fieldIndex} is negative. Returns its end, or {@code NO_MATCH}. */
  private int scanValue(byte[] bytes, int start, int end, int fieldIndex) {
    if (start == end) return NO_MATCH;
    return switch (bytes[start]) {
      case '"' -> scanString(bytes, start + 1, end, fieldIndex);
      case 't' -> scanLiteral(bytes, start, end, fieldIndex, Kind.LITERAL, "true");
      case 'f' -> scanLiteral(bytes, start, end, fieldIndex, Kind.LITERAL, "false");
      case 'n' -> scanLiteral(bytes, start, end, fieldIndex, Kind.NULL, "null");
      default -> {
        int index = IntegerScanner.scanInteger(bytes, start, end, fields, fieldIndex);
        boolean hasFraction = index != NO_MATCH && index < end && bytes[index] == '.';
        yield hasFraction ? scanFraction(bytes, start, index + 1, end, fieldIndex) : index;
      }
    };
  }

  private int scanString(byte[] bytes, int start, int end, int fieldIndex) {
    int index = skipPlainAscii(bytes, start, end);
    boolean isAscii = true;
    for (; index < end && bytes[index] < 0; isAscii = false)
      index = skipPlainAscii(bytes, index + 1, end);
    if (index == end || bytes[index] != '"') return NO_MATCH;
    if (isAscii && fieldIndex < 0) return index + 1;
    String text =
        isAscii
            ? Utf8.decodeAscii(bytes, start, index - start)
            : new String(bytes, start, index - start, UTF_8);
    if (!isAscii && text.indexOf(REPLACEMENT_CHARACTER) >= 0) return NO_MATCH;
    if (fieldIndex >= 0) fields.setText(fieldIndex, Kind.STRING, text);
    return index + 1;
  }

  private int scanFraction(byte[] bytes, int start, int fractionStart, int end, int fieldIndex) {
    int index = fractionStart;
    while (index < end && bytes[index] >= '0' && bytes[index] <= '9') index++;
    if (index == fractionStart || index - start > MAX_TOKEN_BYTES) return NO_MATCH;
    if (fieldIndex >= 0)
      fields.setText(fieldIndex, Kind.LITERAL, new String(bytes, start, index - start, ISO_8859_1));
    return index;
  }

  private int scanLiteral(
      byte[] bytes, int start, int end, int fieldIndex, Kind kind, String text) {
    if (text.length() > end - start) return NO_MATCH;
    for (int index = 0; index < text.length(); index++) {
      if (bytes[start + index] != text.charAt(index)) return NO_MATCH;
    }
    if (fieldIndex >= 0) fields.setText(fieldIndex, kind, text);
    return start + text.length();
  }

  /** Returns the field of a plain name, which {@link #findField} then recognizes, or UNKNOWN. */
  private int findOtherSpelling(byte[] bytes, int start, int end) {
    int hash = FieldNames.hashAsciiName(bytes, start + 1, end - 2);
    for (int normalizedHash : normalizedHashes) {
      if (hash != normalizedHash) continue;
      int fieldIndex = names.findIndex(Utf8.decodeAscii(bytes, start + 1, end - start - 3));
      if (fieldIndex != FieldNames.UNKNOWN)
        quotedNames[fieldIndex] = Arrays.copyOfRange(bytes, start, end);
      return fieldIndex;
    }
    return FieldNames.UNKNOWN;
  }

  /** Skips a quoted ASCII name without an escape, and the colon that directly follows it. */
  private static int skipPlainName(byte[] bytes, int start, int end) {
    if (start == end || bytes[start] != '"') return NO_MATCH;
    int index = skipPlainAscii(bytes, start + 1, end);
    boolean isName = end - index >= 2 && bytes[index] == '"' && bytes[index + 1] == ':';
    return isName && index - start <= MAX_TOKEN_BYTES ? index + 2 : NO_MATCH;
  }

  /** Returns the index of the first quote, backslash, control or non-ASCII byte, or {@code end}. */
  private static int skipPlainAscii(byte[] bytes, int start, int end) {
    int index = start;
    for (; end - index >= Long.BYTES; index += Long.BYTES) {
      long word = Words.readWord(bytes, index);
      long marks =
          Words.markByte(word, '"') | Words.markByte(word, '\\') | Words.markNonPrintable(word);
      if (marks != 0) return index + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
    }
    while (index < end && bytes[index] >= ' ' && bytes[index] != '"' && bytes[index] != '\\')
      index++;
    return index;
  }

  /** Tries {@code expectedIndex} first, because producers keep their fields in one order. */
  private int findField(byte[] bytes, int start, int end, int expectedIndex) {
    if (expectedIndex < quotedNames.length && matchesName(bytes, start, end, expectedIndex)) {
      return expectedIndex;
    }
    for (int fieldIndex = 0; fieldIndex < quotedNames.length; fieldIndex++) {
      if (matchesName(bytes, start, end, fieldIndex)) return fieldIndex;
    }
    return NO_MATCH;
  }

  private boolean matchesName(byte[] bytes, int start, int end, int fieldIndex) {
    byte[] name = quotedNames[fieldIndex];
    if (name.length > end - start) return false;
    if (name.length < Long.BYTES) {
      return Arrays.equals(bytes, start, start + name.length, name, 0, name.length);
    }
    int lastOffset = name.length - Long.BYTES;
    for (int offset = 0; offset < lastOffset; offset += Long.BYTES) {
      if (Words.readWord(bytes, start + offset) != Words.readWord(name, offset)) return false;
    }
    return Words.readWord(bytes, start + lastOffset) == Words.readWord(name, lastOffset);
  }

  private static int skipSpace(byte[] bytes, int index, int end) {
    return index < end && bytes[index] == ' ' ? index + 1 : index;
  }

  private static byte[] quoteName(String name) {
    String escapedName = new String(JsonStringEncoder.getInstance().quoteAsString(name));
    return ("\"" + escapedName + "\":").getBytes(UTF_8);
  }
}
