package dev.weir.api.codec;

import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Writes a record of fixed-width primitives to a {@link ByteArrayOutput} with one capacity check,
 * and each field at a constant offset. The bytes are those of {@link DerivedEncoding}.
 */
final class PrimitiveRecordWriter {
  private record Primitive(String methodName, int byteCount) {}

  private static final Map<Class<?>, Primitive> PRIMITIVES =
      Map.of(
          boolean.class, new Primitive("putBoolean", 1),
          byte.class, new Primitive("putByte", 1),
          int.class, new Primitive("putInt", Integer.BYTES),
          long.class, new Primitive("putLong", Long.BYTES),
          float.class, new Primitive("putFloat", Float.BYTES),
          double.class, new Primitive("putDouble", Double.BYTES));

  private PrimitiveRecordWriter() {}

  /**
   * Returns a handle that is equivalent to {@code generalWriter}, which has the type {@code (T,
   * BinaryOutput) void}. It is {@code generalWriter} itself if a component has another type.
   */
  static MethodHandle specializeWriter(
      MethodHandle generalWriter, List<RecordComponent> components) {
    if (components.size() > Byte.MAX_VALUE
        || !components.stream().map(RecordComponent::getType).allMatch(PRIMITIVES::containsKey))
      return generalWriter;
    Class<?> type = generalWriter.type().parameterType(0);
    // The parameters are the record's offset, the array and the record.
    MethodHandle writer =
        MethodHandles.empty(methodType(void.class, int.class, byte[].class, type));
    int byteCount = 1;
    for (RecordComponent component : components) {
      Primitive primitive = Objects.requireNonNull(PRIMITIVES.get(component.getType()));
      MethodHandle setter = insertArguments(findHandle(primitive.methodName), 0, byteCount);
      writer =
          foldArguments(
              filterArguments(setter, 2, RecordReflection.findAccessor(component)), writer);
      byteCount += primitive.byteCount;
    }
    MethodHandle arrayWriter =
        foldArguments(
            filterArguments(writer, 1, findHandle("getArray")),
            insertArguments(findHandle("beginRecord"), 0, components.size(), byteCount));
    return guardWithTest(
        MethodHandles.dropArguments(findHandle("isArray"), 0, type),
        permuteArguments(arrayWriter, generalWriter.type(), 1, 0),
        generalWriter);
  }

  private static MethodHandle findHandle(String name) {
    return RecordReflection.findMethod(MethodHandles.lookup(), PrimitiveRecordWriter.class, name);
  }

  static boolean isArray(BinaryOutput output) {
    return output instanceof ByteArrayOutput;
  }

  static byte[] getArray(BinaryOutput output) {
    return ((ByteArrayOutput) output).getArray();
  }

  /** Reserves {@code byteCount} bytes, writes the first, and returns its offset. */
  static int beginRecord(int fieldCount, int byteCount, BinaryOutput output) {
    int offset = ((ByteArrayOutput) output).reserveBytes(byteCount);
    getArray(output)[offset] = (byte) fieldCount;
    return offset;
  }

  static void putBoolean(int fieldOffset, int offset, byte[] bytes, boolean value) {
    bytes[offset + fieldOffset] = (byte) (value ? 1 : 0);
  }

  static void putByte(int fieldOffset, int offset, byte[] bytes, byte value) {
    bytes[offset + fieldOffset] = value;
  }

  static void putInt(int fieldOffset, int offset, byte[] bytes, int value) {
    LittleEndian.putInt(bytes, offset + fieldOffset, value);
  }

  static void putLong(int fieldOffset, int offset, byte[] bytes, long value) {
    LittleEndian.putLong(bytes, offset + fieldOffset, value);
  }

  static void putFloat(int fieldOffset, int offset, byte[] bytes, float value) {
    putInt(fieldOffset, offset, bytes, Float.floatToIntBits(value));
  }

  static void putDouble(int fieldOffset, int offset, byte[] bytes, double value) {
    putLong(fieldOffset, offset, bytes, Double.doubleToLongBits(value));
  }
}
