package dev.weir.connectors.text;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;

/** Input formats that decode a record to a text that shows its fields. */
public final class TestFormats {
  /** Decodes to {@code ID/AMOUNT}; an absent amount is {@code -}. */
  public static final InputFormat<String> ID_AND_AMOUNT =
      createFormat(
          List.of("id", "amount"),
          fields -> fields.getLong(0) + "/" + (fields.isPresent(1) ? fields.getLong(1) : "-"));

  /** Decodes to {@code ID/NOTE}. */
  public static final InputFormat<String> ID_AND_NOTE =
      createFormat(List.of("id", "note"), fields -> fields.getLong(0) + "/" + fields.getString(1));

  /** Decodes to {@code TEXT/RATIO/FLAG}. */
  static final InputFormat<String> OTHER_TYPES =
      createFormat(
          List.of("text", "ratio", "flag"),
          fields -> fields.getString(0) + "/" + fields.getDouble(1) + "/" + fields.getBoolean(2));

  private interface FieldDecoder {
    String decodeFields(FieldValues fields) throws InvalidRecordException;
  }

  private TestFormats() {}

  private static InputFormat<String> createFormat(List<String> names, FieldDecoder decoder) {
    return new InputFormat<>() {
      @Override
      public List<String> getFieldNames() {
        return names;
      }

      @Override
      public String decodeFields(FieldValues fields) throws InvalidRecordException {
        return decoder.decodeFields(fields);
      }
    };
  }
}
