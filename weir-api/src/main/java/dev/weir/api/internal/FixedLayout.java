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
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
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
 * @param reader has the type {@code (long address) T}
 * @param writer has the type {@code (T, long address) void}, and overwrites a complete value with
 *     another
 * @param completenessTest has the type {@code (T) boolean}
 */
@SuppressWarnings("ArrayRecordComponent") // Layouts are not compared.
public record FixedLayout(
    byte[] template, MethodHandle reader, MethodHandle writer, MethodHandle completenessTest) {
  /** A codec that writes the encoding that {@link #deriveLayout} describes. */
  public interface DerivedType<T> extends Codec<T> {
    Class<?> getValueClass();

    /** Returns the class to derive a layout from, or null if the codec has another encoding. */
    @Nullable Class<?> getLayoutClass();
  }

  /**
   * Little-endian memory. For a primitive type, it gives handles of the types {@code (long address)
   * primitive} and {@code (long address, primitive) void}.
   */
  public record Memory(
      Function<Class<?>, MethodHandle> getters, Function<Class<?>, MethodHandle> setters) {}

  /** A larger field count takes more than one byte. */
  private static final int MAX_FIELD_COUNT = Byte.MAX_VALUE;

  private static final Map<Class<?>, Integer> BYTE_COUNTS =
      Map.of(
          boolean.class,
          1,
          byte.class,
          1,
          int.class,
          4,
          long.class,
          8,
          float.class,
          4,
          double.class,
          8);

  private static final MethodHandle SUM =
      RecordReflection.findMethod(MethodHandles.publicLookup(), Long.class, "sum");
  private static final MethodHandle NON_NULL =
      RecordReflection.findMethod(MethodHandles.publicLookup(), Objects.class, "nonNull");

  /**
   * Returns the layout of values in {@code memory}, with {@code T} erased, or null if the size of
   * {@code type} varies. {@code type} must have a derived codec.
   */
  public static @Nullable FixedLayout deriveLayout(Class<?> type, Memory memory) {
    FixedLayout layout = type.isRecord() ? deriveRecord(type, memory, 0) : null;
    if (layout == null) return null;
    return new FixedLayout(
        layout.template,
        layout.reader.asType(layout.reader.type().erase()),
        layout.writer.asType(layout.writer.type().erase()),
        layout.completenessTest.asType(layout.completenessTest.type().erase()));
  }

  private static @Nullable FixedLayout deriveField(Class<?> type, Memory memory, int offset) {
    if (type.isRecord()) {
      FixedLayout nested = deriveRecord(type, memory, offset + 1); // After the presence byte.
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
    Integer byteCount = BYTE_COUNTS.get(type);
    if (byteCount == null) return null;
    MethodHandle shift = insertArguments(SUM, 1, (long) offset);
    MethodHandle getter = memory.getters.apply(type);
    MethodHandle setter = memory.setters.apply(type);
    return new FixedLayout(
        new byte[byteCount],
        filterArguments(getter, 0, shift),
        permuteArguments(
            filterArguments(setter, 0, shift), methodType(void.class, type, long.class), 1, 0),
        createTrueTest(type));
  }

  private static @Nullable FixedLayout deriveRecord(Class<?> type, Memory memory, int offset) {
    List<RecordComponent> components = RecordReflection.listComponents(type);
    if (components.size() > MAX_FIELD_COUNT) return null;
    ByteArrayOutput template = new ByteArrayOutput(0);
    template.writeByte(components.size());
    MethodHandle[] fieldReaders = new MethodHandle[components.size()];
    MethodHandle writer = empty(methodType(void.class, type, long.class));
    MethodHandle test = createTrueTest(type);
    for (int index = 0; index < components.size(); index++) {
      RecordComponent component = components.get(index);
      FixedLayout field = deriveField(component.getType(), memory, offset + template.getLength());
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
}
