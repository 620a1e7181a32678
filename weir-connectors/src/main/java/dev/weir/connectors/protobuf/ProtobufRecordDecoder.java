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

  /** The tag of each of the format's fields. */
  private final int[] tags;

  public ProtobufRecordDecoder(InputFormat<T> format, ProtobufSchema schema) {
    this.format = format;
    List<ProtobufSchema.Field> declared =
        format.getFieldNames().stream().map(schema::findField).toList();
    fields = new ProtobufFields(declared);
    usualFields = new UsualFields(declared, fields);
    tags =
        declared.stream()
            .mapToInt(field -> field.number() << 3 | getWireType(field.type()))
            .toArray();
  }

  private static int getWireType(ProtobufSchema.Type type) {
    return switch (type) {
      case INT32, INT64, UINT32, UINT64, SINT32, SINT64, BOOL -> ProtobufReader.VARINT;
      case FIXED32, SFIXED32, FLOAT -> ProtobufReader.FIXED32;
      case FIXED64, SFIXED64, DOUBLE -> ProtobufReader.FIXED64;
      case STRING -> ProtobufReader.LENGTH_DELIMITED;
    };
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
      ProtobufReader reader = new ProtobufReader(bytes, start, end);
      while (reader.getPosition() < end) readField(reader, bytes);
    } catch (InvalidRecordException exception) {
      throw FieldDetails.appendIntegers(
          exception, fields, format.getFieldNames(), fields.listIntegerIndexes());
    }
  }

  private void readField(ProtobufReader reader, byte[] bytes) throws InvalidRecordException {
    int tag = reader.readTag();
    int index = tags.length - 1;
    while (index >= 0 && tags[index] != tag) index--;
    if (index < 0) {
      reader.skipField(tag);
      return;
    }
    switch (ProtobufReader.getWireType(tag)) {
      case ProtobufReader.VARINT -> fields.setNumber(index, reader.readVarint());
      case ProtobufReader.FIXED32 -> fields.setNumber(index, reader.readFixed32());
      case ProtobufReader.FIXED64 -> fields.setNumber(index, reader.readFixed64());
      default -> {
        int offset = reader.skipDelimitedBytes();
        fields.setString(index, bytes, offset, reader.getPosition() - offset);
      }
    }
  }
}
