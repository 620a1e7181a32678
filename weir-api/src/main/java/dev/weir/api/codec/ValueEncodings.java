package dev.weir.api.codec;

import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The stored encodings of derived codecs, which {@link DerivedEncoding} finds by method name. Equal
 * values have equal bytes, except for decimals and maps. Changing an encoding requires a new name
 * in the schema.
 */
final class ValueEncodings {
  private ValueEncodings() {}

  static void writeBoolean(boolean value, BinaryOutput output) {
    output.writeByte(value ? 1 : 0);
  }

  static boolean readBoolean(BinaryInput input) {
    return input.readByte() != 0;
  }

  static void writeByte(byte value, BinaryOutput output) {
    output.writeByte(value);
  }

  static byte readByte(BinaryInput input) {
    return input.readByte();
  }

  static void writeShort(short value, BinaryOutput output) {
    output.writeSignedVarLong(value);
  }

  static short readShort(BinaryInput input) {
    return (short) input.readSignedVarLong();
  }

  static void writeChar(char value, BinaryOutput output) {
    output.writeVarLong(value);
  }

  static char readChar(BinaryInput input) {
    return (char) input.readVarLong();
  }

  static void writeInt(int value, BinaryOutput output) {
    output.writeInt(value);
  }

  static int readInt(BinaryInput input) {
    return input.readInt();
  }

  static void writeLong(long value, BinaryOutput output) {
    output.writeLong(value);
  }

  static long readLong(BinaryInput input) {
    return input.readLong();
  }

  static void writeVarInt(int value, BinaryOutput output) {
    output.writeSignedVarLong(value);
  }

  static int readVarInt(BinaryInput input) {
    return (int) input.readSignedVarLong();
  }

  static void writeVarLong(long value, BinaryOutput output) {
    output.writeSignedVarLong(value);
  }

  static long readVarLong(BinaryInput input) {
    return input.readSignedVarLong();
  }

  static void writeFloat(float value, BinaryOutput output) {
    output.writeInt(Float.floatToIntBits(value));
  }

  static float readFloat(BinaryInput input) {
    return Float.intBitsToFloat(input.readInt());
  }

  static void writeDouble(double value, BinaryOutput output) {
    output.writeLong(Double.doubleToLongBits(value));
  }

  static double readDouble(BinaryInput input) {
    return Double.longBitsToDouble(input.readLong());
  }

  static void writeString(String value, BinaryOutput output) {
    output.writeString(value);
  }

  static String readString(BinaryInput input) {
    return input.readString();
  }

  static void writeBytes(byte[] value, BinaryOutput output) {
    output.writeByteArray(value);
  }

  static byte[] readBytes(BinaryInput input) {
    return input.readByteArray();
  }

  @SuppressWarnings("JavaInstantGetSecondsGetNano") // Both parts are written.
  static void writeInstant(Instant value, BinaryOutput output) {
    output.writeLong(value.getEpochSecond());
    output.writeInt(value.getNano());
  }

  static Instant readInstant(BinaryInput input) {
    return Instant.ofEpochSecond(input.readLong(), input.readInt());
  }

  static void writeDecimal(BigDecimal value, BinaryOutput output) {
    output.writeSignedVarLong(value.scale());
    output.writeByteArray(value.unscaledValue().toByteArray());
  }

  static BigDecimal readDecimal(BinaryInput input) {
    int scale = (int) input.readSignedVarLong();
    return new BigDecimal(new BigInteger(input.readByteArray()), scale);
  }

  static void writeDate(LocalDate value, BinaryOutput output) {
    output.writeSignedVarLong(value.toEpochDay());
  }

  static LocalDate readDate(BinaryInput input) {
    return LocalDate.ofEpochDay(input.readSignedVarLong());
  }

  static void writeUuid(UUID value, BinaryOutput output) {
    output.writeLong(value.getMostSignificantBits());
    output.writeLong(value.getLeastSignificantBits());
  }

  static UUID readUuid(BinaryInput input) {
    return new UUID(input.readLong(), input.readLong());
  }

  @SuppressWarnings("EnumOrdinal") // The schema lists the constants in order.
  static void writeEnum(Enum<?> value, BinaryOutput output) {
    output.writeVarLong(value.ordinal());
  }

  /** Writes an enum whose schema lists the constants in another order than its declaration. */
  @SuppressWarnings("EnumOrdinal")
  static void writeReorderedEnum(int[] indexesByOrdinal, Enum<?> value, BinaryOutput output) {
    output.writeVarLong(indexesByOrdinal[value.ordinal()]);
  }

  static Object readEnum(Object[] constants, BinaryInput input) {
    return constants[readCount(input)];
  }

  static void writeCount(int count, BinaryOutput output) {
    if (count <= Byte.MAX_VALUE) output.writeByte(count); // Folds for a record's constant count.
    else output.writeVarLong(count);
  }

  static int readCount(BinaryInput input) {
    byte first = input.readByte();
    return first >= 0 ? first : (first & 0x7F) | (int) input.readVarLong() << 7;
  }

  static boolean hasField(int fieldIndex, int storedFieldCount) {
    return fieldIndex < storedFieldCount;
  }

  /** Writes and returns whether {@code value} is present. */
  static boolean writePresence(@Nullable Object value, BinaryOutput output) {
    writeBoolean(value != null, output);
    return value != null;
  }

  static void writeList(MethodHandle elementWriter, List<?> list, BinaryOutput output)
      throws Throwable {
    writeCount(list.size(), output);
    for (Object element : list) elementWriter.invokeExact(element, output);
  }

  static List<?> readList(MethodHandle elementReader, BinaryInput input) throws Throwable {
    int size = readCount(input);
    List<Object> list = new ArrayList<>(size);
    for (int index = 0; index < size; index++) list.add((Object) elementReader.invokeExact(input));
    return list;
  }

  static void writeMap(
      MethodHandle keyWriter, MethodHandle valueWriter, Map<?, ?> map, BinaryOutput output)
      throws Throwable {
    writeCount(map.size(), output);
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      keyWriter.invokeExact((Object) entry.getKey(), output);
      valueWriter.invokeExact((Object) entry.getValue(), output);
    }
  }

  /** The result iterates in the order in which the entries were written. */
  static Map<?, ?> readMap(MethodHandle keyReader, MethodHandle valueReader, BinaryInput input)
      throws Throwable {
    int size = readCount(input);
    Map<Object, Object> map = LinkedHashMap.newLinkedHashMap(size);
    for (int index = 0; index < size; index++)
      map.put((Object) keyReader.invokeExact(input), (Object) valueReader.invokeExact(input));
    return map;
  }
}
