package dev.weir.connectors.protobuf;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema.Field;
import java.util.List;

/**
 * The reusable fields of a {@link UsualMessage}. They are a class of their own, so that a format
 * that reads them is compiled without the conversions of {@link ProtobufFields}.
 */
final class UsualFields implements FieldValues {
  private final UsualMessage.Decoder decoder;
  private final long[] integers;
  private final boolean[] isOptional;

  /** Reports that the format reads an integer field as another type. */
  private final ProtobufFields general;

  UsualFields(List<Field> fields, ProtobufFields general) {
    this.general = general;
    decoder = UsualMessage.getDecoder(fields);
    integers = new long[fields.size()];
    isOptional = new boolean[fields.size()];
    for (int index = 0; index < isOptional.length; index++)
      isOptional[index] = fields.get(index).isOptional();
  }

  /** Sets all fields and returns true, or returns false if the message is not usual. */
  boolean tryReadMessage(byte[] bytes, int offset, int length) {
    return decoder.decodeIntegers(bytes, offset, length, integers);
  }

  @Override
  public boolean isPresent(int index) {
    return integers[index] != 0 || isOptional[index];
  }

  @Override
  public boolean hasDefaultValue(int index) {
    return !isOptional[index];
  }

  @Override
  public long getLong(int index) {
    return integers[index];
  }

  @Override
  public double getDouble(int index) throws InvalidRecordException {
    return general.getDouble(index);
  }

  @Override
  public boolean getBoolean(int index) throws InvalidRecordException {
    return general.getBoolean(index);
  }

  @Override
  public String getString(int index) throws InvalidRecordException {
    return general.getString(index);
  }

  @Override
  public FieldValues getRecord(int index, List<String> fieldNames) throws InvalidRecordException {
    return general.getRecord(index, fieldNames);
  }

  @Override
  public void forEachElement(int index, ItemConsumer consumer) throws InvalidRecordException {
    general.forEachElement(index, consumer);
  }

  @Override
  public void forEachEntry(int index, ItemConsumer consumer) throws InvalidRecordException {
    general.forEachEntry(index, consumer);
  }
}
