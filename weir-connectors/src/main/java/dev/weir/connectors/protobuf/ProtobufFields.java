package dev.weir.connectors.protobuf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema.Field;
import dev.weir.api.source.ProtobufSchema.Type;
import dev.weir.connectors.text.RecordDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The reusable fields of one message, as they were on the wire, and their conversions. */
final class ProtobufFields implements FieldValues {
  private static final Set<Type> INTEGER_TYPES = EnumSet.range(Type.INT32, Type.SFIXED64);
  private static final byte[] NO_BYTES = {};

  private final Field[] fields;
  private final Type[] types;

  /** A number's bits, or a string's offset in the high half and its length in the low half. */
  private final long[] wireValues;

  /** A field occurred in the current message if its entry equals {@link #messageNumber}. */
  private final long[] messageNumbers;

  private long messageNumber;
  private byte[] message = NO_BYTES;

  ProtobufFields(List<Field> fields) {
    this.fields = fields.toArray(Field[]::new);
    types = fields.stream().map(Field::type).toArray(Type[]::new);
    wireValues = new long[types.length];
    messageNumbers = new long[types.length];
  }

  void clearFields() {
    messageNumber++;
  }

  /** Drops the array of the last message's strings. */
  void releaseMessage() {
    message = NO_BYTES;
  }

  void setNumber(int index, long wireValue) {
    wireValues[index] = wireValue;
    messageNumbers[index] = messageNumber;
  }

  void setString(int index, byte[] bytes, int offset, int length) {
    message = bytes;
    setNumber(index, length == 0 ? 0 : (long) offset << Integer.SIZE | length);
  }

  int[] listIntegerIndexes() {
    return IntStream.range(0, types.length)
        .filter(index -> INTEGER_TYPES.contains(types[index]))
        .toArray();
  }

  @Override
  public boolean isPresent(int index) {
    if (messageNumbers[index] != messageNumber) return false;
    return (int) wireValues[index] != 0 || hasOtherPresence(index);
  }

  /** A 32-bit type ignores the high half of its varint. */
  private boolean hasOtherPresence(int index) {
    return fields[index].isOptional()
        || switch (types[index]) {
          case INT32, UINT32, SINT32 -> false;
          default -> wireValues[index] != 0;
        };
  }

  private long getWireValue(int index) throws InvalidRecordException {
    return messageNumbers[index] == messageNumber ? wireValues[index] : getDefaultValue(index);
  }

  private long getDefaultValue(int index) throws InvalidRecordException {
    if (fields[index].isOptional())
      throw new InvalidRecordException(fields[index].name() + " is absent");
    return 0;
  }

  @Override
  public long getLong(int index) throws InvalidRecordException {
    long value = getWireValue(index);
    Type type = types[index];
    if (type == Type.INT64) return value;
    return type == Type.SINT64 ? decodeZigZag(value) : convertInteger(index, value);
  }

  private long convertInteger(int index, long value) throws InvalidRecordException {
    return switch (types[index]) {
      case INT64, SFIXED64 -> value;
      case INT32, SFIXED32 -> (int) value;
      case UINT32, FIXED32 -> Integer.toUnsignedLong((int) value);
      case SINT64 -> decodeZigZag(value);
      case SINT32 -> decodeZigZag(Integer.toUnsignedLong((int) value));
      case UINT64, FIXED64 -> {
        if (value >= 0) yield value;
        throw new InvalidRecordException(
            "%s=%s exceeds the range of long"
                .formatted(fields[index].name(), Long.toUnsignedString(value)));
      }
      case BOOL, FLOAT, DOUBLE, STRING -> throw createMismatch(index, "an integer");
    };
  }

  private static long decodeZigZag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  @Override
  public double getDouble(int index) throws InvalidRecordException {
    return switch (types[index]) {
      case FLOAT -> Float.intBitsToFloat((int) getWireValue(index));
      case DOUBLE -> Double.longBitsToDouble(getWireValue(index));
      default -> throw createMismatch(index, "a floating-point number");
    };
  }

  @Override
  public boolean getBoolean(int index) throws InvalidRecordException {
    if (types[index] != Type.BOOL) throw createMismatch(index, "a boolean");
    return getWireValue(index) != 0;
  }

  @Override
  public String getString(int index) throws InvalidRecordException {
    if (types[index] != Type.STRING) throw createMismatch(index, "a string");
    long range = getWireValue(index);
    int offset = (int) (range >>> Integer.SIZE);
    String text = new String(message, offset, (int) range, UTF_8);
    if (text.indexOf(RecordDecoder.REPLACEMENT_CHARACTER) < 0) return text;
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(message, offset, (int) range)).toString();
    } catch (CharacterCodingException _) {
      throw new InvalidRecordException(fields[index].name() + " is not valid UTF-8");
    }
  }

  /** The job is wrong, not the record, so this is no {@link InvalidRecordException}. */
  private ConfigurationException createMismatch(int index, String expectedKind) {
    return new ConfigurationException(
        "The Protobuf field %s is declared as %s, but the input format reads it as %s"
            .formatted(fields[index].name(), types[index], expectedKind));
  }
}
