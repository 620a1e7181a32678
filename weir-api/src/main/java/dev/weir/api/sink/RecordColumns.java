package dev.weir.api.sink;

import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives the columns of {@link RowFormat#forRecord}. */
final class RecordColumns {
  /** Each attempt builds its job graph anew, and should find the getters compiled. */
  private static final ClassValue<RowFormat<Object>> FORMATS =
      new ClassValue<>() {
        @Override
        protected RowFormat<Object> computeValue(Class<?> type) {
          List<RecordComponent> components = RecordReflection.listComponents(type);
          RowFormat<Object> format =
              new RowFormat<>(components.stream().map(RecordColumns::deriveColumn).toList());
          for (RecordComponent component : components) {
            if (RecordReflection.isNullable(component) && !component.getType().isPrimitive())
              format =
                  format.withNulls(
                      RecordReflection.formatFieldName(component), createNullTest(component));
          }
          return format;
        }
      };

  private static final MethodHandle CHECK_NOT_NULL = findNullCheck();

  private RecordColumns() {}

  @SuppressWarnings("unchecked") // The getters take any object, and cast it to the record class.
  static <T> RowFormat<T> getFormat(Class<T> type) {
    return (RowFormat<T>) FORMATS.get(type);
  }

  private static Predicate<Object> createNullTest(RecordComponent component) {
    Function<Object, @Nullable Object> getter =
        createGetter(RecordReflection.findAccessor(component), Object.class);
    return row -> getter.apply(row) == null;
  }

  private static Column<Object> deriveColumn(RecordComponent component) {
    String name = RecordReflection.formatFieldName(component);
    String location = RecordReflection.describeComponent(component);
    Class<?> type = methodType(component.getType()).unwrap().returnType();
    if (type == long.class || type == int.class || type == short.class || type == byte.class)
      return new Column.OfLong<>(name, createGetter(component, long.class));
    if (type == double.class || type == float.class)
      return new Column.OfDouble<>(name, createGetter(component, double.class));
    if (type == boolean.class)
      return new Column.OfBoolean<>(name, createGetter(component, boolean.class));
    if (type == String.class)
      return new Column.OfString<>(name, createGetter(component, Object.class));
    ValueText text = ValueText.deriveText(component.getGenericType(), location);
    Function<Object, Object> getter = createGetter(component, Object.class);
    // An enum is cheap enough for the indirect call of a formatter to matter.
    if (type.isEnum())
      return new Column.OfString<>(name, row -> ((Enum<?>) getter.apply(row)).name());
    Function<Object, String> formatter = text.formatter();
    return new Column.OfString<>(name, row -> formatter.apply(getter.apply(row)), text.type());
  }

  /** Returns a {@link ComponentGetter}, as the interface that has {@code resultType}. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  private static <G> G createGetter(RecordComponent component, Class<?> resultType) {
    MethodHandle accessor = RecordReflection.findAccessor(component);
    Class<?> type = component.getType();
    if (!type.isPrimitive()) {
      MethodHandle check =
          MethodHandles.insertArguments(
              CHECK_NOT_NULL, 1, RecordReflection.describeComponent(component));
      accessor = MethodHandles.filterReturnValue(accessor, check.asType(methodType(type, type)));
    }
    return createGetter(accessor, resultType);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private static <G> G createGetter(MethodHandle accessor, Class<?> resultType) {
    return ClassCopies.createInstance(
        ClassCopies.defineCopy(
            MethodHandles.lookup(),
            ComponentGetter.class,
            accessor.asType(methodType(resultType, Object.class))));
  }

  private static MethodHandle findNullCheck() {
    try {
      return MethodHandles.lookup()
          .findStatic(
              RecordColumns.class,
              "checkNotNull",
              methodType(Object.class, Object.class, String.class));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot find checkNotNull", exception);
    }
  }

  @SuppressWarnings("UnusedMethod") // Called through CHECK_NOT_NULL.
  private static Object checkNotNull(@Nullable Object value, String location) {
    if (value == null) {
      throw new IllegalArgumentException(location + " is null, but is not annotated @Nullable");
    }
    return value;
  }
}
