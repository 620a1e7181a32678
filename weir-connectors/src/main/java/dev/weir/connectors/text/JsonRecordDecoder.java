package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.weir.api.internal.FieldNames;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a record that is exactly one JSON object. Unknown fields are ignored; a known field may
 * occur once, in any spelling that {@link FieldNames} accepts. Use one instance for each reader.
 */
public final class JsonRecordDecoder<T> implements RecordDecoder<T> {
  /** A record with more levels of objects and arrays, its own included, is invalid. */
  public static final int MAX_NESTING_DEPTH = 64;

  private final InputFormat<T> format;
  private final FieldNames names;
  private final TextFields fields;
  private final FlatJsonScanner flatScanner;

  /** The current record, if it has an unknown field. */
  private byte @Nullable [] recordBytes;

  private int recordOffset;
  private int recordLength;

  public JsonRecordDecoder(InputFormat<T> format) {
    this.format = format;
    names = FieldNames.forNames(format.getFieldNames());
    fields = new TextFields(format.getFieldNames(), this::listUnknownFields);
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
      if (fields.hasUnknownJsonField()) {
        recordBytes = bytes;
        recordOffset = offset;
        recordLength = length;
      }
      return RecordDecoder.decodeFields(format, fields);
    } finally {
      recordBytes = null;
      fields.releaseTexts();
    }
  }

  private List<String> listUnknownFields() {
    List<String> unknownNames = new ArrayList<>();
    try (JsonParser parser =
        JsonText.FACTORY.createParser(
            Objects.requireNonNull(recordBytes), recordOffset, recordLength)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (names.findIndex(name) == FieldNames.UNKNOWN) unknownNames.add(name);
        parser.nextToken();
        parser.skipChildren();
      }
    } catch (IOException exception) {
      throw new IllegalStateException("A parsed JSON record is malformed", exception);
    }
    return unknownNames;
  }

  /** Returns whether {@code line} is one whole JSON object, whatever its fields. */
  static boolean isObject(String line) {
    try (JsonParser parser = JsonText.FACTORY.createParser(line)) {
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
    JsonText.parseRecord(text, json -> json.readFields(fields, names));
  }
}
