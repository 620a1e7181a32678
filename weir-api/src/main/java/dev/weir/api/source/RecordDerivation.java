package dev.weir.api.source;

import static dev.weir.api.internal.RecordReflection.listFieldNames;
import static java.lang.invoke.MethodHandles.catchException;
import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.empty;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link InputFormat} of a record, or of the records that a sealed interface permits,
 * as one tree of method handles of the type {@code (FieldValues) Object}.
 */
final class RecordDerivation {
  /** All tasks and attempts share a class's format, and with it the compiled code. */
  private static final ClassValue<InputFormat<?>> FORMATS =
      new ClassValue<>() {
        @Override
        protected InputFormat<?> computeValue(Class<?> type) {
          return new RecordDerivation(type, List.of()).createFormatByFields();
        }
      };

  /** The method of {@link FieldDecoders} for each type that needs no further argument. */
  private static final Map<Class<?>, String> DECODER_NAMES =
      Map.of(
          long.class, "decodeLong",
          int.class, "decodeInt",
          float.class, "decodeFloat",
          double.class, "decodeDouble",
          boolean.class, "decodeBoolean",
          String.class, "decodeString",
          Instant.class, "decodeInstant",
          BigDecimal.class, "decodeDecimal",
          LocalDate.class, "decodeDate",
          UUID.class, "decodeUuid");

  /** With enums, the types of a map's keys. */
  private static final Set<Type> KEY_TYPES =
      Set.of(String.class, Long.class, Integer.class, Instant.class, LocalDate.class, UUID.class);

  private final Class<?> type;

  /** In the order in which they are tried. */
  private final List<Class<?>> records;

  private final List<String> fieldNames;

  private RecordDerivation(Class<?> type, List<String> furtherNames) {
    this.type = type;
    List<Class<?>> declared =
        type.isSealed() ? List.of(type.getPermittedSubclasses()) : List.of(type);
    fieldNames =
        Stream.concat(
                declared.stream().flatMap(record -> listFieldNames(record).stream()),
                furtherNames.stream())
            .distinct()
            .toList();
    records =
        declared.stream()
            .sorted(Comparator.comparingInt(record -> listFieldNames(record).size()))
            .toList();
  }

  @SuppressWarnings("unchecked") // The format was derived from Class<T>.
  static <T> InputFormat<T> deriveFormat(Class<T> type) {
    return (InputFormat<T>) FORMATS.get(type);
  }

  @SuppressWarnings("unchecked") // The format is derived from Class<T>.
  static <T> InputFormat<T> deriveFormat(
      Class<T> type, String discriminator, Map<String, ? extends Class<?>> recordsByValue) {
    return (InputFormat<T>)
        new RecordDerivation(type, List.of(discriminator))
            .createFormatByDiscriminator(discriminator, recordsByValue);
  }

  /** The first record that has a component for each non-null field decides. */
  private InputFormat<?> createFormatByFields() {
    checkDistinctFields();
    MethodHandle decoder =
        findDecoder("rejectFields")
            .bindTo(type.getSimpleName() + " has no record with all of the present fields");
    List<PermittedRecord> laterRecords = new ArrayList<>();
    for (Class<?> record : records.reversed()) {
      MethodHandle laterDecoder = decoder;
      decoder = deriveRecord(record, fieldNames, List.of());
      PermittedRecord permitted = new PermittedRecord(record, decoder, fieldNames, laterRecords);
      if (permitted.getForeignIndexes().length > 0) {
        decoder =
            guardWithTest(
                findDecoder("mayBeAmbiguous").bindTo(permitted),
                findDecoder("decodeOnlyValidRecord").bindTo(permitted),
                decoder);
      }
      for (int index : permitted.getForeignIndexes()) {
        decoder =
            guardWithTest(
                insertArguments(findDecoder("hasValue"), 1, index), laterDecoder, decoder);
      }
      laterRecords.addFirst(permitted);
    }
    return createFormat(decoder, null);
  }

  private InputFormat<?> createFormatByDiscriminator(
      String discriminator, Map<String, ? extends Class<?>> recordsByValue) {
    if (!Set.copyOf(recordsByValue.values()).equals(Set.copyOf(records))) {
      throw new ConfigurationException(
          "Cannot derive an input format for %s: the values of the discriminator %s must select exactly its records %s"
              .formatted(
                  type.getSimpleName(),
                  discriminator,
                  records.stream().map(Class::getSimpleName).toList()));
    }
    Map<String, MethodHandle> decodersByValue = new TreeMap<>();
    recordsByValue.forEach(
        (value, record) -> decodersByValue.put(value, deriveRecord(record, fieldNames, List.of())));
    return createFormat(
        insertArguments(
            findDecoder("decodeByDiscriminator").bindTo(decodersByValue),
            1,
            fieldNames.indexOf(discriminator),
            discriminator),
        discriminator);
  }

  private InputFormat<?> createFormat(MethodHandle decoder, @Nullable String discriminator) {
    return ClassCopies.createInstance(
        ClassCopies.defineCopy(MethodHandles.lookup(), DerivedInputFormat.class, decoder),
        fieldNames,
        listIntegerIndexes(),
        records,
        Optional.ofNullable(discriminator));
  }

  private static MethodHandle rejectOtherBranches(String typeName, MethodHandle decoder) {
    return guardWithTest(
        insertArguments(findDecoder("hasOtherBranch"), 1, typeName),
        findDecoder("rejectFields")
            .bindTo("the value is another branch of its Avro union than " + typeName),
        decoder);
  }

