package dev.weir.api.internal;

import static java.lang.invoke.MethodHandles.constant;
import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.empty;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.RecordComponent;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The offsets in the derived encoding of a record that consists of fixed-width primitives and of
 * such records. A value is <em>complete</em> if no nested record is null.
 *
 * <p>Invariant: a null record and a field that an older value lacks both make the encoding shorter.
 * So all encodings with the length of {@link #template} are complete, and differ only in their
 * primitives, which can be read and overwritten at constant offsets.
 *
 * @param template the encoding of the complete value whose primitives are all 0
 * @param reader has the type {@code (long offset) T}
 * @param writer has the type {@code (T, long offset) void}, and overwrites a complete value with
 *     another
 * @param completenessTest has the type {@code (T) boolean}
 */
@SuppressWarnings("ArrayRecordComponent") // Layouts are not compared.
public record FixedLayout(
    byte[] template, MethodHandle reader, MethodHandle writer, MethodHandle completenessTest) {
  /** A codec that writes the encoding that {@link #deriveLayout} describes. */
  public interface DerivedType<T> extends Codec<T> {
    /** Returns the class to derive a layout from, or null if the codec has another encoding. */
    @Nullable Class<?> getLayoutClass();
  }

  /** A larger field count takes more than one byte. */
  private static final int MAX_FIELD_COUNT = Byte.MAX_VALUE;

  private static final Map<Class<?>, ValueLayout> PRIMITIVES =
      Map.of(
          boolean.class, ValueLayout.JAVA_BOOLEAN,
          byte.class, ValueLayout.JAVA_BYTE,
          int.class, ValueLayout.JAVA_INT_UNALIGNED,
          long.class, ValueLayout.JAVA_LONG_UNALIGNED,
          float.class, ValueLayout.JAVA_FLOAT_UNALIGNED,
          double.class, ValueLayout.JAVA_DOUBLE_UNALIGNED);

  private static final MethodHandle SUM =
      findFunction(Long.class, "sum", methodType(long.class, long.class, long.class));
  private static final MethodHandle NON_NULL =
      findFunction(Objects.class, "nonNull", methodType(boolean.class, Object.class));

  /**
   * Returns the layout of values in {@code segment}, with {@code T} erased, or null if the size of
   * {@code type} varies. {@code type} must have a derived codec.
   */
  public static @Nullable FixedLayout deriveLayout(Class<?> type, MemorySegment segment) {
    FixedLayout layout = type.isRecord() ? deriveRecord(type, segment, 0) : null;
    if (layout == null) return null;
    return new FixedLayout(
        layout.template,
        layout.reader.asType(layout.reader.type().erase()),
        layout.writer.asType(layout.writer.type().erase()),
        layout.completenessTest.asType(layout.completenessTest.type().erase()));
  }

  private static @Nullable FixedLayout deriveField(
      Class<?> type, MemorySegment segment, int offset) {
    if (type.isRecord()) {
      FixedLayout nested = deriveRecord(type, segment, offset + 1); // After the presence byte.
      if (nested == null) return null;
      MethodHandle test = nested.completenessTest;
      ByteArrayOutput template = new ByteArrayOutput(0);
      template.writeByte(1);
      template.writeBytes(nested.template, 0, nested.template.length);
      return new FixedLayout(
          template.toByteArray(),
          nested.reader,
          nested.writer,
          joinTests(NON_NULL.asType(test.type()), test));
    }
    ValueLayout primitive = PRIMITIVES.get(type);
    if (primitive == null) return null;
    VarHandle field = primitive.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();
    MethodHandle shift = insertArguments(SUM, 1, (long) offset);
    MethodHandle getter = field.toMethodHandle(VarHandle.AccessMode.GET).bindTo(segment);
    MethodHandle setter = field.toMethodHandle(VarHandle.AccessMode.SET).bindTo(segment);
    return new FixedLayout(
        new byte[(int) primitive.byteSize()],
        filterArguments(getter, 0, shift),
        permuteArguments(
            filterArguments(setter, 0, shift), methodType(void.class, type, long.class), 1, 0),
        createTrueTest(type));
  }

  private static @Nullable FixedLayout deriveRecord(
      Class<?> type, MemorySegment segment, int offset) {
    List<RecordComponent> components = RecordReflection.listComponents(type);
    if (components.size() > MAX_FIELD_COUNT) return null;
    ByteArrayOutput template = new ByteArrayOutput(0);
    template.writeByte(components.size());
    MethodHandle[] fieldReaders = new MethodHandle[components.size()];
    MethodHandle writer = empty(methodType(void.class, type, long.class));
    MethodHandle test = createTrueTest(type);
    for (int index = 0; index < components.size(); index++) {
      RecordComponent component = components.get(index);
      FixedLayout field = deriveField(component.getType(), segment, offset + template.getLength());
      if (field == null) return null;
      template.writeBytes(field.template, 0, field.template.length);
      fieldReaders[index] = field.reader;
      MethodHandle accessor = RecordReflection.findAccessor(component);
      writer = foldArguments(writer, filterArguments(field.writer, 0, accessor));
      if (component.getType().isRecord())
        test = joinTests(test, filterArguments(field.completenessTest, 0, accessor));
    }
    MethodHandle reader =
        permuteArguments(
            filterArguments(RecordReflection.findConstructor(type), 0, fieldReaders),
            methodType(type, long.class),
            new int[components.size()]);
    return new FixedLayout(template.toByteArray(), reader, writer, test);
  }

  private static MethodHandle createTrueTest(Class<?> type) {
    return dropArguments(constant(boolean.class, true), 0, type);
  }

  private static MethodHandle joinTests(MethodHandle first, MethodHandle second) {
    return guardWithTest(first, second, empty(second.type()));
  }

  private static MethodHandle findFunction(Class<?> owner, String name, MethodType type) {
    try {
      return MethodHandles.publicLookup().findStatic(owner, name, type);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot find %s.%s".formatted(owner.getName(), name), exception);
    }
  }
}
