package dev.weir.api.sink;

import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.function.Function;

/** Derives the columns of {@link RowFormat#forRecord}. */
final class RecordColumns {
  private RecordColumns() {}

  static <T> Column<T> deriveColumn(RecordComponent component) {
    String name = RecordReflection.formatFieldName(component);
    String location = RecordReflection.describeComponent(component);
    if (RecordReflection.isNullable(component)) {
      throw new ConfigurationException(
          "Cannot derive a column: %s is nullable, but output values are never null"
              .formatted(location));
    }
    MethodHandle accessor =
        RecordReflection.findAccessor(component).asType(methodType(Object.class, Object.class));
    Function<T, Object> getter = row -> readComponent(accessor, row, location);
    Class<?> type = methodType(component.getType()).unwrap().returnType();
    if (type == long.class || type == int.class || type == short.class || type == byte.class) {
      return new Column.OfLong<>(name, row -> ((Number) getter.apply(row)).longValue());
    }
    if (type == double.class || type == float.class) {
      return new Column.OfDouble<>(name, row -> ((Number) getter.apply(row)).doubleValue());
    }
    if (type == boolean.class)
      return new Column.OfBoolean<>(name, row -> (Boolean) getter.apply(row));
    if (type.isEnum())
      return new Column.OfString<>(name, row -> ((Enum<?>) getter.apply(row)).name());
    if (type == String.class || type == Instant.class) {
      return new Column.OfString<>(
          name, row -> getter.apply(row).toString(), type == Instant.class);
    }
    throw new ConfigurationException(
        ("Cannot derive a column: %s has the type %s; expected a primitive number, boolean, their"
                + " boxes, String, Instant or an enum. Change the type, or build a RowFormat.")
            .formatted(location, component.getGenericType().getTypeName()));
  }

  private static Object readComponent(MethodHandle accessor, Object row, String location) {
    Object value;
    try {
      value = (Object) accessor.invokeExact(row);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
    if (value == null) {
      throw new IllegalArgumentException(location + " is null, but output values are never null");
    }
    return value;
  }
}