  private void checkDistinctFields() {
    Map<Set<String>, Class<?>> recordsByFields = new LinkedHashMap<>();
    for (Class<?> record : records) {
      Class<?> other = recordsByFields.put(Set.copyOf(listFieldNames(record)), record);
      if (other == null) continue;
      throw new ConfigurationException(
          "Cannot derive an input format for %s: %s and %s both have the fields %s, so no input tells them apart. Declare a discriminator in forSealedInterface."
              .formatted(
                  type.getSimpleName(),
                  other.getSimpleName(),
                  record.getSimpleName(),
                  listFieldNames(record)));
    }
  }

  private int[] listIntegerIndexes() {
    List<String> integerNames =
        records.stream()
            .flatMap(record -> RecordReflection.listComponents(record).stream())
            .filter(each -> List.of(long.class, int.class).contains(unwrapType(each)))
            .map(RecordReflection::formatFieldName)
            .toList();
    return IntStream.range(0, fieldNames.size())
        .filter(index -> integerNames.contains(fieldNames.get(index)))
        .toArray();
  }

  private static MethodHandle deriveRecord(
      Class<?> record, List<String> fieldNames, List<Class<?>> enclosingRecords) {
    List<Class<?>> records = Stream.concat(enclosingRecords.stream(), Stream.of(record)).toList();
    MethodHandle[] fieldDecoders =
        RecordReflection.listComponents(record).stream()
            .map(component -> deriveField(component, fieldNames, records))
            .toArray(MethodHandle[]::new);
    MethodHandle constructor = RecordReflection.findConstructor(record);
    MethodHandle checkedConstructor =
        catchException(
            constructor.asType(constructor.type().changeReturnType(Object.class)),
            IllegalArgumentException.class,
            findDecoder("rejectArguments").bindTo(record.getSimpleName()));
    return permuteArguments(
        filterArguments(checkedConstructor, 0, fieldDecoders),
        methodType(Object.class, FieldValues.class),
        new int[fieldDecoders.length]);
  }

  private static MethodHandle deriveField(
      RecordComponent component, List<String> fieldNames, List<Class<?>> records) {
    String name = RecordReflection.formatFieldName(component);
    MethodHandle decoder =
        deriveValue(
            component.getAnnotatedType(), RecordReflection.describeComponent(component), records);
    return bindField(
        decoder,
        component.getType(),
        fieldNames.indexOf(name),
        name,
        RecordReflection.isNullable(component));
  }

  /** Derives an element of a list, or a key or value of a map. */
  private static MethodHandle deriveItem(
      AnnotatedType type, int index, String name, String location, List<Class<?>> records) {
    return bindField(
        deriveValue(type, location, records),
        Object.class,
        index,
        name,
        RecordReflection.isNullable(type));
  }

  private static MethodHandle bindField(
      MethodHandle valueDecoder, Class<?> resultType, int index, String name, boolean isNullable) {
    MethodType decoderType = methodType(resultType, FieldValues.class);
    MethodHandle decoder = insertArguments(valueDecoder, 1, index, name).asType(decoderType);
    if (!isNullable) return decoder;
    return guardWithTest(
        insertArguments(
            findDecoder(resultType == String.class ? "hasString" : "hasValue"), 1, index),
        decoder,
        empty(decoderType));
  }

  /** Returns a handle of the type {@code (FieldValues, int index, String name)}. */
  private static MethodHandle deriveValue(
      AnnotatedType type, String location, List<Class<?>> records) {
    if (type.getType() instanceof ParameterizedType generic) {
      AnnotatedType[] arguments =
          ((AnnotatedParameterizedType) type).getAnnotatedActualTypeArguments();
      if (generic.getRawType() == List.class)
        return findDecoder("decodeList")
            .bindTo(deriveItem(arguments[0], 0, "element", location, records));
      if (generic.getRawType() == Map.class && isKeyType(arguments[0].getType())) {
        return findDecoder("decodeMap")
            .bindTo(deriveItem(arguments[0], 0, "key", location, records))
            .bindTo(deriveItem(arguments[1], 1, "value", location, records));
      }
    } else if (type.getType() instanceof Class<?> rawType) {
      if (rawType.isEnum()) {
        Map<String, Object> constantsByName = new LinkedHashMap<>();
        for (Object constant : rawType.getEnumConstants())
          constantsByName.put(((Enum<?>) constant).name(), constant);
        return findDecoder("decodeEnum").bindTo(constantsByName);
      }
      if (rawType.isRecord() && !records.contains(rawType)) {
        List<String> names = listFieldNames(rawType);
        return findDecoder("decodeRecord")
            .bindTo(
                rejectOtherBranches(rawType.getSimpleName(), deriveRecord(rawType, names, records)))
            .bindTo(names);
      }
      String decoderName = DECODER_NAMES.get(methodType(rawType).unwrap().returnType());
      if (decoderName != null) {
        MethodHandle decoder = findDecoder(decoderName);
        return decoder.type().parameterCount() == 2
            ? dropArguments(decoder, 2, String.class)
            : decoder;
      }
    }
    throw new ConfigurationException(
        ("Cannot derive an input field: %s has the type %s; expected long, int, float, double,"
                + " boolean, their boxes, String, BigDecimal, Instant, LocalDate, UUID, an enum, a record that"
                + " does not contain itself, or a List or Map of these. A map's key must be an integer"
                + " or be written as a string. Change the type, or implement InputFormat.")
            .formatted(location, type.getType().getTypeName()));
  }

  private static boolean isKeyType(Type type) {
    return KEY_TYPES.contains(type) || (type instanceof Class<?> rawType && rawType.isEnum());
  }

  private static Class<?> unwrapType(RecordComponent component) {
    return methodType(component.getType()).unwrap().returnType();
  }

  private static MethodHandle findDecoder(String name) {
    return RecordReflection.findMethod(MethodHandles.lookup(), FieldDecoders.class, name);
  }
}
