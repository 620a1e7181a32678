package dev.weir.connectors.protobuf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.api.source.ProtobufSchema.Field;
import dev.weir.connectors.text.RecordDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The reusable fields of one message, and their conversions. */
final class ProtobufFields implements FieldValues {
  private static final Set<ProtobufSchema.Type> INTEGER_TYPES =
      EnumSet.range(ProtobufSchema.Type.INT32, ProtobufSchema.Type.SFIXED64);
  private static final byte[] NO_BYTES = {};

  private final Field[] fields;

  /** A number's bits, or a string's offset in the high half and its length in the low half. */
  private final long[] wireValues;

  private final boolean[] isOnWire;

  private byte[] message = NO_BYTES;

  ProtobufFields(List<Field> fields) {
    this.fields = fields.toArray(Field[]::new);
    wireValues = new long[fields.size()];
    isOnWire = new boolean[fields.size()];
  }

  /** Must follow each message. */
  void clearFields() {
    Arrays.fill(isOnWire, false);
    message = NO_BYTES;
  }

  void setNumber(int index, long wireValue) {
    wireValues[index] = wireValue;
    isOnWire[index] = true;
  }

  void setString(int index, byte[] bytes, int offset, int length) {
    message = bytes;
    setNumber(index, length == 0 ? 0 : (long) offset << Integer.SIZE | length);
  }

  int[] listIntegerIndexes() {
    return IntStream.range(0, fields.length)
        .filter(index -> INTEGER_TYPES.contains(fields[index].type()))
        .toArray();
  }

  @Override
  public boolean isPresent(int index) {
    if (!isOnWire[index]) return false;
    return fields[index].isOptional()
        || switch (fields[index].type()) {
          case INT32, UINT32, SINT32 -> (int) wireValues[index] != 0; // The high half is ignored.
          default -> wireValues[index] != 0;
        };
  }

  private long getWireValue(int index) throws InvalidRecordException {
    if (isOnWire[index]) return wireValues[index];
    if (!fields[index].isOptional()) return 0;
    throw new InvalidRecordException(fields[index].name() + " is absent");
  }

  @Override
  public long getLong(int index) throws InvalidRecordException {
    long value = getWireValue(index);
    return switch (fields[index].type()) {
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
    return switch (fields[index].type()) {
      case FLOAT -> Float.intBitsToFloat((int) getWireValue(index));
      case DOUBLE -> Double.longBitsToDouble(getWireValue(index));
      default -> throw createMismatch(index, "a floating-point number");
    };
  }

  @Override
  public boolean getBoolean(int index) throws InvalidRecordException {
    if (fields[index].type() != ProtobufSchema.Type.BOOL) throw createMismatch(index, "a boolean");
    return getWireValue(index) != 0;
  }

  @Override
  public String getString(int index) throws InvalidRecordException {
    if (fields[index].type() != ProtobufSchema.Type.STRING) throw createMismatch(index, "a string");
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
            .formatted(fields[index].name(), fields[index].type(), expectedKind));
  }
}
