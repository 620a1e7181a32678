package dev.weir.state.memory;

import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodType.methodType;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Creates the handles that read and write a primitive at an address.
 *
 * <p>They use {@code sun.misc.Unsafe} if the JVM was started with {@code
 * --sun-misc-unsafe-memory-access=allow}, as the launcher does, and otherwise a {@link
 * MemorySegment}. Both compile to one instruction, but a segment's access first expands to so much
 * code that the JIT stops inlining after about 16 of them (journal/plain-job.md).
 */
public final class AddressAccess {
  static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final Map<Class<?>, ValueLayout> LAYOUTS =
      Map.of(
          boolean.class, ValueLayout.JAVA_BOOLEAN,
          byte.class, ValueLayout.JAVA_BYTE,
          short.class, ValueLayout.JAVA_SHORT_UNALIGNED,
          int.class, ValueLayout.JAVA_INT_UNALIGNED,
          long.class, ValueLayout.JAVA_LONG_UNALIGNED,
          float.class, ValueLayout.JAVA_FLOAT_UNALIGNED,
          double.class, ValueLayout.JAVA_DOUBLE_UNALIGNED);

  public static final AddressAccess INSTANCE =
      new AddressAccess("allow".equals(System.getProperty("sun.misc.unsafe.memory.access")));

  private final @Nullable Object unsafe;

  AddressAccess(boolean allowsUnsafe) {
    unsafe = allowsUnsafe ? findUnsafe() : null;
  }

  private static @Nullable Object findUnsafe() {
    try {
      Field field = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
      field.setAccessible(true);
      return field.get(null);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }

  /** Returns a handle of the type {@code (long address) primitive}. */
  public MethodHandle createGetter(Class<?> primitive) {
    return createHandle(VarHandle.AccessMode.GET, "get", primitive, methodType(primitive));
  }

  /** Returns a handle of the type {@code (long address, primitive) void}. */
  public MethodHandle createSetter(Class<?> primitive) {
    return createHandle(
        VarHandle.AccessMode.SET, "put", primitive, methodType(void.class, primitive));
  }

  private MethodHandle createHandle(
      VarHandle.AccessMode mode, String verb, Class<?> primitive, MethodType valueType) {
    if (unsafe == null)
      return Objects.requireNonNull(LAYOUTS.get(primitive))
          .varHandle()
          .toMethodHandle(mode)
          .bindTo(ALL);
    String name = primitive.getName();
    try {
      MethodHandle method =
          MethodHandles.publicLookup()
              .findVirtual(
                  unsafe.getClass(),
                  verb + name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1),
                  valueType.insertParameterTypes(0, Object.class, long.class));
      return insertArguments(method, 0, unsafe, null);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("sun.misc.Unsafe cannot access the type " + name, exception);
    }
  }
}
