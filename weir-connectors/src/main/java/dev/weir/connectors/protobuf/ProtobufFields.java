package dev.weir.connectors.protobuf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.api.source.ProtobufSchema.Field;
import dev.weir.connectors.text.RecordDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The reusable fields of one message, and their conversions. The values of a repeated field or a
 * nested message are found in a second pass, when the format asks for them.
 */
final class ProtobufFields implements FieldValues {
  private static final Set<ProtobufSchema.Type> INTEGER_TYPES =
      EnumSet.range(ProtobufSchema.Type.INT32, ProtobufSchema.Type.SFIXED64);
  private static final byte[] NO_BYTES = {};
  private static final List<String> ENTRY_NAMES = List.of("key", "value");

  private final Field[] fields;

  /** A number's bits, or a string's offset in the high half and its length in the low half. */
  private final long[] wireValues;

  private final boolean[] isOnWire;

  /** The tag of each field. A packed field has another wire type. */
  private final int[] tags;

  private final int[] repeatedIndexes;

  private byte[] message = NO_BYTES;
  private int messageStart;
  private int messageEnd;

  ProtobufFields(List<Field> fields) {
    this.fields = fields.toArray(Field[]::new);
    wireValues = new long[fields.size()];
    isOnWire = new boolean[fields.size()];
    repeatedIndexes =
        IntStream.range(0, fields.size()).filter(index -> fields.get(index).isRepeated()).toArray();
    tags = new int[fields.size()];
    Arrays.setAll(
        tags, index -> this.fields[index].number() << 3 | getWireType(this.fields[index].type()));
  }

  private static int getWireType(ProtobufSchema.Type type) {
    return switch (type) {
      case INT32, INT64, UINT32, UINT64, SINT32, SINT64, BOOL -> ProtobufReader.VARINT;
      case FIXED32, SFIXED32, FLOAT -> ProtobufReader.FIXED32;
      case FIXED64, SFIXED64, DOUBLE -> ProtobufReader.FIXED64;
      case STRING, MESSAGE -> ProtobufReader.LENGTH_DELIMITED;
    };
  }

  /** Must follow each message. */
  void clearFields() {
    Arrays.fill(isOnWire, false);
    message = NO_BYTES;
  }

  void readMessage(byte[] bytes, int start, int end) throws InvalidRecordException {
    message = bytes;
    messageStart = start;
    messageEnd = end;
    ProtobufReader reader = new ProtobufReader(bytes, start, end);
    while (reader.getPosition() < end) {
      int tag = reader.readTag();
      int index = tags.length - 1;
      while (index >= 0 && tags[index] != tag) index--;
      if (index >= 0) readValue(reader, index);
      else skipField(reader, tag);
    }
  }

  private void skipField(ProtobufReader reader, int tag) throws InvalidRecordException {
    reader.skipField(tag);
    for (int index : repeatedIndexes) isOnWire[index] |= tag == getDelimitedTag(index);
  }

  private void readValue(ProtobufReader reader, int index) throws InvalidRecordException {
    wireValues[index] =
        switch (ProtobufReader.getWireType(tags[index])) {
          case ProtobufReader.VARINT -> reader.readVarint();
          case ProtobufReader.FIXED32 -> reader.readFixed32();
          case ProtobufReader.FIXED64 -> reader.readFixed64();
          default -> {
            int offset = reader.skipDelimitedBytes();
            int length = reader.getPosition() - offset;
            yield length == 0 ? 0 : (long) offset << Integer.SIZE | length;
          }
        };
    isOnWire[index] = true;
  }

  @Override
  public List<String> listUnknownFields() throws InvalidRecordException {
    List<String> numbers = new ArrayList<>();
    ProtobufReader reader = new ProtobufReader(message, messageStart, messageEnd);
    while (reader.getPosition() < messageEnd) {
      int tag = reader.readTag();
      if (Arrays.stream(tags).noneMatch(known -> known == tag)
          && Arrays.stream(repeatedIndexes).noneMatch(index -> getDelimitedTag(index) == tag))
        numbers.add(Integer.toString(tag >>> 3));
      reader.skipField(tag);
    }
    return numbers;
  }

  int[] listIntegerIndexes() {
    return IntStream.range(0, fields.length)
        .filter(
            index -> INTEGER_TYPES.contains(fields[index].type()) && !fields[index].isRepeated())
        .toArray();
  }

  @Override
  public boolean isPresent(int index) {
    if (fields[index].isRepeated()) return isOnWire[index];
    if (!isOnWire[index]) return false;
    return fields[index].isOptional()
        || fields[index].type() == ProtobufSchema.Type.MESSAGE
        || switch (fields[index].type()) {
          case INT32, UINT32, SINT32 -> (int) wireValues[index] != 0; // The high half is ignored.
          default -> wireValues[index] != 0;
        };
  }

