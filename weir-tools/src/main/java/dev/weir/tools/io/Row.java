package dev.weir.tools.io;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One output row with a number for each field: a period is {@code YYYYMM}, a state or reason is its
 * {@link #encodeLabel}, and {@code detail} is 0.
 */
public final class Row {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Set<String> TEXT_FIELDS = Set.of("period", "state", "reason", "detail");
  private static final List<String> LABELS =
      List.of("raised", "cleared", "invalid", "future", "expired", "duplicate");

  private final RowStream stream;
  private final long[] values;

  public Row(RowStream stream, long... values) {
    this.stream = stream;
    this.values = values;
  }

  public static long encodeLabel(String label) {
    int index = LABELS.indexOf(label);
    if (index < 0) throw new IllegalArgumentException("unknown value " + label);
    return index;
  }

  /** Parses an object that has exactly the fields of {@code stream}. */
  static Row parseJson(RowStream stream, byte[] json) {
    List<String> fieldNames = stream.getFieldNames();
    long[] values = new long[fieldNames.size()];
    try (JsonParser parser = JSON.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT)
        throw new IllegalArgumentException("not an object");
      int fieldMask = 0;
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        int index = fieldNames.indexOf(name);
        JsonToken expectedToken =
            TEXT_FIELDS.contains(name) ? JsonToken.VALUE_STRING : JsonToken.VALUE_NUMBER_INT;
        if (index < 0 || (fieldMask & 1 << index) != 0 || parser.nextToken() != expectedToken) {
          throw new IllegalArgumentException(
              "the field " + name + " is unknown, repeated or of the wrong type");
        }
        fieldMask |= 1 << index;
        values[index] =
            expectedToken == JsonToken.VALUE_STRING
                ? encodeText(name, parser.getText())
                : parser.getLongValue();
      }
      if (Integer.bitCount(fieldMask) != values.length || parser.nextToken() != null) {
        throw new IllegalArgumentException("expected exactly the fields " + fieldNames);
      }
      return new Row(stream, values);
    } catch (IOException | IllegalArgumentException exception) {
      throw new VerificationException(
          "malformed %s row %s: %s"
              .formatted(
                  stream.getName(),
                  new String(json, StandardCharsets.UTF_8),
                  exception.getMessage()));
    }
  }

  /** Reads typed values by column name. A time is a timestamp if it partitions its table. */
  static Row readColumns(RowStream stream, Function<String, @Nullable Object> columns) {
    List<String> fieldNames = stream.getFieldNames();
    long[] values = new long[fieldNames.size()];
    try {
      for (int index = 0; index < values.length; index++) {
        String name = fieldNames.get(index);
        boolean isText = TEXT_FIELDS.contains(name);
        values[index] =
            switch (columns.apply(name)) {
              case String text when isText -> encodeText(name, text);
              case Long number when !isText -> number;
              case Instant time when !isText -> time.toEpochMilli();
              case null, default ->
                  throw new IllegalArgumentException(
                      "the column " + name + " is null or of the wrong type");
            };
      }
    } catch (IllegalArgumentException exception) {
      throw new VerificationException(
          "malformed %s row: %s".formatted(stream.getName(), exception.getMessage()));
    }
    return new Row(stream, values);
  }

  private static long encodeText(String fieldName, String text) {
    if (fieldName.equals("detail")) return 0;
    if (!fieldName.equals("period")) return encodeLabel(text);
    if (text.length() != 7 || text.charAt(4) != '-')
      throw new IllegalArgumentException("period is not YYYY-MM");
    return Long.parseLong(text, 0, 4, 10) * 100 + Long.parseLong(text, 5, 7, 10);
  }

  public RowStream getStream() {
    return stream;
  }

  public long getValue(int fieldIndex) {
    return values[fieldIndex];
  }

  public long computeHash() {
    long hash = 0;
    for (long value : values) hash = Hashes.addValue(hash, value);
    return hash;
  }

  /**
   * Returns the stream and the fields, as in {@code rejected partition=0 offset=7 reason=future}.
   */
  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(" ").add(stream.getName());
    for (int index = 0; index < values.length; index++) {
      String name = stream.getFieldNames().get(index);
      switch (name) {
        case "detail" -> {}
        case "period" ->
            text.add("period=%d-%02d".formatted(values[index] / 100, values[index] % 100));
        case "state", "reason" -> text.add(name + "=" + LABELS.get((int) values[index]));
        default -> text.add(name + "=" + values[index]);
      }
    }
    return text.toString();
  }
}
