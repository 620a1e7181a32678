package dev.weir.api.sink;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.RecordReflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * Reads one component of a record without boxing it. It is a template of {@link ClassCopies}, and
 * each copy supports only the method whose result type its accessor has.
 */
final class ComponentGetter
    implements ToLongFunction<Object>,
        ToDoubleFunction<Object>,
        Predicate<Object>,
        Function<Object, Object> {
  private static final MethodHandle ACCESSOR =
      ClassCopies.getConstant(MethodHandles.lookup(), 0, MethodHandle.class);

  @Override
  public long applyAsLong(Object row) {
    try {
      return (long) ACCESSOR.invokeExact(row);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  @Override
  public double applyAsDouble(Object row) {
    try {
      return (double) ACCESSOR.invokeExact(row);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  @Override
  public boolean test(Object row) {
    try {
      return (boolean) ACCESSOR.invokeExact(row);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  @Override
  public Object apply(Object row) {
    try {
      return (Object) ACCESSOR.invokeExact(row);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }
}