  @Override
  public boolean hasDefaultValue(int index) {
    return !fields[index].isOptional();
  }

  private long getWireValue(int index) throws InvalidRecordException {
    if (fields[index].isRepeated()) throw createMismatch(index, "a single value");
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
      case BOOL, FLOAT, DOUBLE, STRING, MESSAGE -> throw createMismatch(index, "an integer");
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

  /** All occurrences of a message are merged, which equals parsing their concatenation. */
  @Override
  public FieldValues getRecord(int index, List<String> fieldNames) throws InvalidRecordException {
    ProtobufSchema schema = fields[index].message();
    if (schema == null) throw createMismatch(index, "a record");
    var _ = getWireValue(index);
    ByteArrayOutput content = new ByteArrayOutput(0);
    forEachOccurrence(index, (start, end) -> content.writeBytes(message, start, end - start));
    ProtobufFields record = new ProtobufFields(schema.findFields(fieldNames));
    record.readMessage(content.getArray(), 0, content.getLength());
    return record;
  }

  @Override
  public void forEachElement(int index, ItemConsumer consumer) throws InvalidRecordException {
    Field field = fields[index];
    if (!field.isRepeated()) throw createMismatch(index, "a list");
    ProtobufFields item =
        new ProtobufFields(
            List.of(
                new Field(
                    field.type(), field.name(), field.number(), true, false, field.message())));
    ProtobufReader reader = new ProtobufReader(message, messageStart, messageEnd);
    while (reader.getPosition() < messageEnd) {
      int start = reader.getPosition();
      int tag = reader.readTag();
      if (tag == tags[index]) {
        reader.skipField(tag);
        item.readMessage(message, start, reader.getPosition());
        consumer.acceptItem(item);
      } else if (tag == getDelimitedTag(index)) {
        ProtobufReader packed =
            new ProtobufReader(message, reader.skipDelimitedBytes(), reader.getPosition());
        while (packed.getPosition() < reader.getPosition()) {
          item.readValue(packed, 0);
          consumer.acceptItem(item);
        }
      } else {
        reader.skipField(tag);
      }
    }
  }

  /** Passes only the last entry of each key. */
  @Override
  public void forEachEntry(int index, ItemConsumer consumer) throws InvalidRecordException {
    ProtobufSchema schema = fields[index].message();
    if (schema == null || !fields[index].isRepeated()) throw createMismatch(index, "a map");
    ProtobufFields item = new ProtobufFields(schema.findFields(ENTRY_NAMES));
    Map<Object, Range> entriesByKey = new LinkedHashMap<>();
    forEachOccurrence(
        index,
        (start, end) -> {
          item.clearFields();
          item.readMessage(message, start, end);
          entriesByKey.put(item.getMapKey(), new Range(start, end));
        });
    for (Range entry : entriesByKey.values()) {
      item.clearFields();
      item.readMessage(message, entry.start(), entry.end());
      consumer.acceptItem(item);
    }
  }

  private Object getMapKey() throws InvalidRecordException {
    return switch (fields[0].type()) {
      case STRING -> getString(0);
      case BOOL -> getBoolean(0);
      case INT32, UINT32, SINT32 -> (int) getWireValue(0); // The high half is ignored.
      default -> getWireValue(0);
    };
  }

  private record Range(int start, int end) {}

  private interface RangeConsumer {
    void acceptRange(int start, int end) throws InvalidRecordException;
  }

  private void forEachOccurrence(int index, RangeConsumer consumer) throws InvalidRecordException {
    ProtobufReader reader = new ProtobufReader(message, messageStart, messageEnd);
    while (reader.getPosition() < messageEnd) {
      int tag = reader.readTag();
      if (tag == getDelimitedTag(index))
        consumer.acceptRange(reader.skipDelimitedBytes(), reader.getPosition());
      else reader.skipField(tag);
    }
  }

  private int getDelimitedTag(int index) {
    return fields[index].number() << 3 | ProtobufReader.LENGTH_DELIMITED;
  }

  /** The job is wrong, not the record, so this is no {@link InvalidRecordException}. */
  private ConfigurationException createMismatch(int index, String expectedKind) {
    return new ConfigurationException(
        "The Protobuf field %s is declared as %s, but the input format reads it as %s"
            .formatted(
                fields[index].name(),
                (fields[index].isRepeated() ? "repeated " : "") + fields[index].type(),
                expectedKind));
  }
}
