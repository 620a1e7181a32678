package dev.weir.connectors.protobuf;

import dev.weir.api.codec.LittleEndian;
import dev.weir.api.internal.FieldDetails;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.connectors.text.RecordDecoder;
import java.util.Arrays;
import java.util.List;

/**
 * Decodes one Protobuf message. The last value of a field stands, and a field with another wire
 * type than the declared one is unknown. Use one instance for each reader.
 */
public final class ProtobufRecordDecoder<T> implements RecordDecoder<T> {
  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  private final InputFormat<T> format;
  private final ProtobufFields fields;

  /** The tag of each of the format's fields. */
  private final int[] tags;

  /** The index of the varint field whose tag is this one byte, or -1. */
  private final int[] varintIndexesByTag = new int[1 << Byte.SIZE];

  private boolean hasStrings;

  public ProtobufRecordDecoder(InputFormat<T> format, ProtobufSchema schema) {
    this.format = format;
    List<ProtobufSchema.Field> declared =
        format.getFieldNames().stream().map(schema::findField).toList();
    fields = new ProtobufFields(declared);
    tags =
        declared.stream()
            .mapToInt(field -> field.number() << 3 | getWireType(field.type()))
            .toArray();
    Arrays.fill(varintIndexesByTag, -1);
    for (int index = 0; index < tags.length; index++) {
      int wireType = ProtobufReader.getWireType(tags[index]);
      if (wireType == ProtobufReader.VARINT && tags[index] >>> 7 == 0)
        varintIndexesByTag[tags[index]] = index;
      hasStrings |= wireType == ProtobufReader.LENGTH_DELIMITED;
    }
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
    fields.clearFields();
    int end = offset + length;
    try {
      int position = readShortVarints(bytes, offset, end);
      if (position < end) readRemainingFields(bytes, position, end);
      return format.decodeFields(fields);
    } finally {
      if (hasStrings) fields.releaseMessage();
    }
  }

  /**
   * Reads declared fields that have a tag of one byte and a varint of at most eight, each with one
   * load and no branch on its length. Returns the position of the first other field, or {@code
   * end}.
   */
  private int readShortVarints(byte[] bytes, int start, int end) {
    int position = start;
    int loadLimit = Math.min(end, bytes.length - Long.BYTES);
    while (position < loadLimit) {
      int index = varintIndexesByTag[bytes[position] & 0xFF];
      long word = LittleEndian.getLong(bytes, position + 1);
      long lastByteBits = ~word & CONTINUATION_BITS;
      int nextPosition = position + 2 + (Long.numberOfTrailingZeros(lastByteBits) >>> 3);
      if (index < 0 || lastByteBits == 0 || nextPosition > end) break;
      fields.setNumber(
          index, Long.compress(word & (lastByteBits ^ (lastByteBits - 1)), ~CONTINUATION_BITS));
      position = nextPosition;
    }
    return position;
  }

  private void readRemainingFields(byte[] bytes, int start, int end) throws InvalidRecordException {
    try {
      for (int position = start; position < end; ) {
        ProtobufReader reader = new ProtobufReader(bytes, position, end);
        readField(reader, bytes);
        position = readShortVarints(bytes, reader.getPosition(), end);
      }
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
