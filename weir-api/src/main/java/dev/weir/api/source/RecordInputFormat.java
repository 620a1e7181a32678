package dev.weir.api.source;

import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The format of {@link InputFormat#forRecord}. */
final class RecordInputFormat<T> implements InputFormat<T> {
  /** Converts one field to the boxed type of its component. */
  private interface FieldDecoder {
    Object decodeField(FieldValues fields, int index) throws InvalidRecordException;
  }

  private record Field(FieldDecoder decoder, boolean isNullable) {}

  private final Class<T> type;
  private final List<String> fieldNames;
  private final List<Field> fields;
  private final MethodHandle constructor;

  RecordInputFormat(Class<T> type) {
    this.type = type;
    List<RecordComponent> components = RecordReflection.listComponents(type);
    fieldNames = components.stream().map(RecordReflection::formatFieldName).toList();
    if (fieldNames.stream().distinct().count() != fieldNames.size()) {
      throw new ConfigurationException("Field names repeat in " + fieldNames);
    }
    fields =
        components.stream()
            .map(each -> new Field(deriveDecoder(each), RecordReflection.isNullable(each)))
            .toList();
    constructor =
        RecordReflection.findConstructor(type)
            .asSpreader(Object[].class, fields.size())
            .asType(methodType(Object.class, Object[].class));
  }

  @Override
  public List<String> getFieldNames() {
    return fieldNames;
  }

  @Override
  public T decodeFields(FieldValues values) throws InvalidRecordException {
    @Nullable Object[] arguments = new Object[fields.size()];
    for (int index = 0; index < arguments.length; index++) {
      Field field = fields.get(index);
      if (!field.isNullable() || (values.isPresent(index) && !values.isNull(index))) {
        arguments[index] = field.decoder().decodeField(values, index);
      }
    }
    try {
      return type.cast((Object) constructor.invokeExact(arguments));
    } catch (IllegalArgumentException exception) {
      throw new InvalidRecordException(type.getSimpleName() + ": " + exception.getMessage());
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  private static FieldDecoder deriveDecoder(RecordComponent component) {
    String name = RecordReflection.formatFieldName(component);
    Class<?> type = methodType(component.getType()).unwrap().returnType();
    if (type == long.class) return FieldValues::getLong;
    if (type == double.class) return FieldValues::getDouble;
    if (type == boolean.class) return FieldValues::getBoolean;
    if (type == String.class) return FieldValues::getString;
    if (type == int.class) return (values, index) -> narrowToInt(name, values.getLong(index));
    if (type == Instant.class)
      return (values, index) -> InstantParser.parseInstant(name, values.getString(index));
    if (type.isEnum()) return deriveEnumDecoder(name, type);
    throw new ConfigurationException(
        ("Cannot derive an input field: %s has the type %s; expected long, int, double, boolean,"
                + " their boxes, String, Instant or an enum. Change the type, or implement"
                + " InputFormat.")
            .formatted(
                RecordReflection.describeComponent(component),
                component.getGenericType().getTypeName()));
  }

  private static FieldDecoder deriveEnumDecoder(String name, Class<?> type) {
    Map<String, Object> constantsByName = new LinkedHashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constantsByName.put(((Enum<?>) constant).name(), constant);
    }
    return (values, index) -> {
      Object constant = constantsByName.get(values.getString(index));
      if (constant != null) return constant;
      throw new InvalidRecordException(name + " is not one of " + constantsByName.keySet());
    };
  }

  private static int narrowToInt(String name, long value) throws InvalidRecordException {
    if (value == (int) value) return (int) value;
    throw new InvalidRecordException("%s=%d exceeds the range of int".formatted(name, value));
  }
}
