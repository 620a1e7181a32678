package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;

/** The template of {@link ClassCopies} for {@link ColumnWriter}. */
final class CompiledColumnWriter extends ColumnWriter {
  private static final MethodHandle WRITER =
      ClassCopies.getConstant(MethodHandles.lookup(), 0, MethodHandle.class);

  CompiledColumnWriter(List<?> columns) {
    super(columns);
  }

  @Override
  void writeColumns(Object row, ByteArrayOutput output) {
    try {
      WRITER.invokeExact(row, output);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }
}
