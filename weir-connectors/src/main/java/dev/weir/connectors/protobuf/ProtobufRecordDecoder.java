package dev.weir.connectors.protobuf;

import dev.weir.api.internal.FieldDetails;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.connectors.text.RecordDecoder;
import java.util.List;

/**
 * Decodes one Protobuf message. The last value of a field stands, and a field with another wire
 * type than the declared one is unknown. Use one instance for each reader.
 */
public final class ProtobufRecordDecoder<T> implements RecordDecoder<T> {
  private final InputFormat<T> format;
  private final ProtobufFields fields;
  private final UsualFields usualFields;

  public ProtobufRecordDecoder(InputFormat<T> format, ProtobufSchema schema) {
    this.format = format;
    List<ProtobufSchema.Field> declared = schema.findFields(format.getFieldNames());
    fields = new ProtobufFields(declared);
    usualFields = new UsualFields(declared, fields);
  }

  @Override
  public T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    return usualFields.tryReadMessage(bytes, offset, length)
        ? format.decodeFields(usualFields)
        : decodeAnyMessage(bytes, offset, offset + length);
  }

  private T decodeAnyMessage(byte[] bytes, int start, int end) throws InvalidRecordException {
    try {
      readFields(bytes, start, end);
      return format.decodeFields(fields);
    } finally {
      fields.clearFields();
    }
  }

  private void readFields(byte[] bytes, int start, int end) throws InvalidRecordException {
    try {
      fields.readMessage(bytes, start, end);
    } catch (InvalidRecordException exception) {
      throw FieldDetails.appendIntegers(
          exception, fields, format.getFieldNames(), fields.listIntegerIndexes());
    }
  }
}
