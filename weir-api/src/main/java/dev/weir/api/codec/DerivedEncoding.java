package dev.weir.api.codec;

import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.empty;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The encoding of one Java type as two trees of method handles, each of which the JIT compiles into
 * one method without boxing.
 *
 * <p>A record is its field count followed by its fields; a reference-typed field or list element
 * starts with a presence byte. The count lets a record that has gained fields read older bytes.
 *
 * @param writer has the type {@code (T, BinaryOutput) void}
 * @param reader has the type {@code (BinaryInput) T}
 * @param isValidForKeys false if the type contains a decimal or a map
 */
record DerivedEncoding(
    String schema, MethodHandle writer, MethodHandle reader, boolean isValidForKeys) {
  /** The suffix of each type's methods in {@link ValueEncodings}; in lower case, its schema. */
  private static final Map<Class<?>, String> SCALAR_NAMES =
      Map.ofEntries(
          Map.entry(boolean.class, "Boolean"),
          Map.entry(byte.class, "Byte"),
          Map.entry(short.class, "Short"),
          Map.entry(char.class, "Char"),
          Map.entry(int.class, "Int"),
          Map.entry(long.class, "Long"),
          Map.entry(float.class, "Float"),
          Map.entry(double.class, "Double"),
          Map.entry(String.class, "String"),
          Map.entry(byte[].class, "Bytes"),
          Map.entry(Instant.class, "Instant"),
          Map.entry(BigDecimal.class, "Decimal"),
          Map.entry(LocalDate.class, "Date"),
          Map.entry(UUID.class, "Uuid"));

  private static final Map<Class<?>, String> VARIABLE_WIDTH_NAMES =
      Map.of(int.class, "VarInt", long.class, "VarLong");

  /** How an {@code int} or {@code long} is encoded. */
  enum IntegerWidth {
    FIXED,
    VARIABLE
  }

  /** {@code enumOrders} has the stored order of each enum, by its position in the schema. */
  private record Options(IntegerWidth width, Iterator<List<String>> enumOrders) {}

  /**
   * Derives the encoding of non-null values, or throws {@link ConfigurationException}. If {@code
   * enumOrders} is empty, each enum's constants are numbered as they are declared.
   */
  static DerivedEncoding deriveEncoding(
      Class<?> type, IntegerWidth width, List<List<String>> enumOrders) {
    return deriveEncoding(type, new Options(width, enumOrders.iterator()), "the value", List.of());
  }

  private static DerivedEncoding deriveEncoding(
      Type type, Options options, String location, List<Class<?>> enclosingRecords) {
    if (type instanceof ParameterizedType generic
        && (generic.getRawType() == List.class || generic.getRawType() == Map.class)) {
      List<DerivedEncoding> arguments = new ArrayList<>();
      for (Type argument : generic.getActualTypeArguments()) {
        arguments.add(
            deriveEncoding(argument, options, location, enclosingRecords)
                .allowNull()
                .castTo(Object.class));
      }
      return generic.getRawType() == List.class
          ? deriveList(arguments.getFirst())
          : deriveMap(arguments.getFirst(), arguments.getLast());
    }
    if (type instanceof Class<?> rawType) {
      Class<?> scalarType = methodType(rawType).unwrap().returnType();
      String name = SCALAR_NAMES.get(scalarType);
      if (options.width == IntegerWidth.VARIABLE)
        name = VARIABLE_WIDTH_NAMES.getOrDefault(scalarType, name);
      if (name != null) {
        return new DerivedEncoding(
                name.toLowerCase(Locale.ROOT),
                findHandle("write" + name),
                findHandle("read" + name),
                rawType != BigDecimal.class)
            .castTo(rawType);
      }
      if (rawType.isEnum()) return deriveEnum(rawType, options.enumOrders);
      if (enclosingRecords.contains(rawType)) {
        throw new ConfigurationException(
            "Cannot derive a codec: %s makes the record %s recursive. Implement Codec instead."
                .formatted(location, rawType.getSimpleName()));
      }
      if (rawType.isRecord()) return deriveRecord(rawType, options, enclosingRecords);
    }
    throw new ConfigurationException(
        ("Cannot derive a codec: %s has the type %s; expected a primitive, its box, String, byte[],"
                + " BigDecimal, Instant, LocalDate, UUID, an enum, a non-generic record, or a List or"
                + " Map of these. Change the type, or implement Codec.")
            .formatted(location, type.getTypeName()));
  }

  private static DerivedEncoding deriveEnum(Class<?> type, Iterator<List<String>> enumOrders) {
    Enum<?>[] constants = (Enum<?>[]) type.getEnumConstants();
    List<String> declaredNames = Arrays.stream(constants).map(Enum::name).toList();
    List<String> names = enumOrders.hasNext() ? enumOrders.next() : declaredNames;
    Arrays.sort(constants, Comparator.comparingInt(constant -> names.indexOf(constant.name())));
    MethodHandle writer =
        names.equals(declaredNames)
            ? findHandle("writeEnum")
            : findHandle("writeReorderedEnum")
                .bindTo(declaredNames.stream().mapToInt(names::indexOf).toArray());
    return new DerivedEncoding(
            DerivedSchemas.formatEnum(names),
            writer,
            findHandle("readEnum").bindTo(constants),
            true)
        .castTo(type);
  }

  private static DerivedEncoding deriveList(DerivedEncoding element) {
    return new DerivedEncoding(
        "list<" + element.schema + ">",
        findHandle("writeList").bindTo(element.writer),
        findHandle("readList").bindTo(element.reader),
        element.isValidForKeys);
  }

  private static DerivedEncoding deriveMap(DerivedEncoding key, DerivedEncoding value) {
    return new DerivedEncoding(
        "map<" + key.schema + ";" + value.schema + ">",
        findHandle("writeMap").bindTo(key.writer).bindTo(value.writer),
        findHandle("readMap").bindTo(key.reader).bindTo(value.reader),
        false);
  }

  private static DerivedEncoding deriveRecord(
      Class<?> type, Options options, List<Class<?>> enclosingRecords) {
    List<Class<?>> records = Stream.concat(enclosingRecords.stream(), Stream.of(type)).toList();
    List<RecordComponent> components = RecordReflection.listComponents(type);
    List<DerivedEncoding> fields = new ArrayList<>();
    for (RecordComponent component : components) {
      String location = RecordReflection.describeComponent(component);
      fields.add(
          deriveEncoding(component.getGenericType(), options, location, records).allowNull());
    }
    List<String> fieldSchemas = new ArrayList<>();
    MethodHandle writer = empty(methodType(void.class, type, BinaryOutput.class));
    // The reader's parameters are the fields that are still unbound, the stored count and the
    // input.
    MethodHandle reader = RecordReflection.findConstructor(type, int.class, BinaryInput.class);
    // A folded handle runs before its target, so the last field is folded in first.
    for (int index = components.size() - 1; index >= 0; index--) {
      RecordComponent component = components.get(index);
      DerivedEncoding field = fields.get(index);
      fieldSchemas.addFirst(component.getName() + ":" + field.schema);
      writer =
          foldArguments(
              writer, filterArguments(field.writer, 0, RecordReflection.findAccessor(component)));
      MethodHandle fieldReader = dropArguments(field.reader, 0, int.class);
      MethodHandle isStored = insertArguments(findHandle("hasField"), 0, index);
      reader =
          foldArguments(
              reader, index, guardWithTest(isStored, fieldReader, empty(fieldReader.type())));
    }
    writer =
        foldArguments(writer, 1, insertArguments(findHandle("writeCount"), 0, components.size()));
    return new DerivedEncoding(
        "record(" + String.join(",", fieldSchemas) + ")",
        options.width == IntegerWidth.FIXED
            ? PrimitiveRecordWriter.specializeWriter(writer, components)
            : writer,
        foldArguments(reader, findHandle("readCount")),
        fields.stream().allMatch(DerivedEncoding::isValidForKeys));
  }

  /** Returns this encoding with a presence byte, unless its type is primitive. */
  private DerivedEncoding allowNull() {
    if (reader.type().returnType().isPrimitive()) return this;
    MethodHandle presenceWriter =
        findHandle("writePresence").asType(writer.type().changeReturnType(boolean.class));
    return new DerivedEncoding(
        schema + "?",
        guardWithTest(presenceWriter, writer, empty(writer.type())),
        guardWithTest(findHandle("readBoolean"), reader, empty(reader.type())),
        isValidForKeys);
  }

  DerivedEncoding castTo(Class<?> type) {
    return new DerivedEncoding(
        schema,
        writer.asType(methodType(void.class, type, BinaryOutput.class)),
        reader.asType(methodType(type, BinaryInput.class)),
        isValidForKeys);
  }

  private static MethodHandle findHandle(String name) {
    return RecordReflection.findMethod(MethodHandles.lookup(), ValueEncodings.class, name);
  }
}
