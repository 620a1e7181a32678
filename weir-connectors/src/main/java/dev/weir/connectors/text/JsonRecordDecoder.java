package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.TextFields.Kind;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decodes a record that is exactly one JSON object. Unknown fields are ignored; a known field may
 * occur once. Use one instance for each reader.
 */
public final class JsonRecordDecoder<T> implements RecordDecoder<T> {
  /** A record with more levels of objects and arrays, its own included, is invalid. */
  public static final int MAX_NESTING_DEPTH = 64;

  private static final int MAX_CAUSE_CHARS = 200;

  // The table of canonical names would retain every distinct name, whatever its length.
  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
          .build();

  private final InputFormat<T> format;
  private final Map<String, Integer> indexByName = new HashMap<>();
  private final TextFields fields;
  private final FlatJsonScanner flatScanner;

  public JsonRecordDecoder(InputFormat<T> format) {
    this.format = format;
    List<String> names = format.getFieldNames();
    for (int index = 0; index < names.size(); index++) indexByName.put(names.get(index), index);
    fields = new TextFields(names);
    flatScanner = new FlatJsonScanner(names, fields);
  }

  @Override
  public T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    if (length > MAX_RECORD_BYTES) {
      throw new InvalidRecordException(RecordDecoder.describeOversizedRecord(length));
    }
    try {
      if (!flatScanner.scanRecord(bytes, offset, offset + length))
        parseRecord(bytes, offset, length);
      return format.decodeFields(fields);
    } finally {
      fields.releaseTexts();
    }
  }

  /** Returns whether {@code line} is one whole JSON object, whatever its fields. */
  static boolean isObject(String line) {
    try (JsonParser parser = JSON_FACTORY.createParser(line)) {
      return parser.nextToken() == JsonToken.START_OBJECT
          && parser.skipChildren().nextToken() == null;
    } catch (IOException _) {
      return false;
    }
  }

  private void parseRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    fields.clearFields();
    int markLength = RecordDecoder.getByteOrderMarkLength(bytes, offset, length);
    String text = new String(bytes, offset + markLength, length - markLength, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) RecordDecoder.checkUtf8(bytes, offset, length);
    try (JsonParser parser = JSON_FACTORY.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new InvalidRecordException("the record is not a JSON object");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parseField(parser, name);
      }
      if (parser.nextToken() != null) {
        throw new InvalidRecordException("the record has content after its JSON object");
      }
    } catch (IOException exception) {
      throw new InvalidRecordException("malformed JSON: " + describeCause(exception));
    }
  }

  private void parseField(JsonParser parser, String name)
      throws IOException, InvalidRecordException {
    JsonToken token = parser.nextToken();
    Integer index = indexByName.get(name);
    if (index != null) {
      if (fields.isPresent(index)) throw new InvalidRecordException(name + " is repeated");
      switch (token) {
        case VALUE_NULL -> fields.setText(index, Kind.NULL, "null");
        case START_ARRAY -> fields.setText(index, Kind.UNSUPPORTED, "an array");
        case START_OBJECT -> fields.setText(index, Kind.UNSUPPORTED, "an object");
        case VALUE_STRING -> fields.setText(index, Kind.STRING, parser.getText());
        case VALUE_NUMBER_INT -> parseInteger(parser, index);
        default -> fields.setText(index, Kind.LITERAL, parser.getText());
      }
    }
    parser.skipChildren();
  }

  private void parseInteger(JsonParser parser, int index) throws IOException {
    if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      fields.setText(index, Kind.LITERAL, parser.getText());
    } else {
      fields.setInteger(index, parser.getLongValue());
    }
  }

  /** Omits source locations, which may depend on the record's position in its buffer. */
  private static String describeCause(IOException exception) {
    String message =
        String.valueOf(
            exception instanceof JsonProcessingException jsonException
                ? jsonException.getOriginalMessage()
                : exception.getMessage());
    String cause = message.replaceFirst("(?s) \\([^(]*\\[Source.*", "");
    return cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS));
  }
}
