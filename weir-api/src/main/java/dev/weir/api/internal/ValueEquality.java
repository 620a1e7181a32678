package dev.weir.api.internal;

import static java.lang.invoke.MethodHandles.constant;
import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodType.methodType;

import dev.weir.api.internal.operator.KeyAndValue;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Objects;
import java.util.UUID;

/**
 * Recognizes keys that no codec can distinguish, which is cheaper than encoding them
 * (journal/keys-and-values.md). It never calls an {@code equals} that a job defines.
 */
final class ValueEquality {
  private static final MethodType COMPARISON_TYPE =
      methodType(boolean.class, Object.class, Object.class);

  private static final ClassValue<MethodHandle> COMPARISONS =
      new ClassValue<>() {
        @Override
        protected MethodHandle computeValue(Class<?> type) {
          return deriveComparison(type);
        }
      };

  private ValueEquality() {}

  /** Returns true for equal scalars, and for records of equal scalars. False proves nothing. */
  static boolean isSameValue(Object first, Object second) {
    if (first instanceof Long || first instanceof String) return first.equals(second);
    if (first.getClass() != second.getClass()) return false;
    if (first instanceof KeyAndValue<?, ?> pair && second instanceof KeyAndValue<?, ?> other)
      return isSameValue(pair.key(), other.key()) && isSameValue(pair.value(), other.value());
    try {
      return (boolean) COMPARISONS.get(first.getClass()).invokeExact(first, second);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  private static MethodHandle deriveComparison(Class<?> type) {
    if (!type.isRecord()) return deriveScalarComparison(type);
    MethodHandle comparison = createConstantComparison(true);
    for (RecordComponent component : RecordReflection.listComponents(type)) {
      MethodHandle accessor =
          RecordReflection.findAccessor(component).asType(methodType(Object.class, Object.class));
      comparison =
          guardWithTest(
              filterArguments(deriveScalarComparison(component.getType()), 0, accessor, accessor),
              comparison,
              createConstantComparison(false));
    }
    return comparison;
  }

  private static MethodHandle deriveScalarComparison(Class<?> type) {
    boolean isScalar =
        methodType(type).unwrap().returnType().isPrimitive()
            || type.isEnum()
            || type == String.class
            || type == Instant.class
            || type == LocalDate.class
            || type == UUID.class;
    if (!isScalar) return createConstantComparison(false);
    try {
      return MethodHandles.lookup().findStatic(Objects.class, "equals", COMPARISON_TYPE);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot access Objects.equals", exception);
    }
  }

  private static MethodHandle createConstantComparison(boolean result) {
    return dropArguments(constant(boolean.class, result), 0, Object.class, Object.class);
  }
}
