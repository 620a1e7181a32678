package dev.weir.runtime.staging;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;

/** The template of {@link ClassCopies} for {@link ColumnReader}. */
final class CompiledColumnReader extends ColumnReader {
  private static final MethodHandle READER =
      ClassCopies.getConstant(MethodHandles.lookup(), 0, MethodHandle.class);

  CompiledColumnReader(List<?> columns) {
    super(columns);
  }

  @Override
  void readColumns(Object row, ColumnValues target) {
    try {
      READER.invokeExact(row, target);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }
}
