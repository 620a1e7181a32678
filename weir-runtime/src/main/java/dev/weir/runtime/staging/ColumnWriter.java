package dev.weir.runtime.staging;

import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.codec.ByteArrayOutput;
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
 * Writes some columns of a row: a string as such, and any other value as its number in {@link
 * ColumnValues}. Each list of columns has its own class, in which the JIT inlines the getters.
 */
abstract class ColumnWriter {
  /** The tasks of a job share a class, and with it the compiled code. */
  private static final Map<List<?>, WeakReference<ColumnWriter>> WRITERS = new WeakHashMap<>();

  /** Keeps the entry in {@link #WRITERS}. */
  private final List<?> columns;

  ColumnWriter(List<?> columns) {
    this.columns = columns;
  }

  static synchronized <T> ColumnWriter getWriter(List<Column<T>> columns) {
    WeakReference<ColumnWriter> reference = WRITERS.remove(columns);
    ColumnWriter writer = reference == null ? null : reference.get();
    if (writer == null) {
      MethodHandle constructor =
          ClassCopies.defineCopy(
              MethodHandles.lookup(), CompiledColumnWriter.class, createHandle(columns));
      writer = ClassCopies.createInstance(constructor, (Object) columns);
    }
    WRITERS.put(writer.columns, new WeakReference<>(writer));
    return writer;
  }

  abstract void writeColumns(Object row, ByteArrayOutput output);

  /** Halves the list, so that the depth of the handle stays small. */
  private static <T> MethodHandle createHandle(List<Column<T>> columns) {
    int count = columns.size();
    if (count == 0)
      return MethodHandles.empty(methodType(void.class, Object.class, ByteArrayOutput.class));
    if (count > 1) {
      return MethodHandles.foldArguments(
          createHandle(columns.subList(count / 2, count)),
          createHandle(columns.subList(0, count / 2)));
    }
    return switch (columns.getFirst()) {
      case Column.OfLong<T> longs -> bindMethod("writeLong", longs.getter());
      case Column.OfString<T> strings -> bindMethod("writeString", strings.getter());
      case Column<T> other -> bindMethod("writeNumber", other);
    };
  }

  private static MethodHandle bindMethod(String name, Object firstArgument) {
    return RecordReflection.findMethod(MethodHandles.lookup(), ColumnWriter.class, name)
        .bindTo(firstArgument);
  }

  static void writeLong(ToLongFunction<Object> getter, Object row, ByteArrayOutput output) {
    output.writeLong(getter.applyAsLong(row));
  }

  static void writeString(Function<Object, String> getter, Object row, ByteArrayOutput output) {
    output.writeString(getter.apply(row));
  }

  static void writeNumber(Column<Object> column, Object row, ByteArrayOutput output) {
    output.writeLong(ColumnValues.getNumber(column, row));
  }
}
