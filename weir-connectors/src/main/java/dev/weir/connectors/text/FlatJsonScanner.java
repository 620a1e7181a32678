package dev.weir.connectors.text;

import static dev.weir.connectors.text.IntegerScanner.NO_MATCH;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.Arrays;
import java.util.List;

/**
 * The fast path of {@link JsonRecordDecoder} (journal/text-decoding.md): an object that has only
 * known fields, each once and with an unquoted integer.
 *
 * <p>Invariant: it accepts a subset of what the full parser accepts, with the same field values. It
 * never decides that a record is invalid.
 */
final class FlatJsonScanner {
  private final byte[][] quotedNames;
  private final TextFields fields;

  FlatJsonScanner(List<String> names, TextFields fields) {
    this.fields = fields;
    quotedNames = names.stream().map(FlatJsonScanner::quoteName).toArray(byte[][]::new);
  }

  /** Returns whether the record is in the subset. If not, the fields are unspecified. */
  boolean scanRecord(byte[] bytes, int start, int end) {
    fields.clearFields();
    if (start == end || bytes[start] != '{') return false;
    int index = start;
    int fieldIndex = -1;
    do {
      index = skipSpace(bytes, index + 1, end);
      fieldIndex = findField(bytes, index, end, fieldIndex + 1);
      if (fieldIndex == NO_MATCH || fields.isPresent(fieldIndex)) return false;
      index = skipSpace(bytes, index + quotedNames[fieldIndex].length, end);
      index = IntegerScanner.scanInteger(bytes, index, end, fields, fieldIndex);
      if (index == NO_MATCH || index == end) return false;
    } while (bytes[index] == ',');
    return bytes[index] == '}' && index + 1 == end;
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
