package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;
import java.util.Optional;

/** Decodes and validates input records (rule 1). */
final class ReadingFormat implements InputFormat<Reading> {
  @Override
  public List<String> getFieldNames() {
    return ReadingFields.NAMES;
  }

  @Override
  public Reading decodeFields(FieldValues text) throws InvalidRecordException {
    ReadingFields fields = new ReadingFields();
    InvalidRecordException firstFailure = null;
    for (int index = 0; index <= ReadingFields.ENERGY; index++) {
      try {
        if (text.isPresent(index)) fields.setValue(index, text.getLong(index));
      } catch (InvalidRecordException exception) {
        if (firstFailure == null) firstFailure = exception; // The detail lists the other fields.
      }
    }
    if (firstFailure != null) throw fields.createException(firstFailure.getMessage());
    return fields.buildReading();
  }

  @Override
  public Optional<String> getBinaryFormatName() {
    return Optional.of("protobuf");
  }

  @Override
  public Reading decodeBinary(byte[] bytes, int offset, int length) throws InvalidRecordException {
    return decodeBinary(bytes, offset, length, new Reading());
  }

  @Override
  public Reading decodeBinary(byte[] bytes, int offset, int length, Reading previous)
      throws InvalidRecordException {
    return UsualMessageDecoder.decodeMessage(bytes, offset, length, previous)
        ? previous
        : decodeAnyMessage(bytes, offset, length);
  }

  private static Reading decodeAnyMessage(byte[] bytes, int offset, int length)
      throws InvalidRecordException {
    ReadingFields fields = new ReadingFields();
    try {
      readProtobufFields(new ProtobufReader(bytes, offset, length), fields);
    } catch (InvalidRecordException exception) {
      throw fields.createException(exception.getMessage());
    }
    return fields.buildReading();
  }

  /** As in Protobuf, the last value of a field stands, and a wrong wire type makes it unknown. */
  private static void readProtobufFields(ProtobufReader reader, ReadingFields fields)
      throws InvalidRecordException {
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      int index = ProtobufReader.getFieldNumber(tag) - 1;
      if (index > ReadingFields.ENERGY || !ProtobufReader.isVarint(tag)) {
        reader.skipField(tag);
        continue;
      }
      long value = reader.readVarint();
      if (index == ReadingFields.ENERGY) {
        fields.setValue(index, ProtobufReader.decodeZigZag(value));
      } else if (value != 0) {
        fields.setValue(index, value);
      } else {
        fields.clearValue(index); // A proto3 field that is not optional is absent if it is zero.
      }
    }
  }
}
