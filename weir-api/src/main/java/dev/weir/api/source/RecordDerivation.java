package dev.weir.api.source;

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
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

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
          return new RecordDerivation(type).createFormat();
        }
      };

  /** The method of {@link FieldDecoders} for each type that needs no further argument. */
  private static final Map<Class<?>, String> DECODER_NAMES =
      Map.of(
          long.class, "decodeLong",
          int.class, "decodeInt",
          double.class, "decodeDouble",
          boolean.class, "decodeBoolean",
          String.class, "decodeString",
          Instant.class, "decodeInstant");

  private final Class<?> type;

  /** In the order in which they are tried. */
  private final List<Class<?>> records;

  private final List<String> fieldNames;

  private RecordDerivation(Class<?> type) {
    this.type = type;
    List<Class<?>> declared =
        type.isSealed() ? List.of(type.getPermittedSubclasses()) : List.of(type);
    fieldNames =
        declared.stream().flatMap(record -> listFieldNames(record).stream()).distinct().toList();
    records =
        declared.stream()
            .sorted(Comparator.comparingInt(record -> listFieldNames(record).size()))
            .toList();
  }

  @SuppressWarnings("unchecked") // The format was derived from Class<T>.
  static <T> InputFormat<T> deriveFormat(Class<T> type) {
    return (InputFormat<T>) FORMATS.get(type);
  }

  private static List<String> listFieldNames(Class<?> record) {
    List<String> names =
        RecordReflection.listComponents(record).stream()
            .map(RecordReflection::formatFieldName)
            .toList();
    if (names.stream().distinct().count() != names.size())
      throw new ConfigurationException("Field names repeat in " + names);
    return names;
  }

  private InputFormat<?> createFormat() {
    MethodHandle decoder =
        findDecoder("rejectFields")
            .bindTo(type.getSimpleName() + " has no record with all of the present fields");
    for (Class<?> record : records.reversed()) {
      MethodHandle otherDecoder = decoder;
      decoder = deriveRecord(record);
      List<String> ownNames = listFieldNames(record);
      for (String name : fieldNames.reversed()) {
        if (ownNames.contains(name)) continue;
        MethodHandle isPresent =
            insertArguments(findDecoder("isPresent"), 1, fieldNames.indexOf(name));
        decoder = guardWithTest(isPresent, otherDecoder, decoder);
      }
    }
    return ClassCopies.createInstance(
        ClassCopies.defineCopy(MethodHandles.lookup(), DerivedInputFormat.class, decoder),
        fieldNames,
        listIntegerIndexes());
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

  private MethodHandle deriveRecord(Class<?> record) {
    MethodHandle[] fieldDecoders =
        RecordReflection.listComponents(record).stream()
            .map(this::deriveField)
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

  private MethodHandle deriveField(RecordComponent component) {
    String name = RecordReflection.formatFieldName(component);
    int index = fieldNames.indexOf(name);
    MethodType decoderType = methodType(component.getType(), FieldValues.class);
    MethodHandle decoder =
        insertArguments(findFieldDecoder(component), 1, index, name).asType(decoderType);
    if (!RecordReflection.isNullable(component)) return decoder;
    return guardWithTest(
        insertArguments(findDecoder("hasValue"), 1, index), decoder, empty(decoderType));
  }

  /** Returns a handle of the type {@code (FieldValues, int index, String name)}. */
  private static MethodHandle findFieldDecoder(RecordComponent component) {
    Class<?> fieldType = unwrapType(component);
    if (fieldType.isEnum()) {
      Map<String, Object> constantsByName = new LinkedHashMap<>();
      for (Object constant : fieldType.getEnumConstants())
        constantsByName.put(((Enum<?>) constant).name(), constant);
      return findDecoder("decodeEnum").bindTo(constantsByName);
    }
    String decoderName = DECODER_NAMES.get(fieldType);
    if (decoderName == null) {
      throw new ConfigurationException(
          ("Cannot derive an input field: %s has the type %s; expected long, int, double, boolean,"
                  + " their boxes, String, Instant or an enum. Change the type, or implement"
                  + " InputFormat.")
              .formatted(
                  RecordReflection.describeComponent(component),
                  component.getGenericType().getTypeName()));
    }
    MethodHandle decoder = findDecoder(decoderName);
    return decoder.type().parameterCount() == 2 ? dropArguments(decoder, 2, String.class) : decoder;
  }

  private static Class<?> unwrapType(RecordComponent component) {
    return methodType(component.getType()).unwrap().returnType();
  }

  private static MethodHandle findDecoder(String name) {
    return RecordReflection.findMethod(MethodHandles.lookup(), FieldDecoders.class, name);
  }
}
