package dev.weir.api.internal;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;

/**
 * Defines hidden copies of a template class. The JIT compiles each copy by itself: its call sites
 * have their own type profiles, and the method handles in its static fields are constants, which
 * are inlined like ordinary code. A copy is unloaded with its last instance.
 *
 * <p>A template is a top-level class with one constructor. Its own name must not occur in the type
 * of a field or method, and it has no nested class.
 */
public final class ClassCopies {
  private ClassCopies() {}

  /**
   * Defines a copy of {@code template}, which is in the package of {@code lookup}, and returns its
   * constructor. The copy reads {@code constants} with {@link #getConstant}.
   */
  public static MethodHandle defineCopy(
      MethodHandles.Lookup lookup, Class<?> template, Object... constants) {
    try (InputStream stream = template.getResourceAsStream(template.getSimpleName() + ".class")) {
      MethodHandles.Lookup copy =
          lookup.defineHiddenClassWithClassData(
              Objects.requireNonNull(stream).readAllBytes(), List.of(constants), true);
      return copy.unreflectConstructor(copy.lookupClass().getDeclaredConstructors()[0]);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("Cannot copy " + template.getName(), exception);
    }
  }

  /**
   * Returns the constructors of copies of {@code template}, one for each class of a job's function.
   * All tasks and attempts then share a copy, and with it the compiled code.
   */
  public static ClassValue<MethodHandle> createCopyCache(
      MethodHandles.Lookup lookup, Class<?> template) {
    return new ClassValue<>() {
      @Override
      protected MethodHandle computeValue(Class<?> functionClass) {
        return defineCopy(lookup, template);
      }
    };
  }

  /** Calls a constructor that {@link #defineCopy} returned. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // A copy has no name to cast to.
  public static <T> T createInstance(MethodHandle constructor, Object... arguments) {
    try {
      return (T) constructor.invokeWithArguments(arguments);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  /** Returns a constant of the copy whose static initializer passes its own {@code lookup}. */
  public static <T> T getConstant(MethodHandles.Lookup lookup, int index, Class<T> type) {
    try {
      return MethodHandles.classDataAt(lookup, ConstantDescs.DEFAULT_NAME, type, index);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("Cannot read the constants of " + lookup.lookupClass(), exception);
    }
  }
}
