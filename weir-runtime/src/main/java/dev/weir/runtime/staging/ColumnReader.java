package dev.weir.runtime.staging;

import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.internal.RecordReflection;
import dev.weir.api.sink.Column;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Copies the values of a row's columns to {@link ColumnValues}. Each list of columns has its own
 * class, in which the JIT inlines the getters.
 */
abstract class ColumnReader {
  /** The tasks of a job share a class, and with it the compiled code. */
  private static final Map<List<?>, WeakReference<ColumnReader>> READERS = new WeakHashMap<>();

  /** Keeps the entry in {@link #READERS}. */
  private final List<?> columns;

  ColumnReader(List<?> columns) {
    this.columns = columns;
  }

  static synchronized <T> ColumnReader getReader(List<Column<T>> columns) {
    WeakReference<ColumnReader> reference = READERS.remove(columns);
    ColumnReader reader = reference == null ? null : reference.get();
    if (reader == null) {
      MethodHandle constructor =
          ClassCopies.defineCopy(
              MethodHandles.lookup(),
              CompiledColumnReader.class,
              createHandle(columns, 0, columns.size()));
      reader = ClassCopies.createInstance(constructor, (Object) columns);
    }
    READERS.put(reader.columns, new WeakReference<>(reader));
    return reader;
  }

  abstract void readColumns(Object row, ColumnValues target);

  /** Halves the range of columns, so that the depth of the handle stays small. */
  private static <T> MethodHandle createHandle(List<Column<T>> columns, int start, int end) {
    if (start == end)
      return MethodHandles.empty(methodType(void.class, Object.class, ColumnValues.class));
    if (end - start > 1) {
      int middle = (start + end) / 2;
      return MethodHandles.foldArguments(
          createHandle(columns, middle, end), createHandle(columns, start, middle));
    }
    return switch (columns.get(start)) {
      case Column.OfLong<T> longs -> bindMethod("readLong", start, longs.getter());
      case Column.OfString<T> strings ->
          bindMethod("readString", start, strings.getter(), strings.name());
      case Column<T> other -> bindMethod("readNumber", start, other);
    };
  }

  private static MethodHandle bindMethod(String name, Object... leadingArguments) {
    return MethodHandles.insertArguments(
        RecordReflection.findMethod(MethodHandles.lookup(), ColumnReader.class, name),
        0,
        leadingArguments);
  }

  static void readLong(int index, ToLongFunction<Object> getter, Object row, ColumnValues target) {
    target.numbers[index] = getter.applyAsLong(row);
  }

  static void readString(
      int index, Function<Object, String> getter, String name, Object row, ColumnValues target) {
    String value = getter.apply(row);
    if (value == null) throw new IllegalArgumentException("The column " + name + " is null");
    target.strings[index] = value;
  }

  static void readNumber(int index, Column<Object> column, Object row, ColumnValues target) {
    target.numbers[index] = ColumnValues.getNumber(column, row);
  }
}
