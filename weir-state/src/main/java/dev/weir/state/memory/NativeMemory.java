package dev.weir.state.memory;

import static dev.weir.state.memory.AddressAccess.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.weir.api.codec.LittleEndian;
import dev.weir.api.internal.RecordReflection;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Allocates and accesses native memory by address. It uses the C allocator because closing a shared
 * {@code Arena} stops every thread. Accesses are unchecked, so user code never sees an address.
 */
public final class NativeMemory {
  static final int HUGE_PAGE_BYTES = 2 << 20;

  static final int CACHE_LINE_BYTES = 64;

  /** A bulk copy's last vector may touch a further cache line, which a short row cannot afford. */
  private static final int MAX_WORD_COPY_BYTES = 128;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final MethodHandle GET_BYTE = AddressAccess.INSTANCE.createGetter(byte.class);
  private static final MethodHandle PUT_BYTE = AddressAccess.INSTANCE.createSetter(byte.class);
  private static final MethodHandle GET_SHORT = AddressAccess.INSTANCE.createGetter(short.class);
  private static final MethodHandle GET_INT = AddressAccess.INSTANCE.createGetter(int.class);
  private static final MethodHandle PUT_INT = AddressAccess.INSTANCE.createSetter(int.class);
  private static final MethodHandle GET_LONG = AddressAccess.INSTANCE.createGetter(long.class);
  private static final MethodHandle PUT_LONG = AddressAccess.INSTANCE.createSetter(long.class);
  private static final MethodHandle ALIGNED_ALLOC =
      findFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE =
      findFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle MADVISE =
      findFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** Only glibc has it. */
  private static final @Nullable MethodHandle MALLOC_TRIM =
      Linker.nativeLinker().defaultLookup().find("malloc_trim").isPresent()
          ? findFunction("malloc_trim", FunctionDescriptor.ofVoid(JAVA_LONG))
          : null;

  static {
    if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
      throw new UnsupportedOperationException("The state store requires a little-endian CPU");
    }
  }

  private NativeMemory() {}

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  /** Returns {@code byteCount} uninitialized bytes, in huge pages if there are enough for one. */
  static long allocateBytes(long byteCount) {
    boolean isHuge = byteCount >= HUGE_PAGE_BYTES;
    long alignment = isHuge ? HUGE_PAGE_BYTES : CACHE_LINE_BYTES;
    long address;
    try {
      address =
          (long) ALIGNED_ALLOC.invokeExact(alignment, (byteCount + alignment - 1) & -alignment);
      if (address != 0 && isHuge && IS_LINUX) {
        MADVISE.invokeExact(address, byteCount & -alignment, MADV_HUGEPAGE);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("aligned_alloc failed for byteCount=" + byteCount, e);
    }
    if (address == 0) throw new OutOfMemoryError("No native memory for byteCount=" + byteCount);
    return address;
  }

  static void freeBytes(long address, long byteCount) {
    try {
      if (byteCount >= HUGE_PAGE_BYTES && IS_LINUX) {
        // The C allocator would keep the pages resident.
        MADVISE.invokeExact(address, byteCount & -HUGE_PAGE_BYTES, MADV_DONTNEED);
      }
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException("free failed for byteCount=" + byteCount, e);
    }
  }

  /** Makes the C allocator return its free pages to the kernel. */
  static void trimAllocator() {
    try {
      if (MALLOC_TRIM != null) MALLOC_TRIM.invokeExact(0L);
    } catch (Throwable e) {
      throw new IllegalStateException("malloc_trim failed", e);
    }
  }

  /**
   * Loads the first and the last word of ranges into the CPU cache, and skips the address 0. Java
   * has no prefetch instruction, so the loop must be short for many misses to overlap. It calls no
   * accessor of this class, which the compiler might not inline.
   */
  static void prefetchRanges(long[] addresses, int count, long byteCount) {
    long sink = 0;
    try {
      for (int i = 0; i < count; i++) {
        long address = addresses[i];
        if (address == 0) continue;
        sink +=
            (long) GET_LONG.invokeExact(address)
                + (long) GET_LONG.invokeExact(address + byteCount - Long.BYTES);
      }
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
    if (sink == Long.MIN_VALUE) Thread.onSpinWait(); // The compiler would remove unused loads.
  }

  /** Like {@link #prefetchRanges}, for one byte in each {@code stride} of a range. */
  static void prefetchStrided(long startAddress, long endAddress, int stride) {
    int sink = 0;
    for (long address = startAddress; address < endAddress; address += stride)
      sink += getByte(address);
    if (sink == Integer.MIN_VALUE) Thread.onSpinWait();
  }

  static byte getByte(long address) {
    try {
      return (byte) GET_BYTE.invokeExact(address);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  static void putByte(long address, int value) {
    try {
      PUT_BYTE.invokeExact(address, (byte) value);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  static short getShort(long address) {
    try {
      return (short) GET_SHORT.invokeExact(address);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  public static int getInt(long address) {
    try {
      return (int) GET_INT.invokeExact(address);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  public static void putInt(long address, int value) {
    try {
      PUT_INT.invokeExact(address, value);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  public static long getLong(long address) {
    try {
      return (long) GET_LONG.invokeExact(address);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  static void putLong(long address, long value) {
    try {
      PUT_LONG.invokeExact(address, value);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  public static void readBytes(long address, byte[] target, int offset, int length) {
    if (length < Long.BYTES || length > MAX_WORD_COPY_BYTES) {
      MemorySegment.copy(ALL, JAVA_BYTE, address, target, offset, length);
      return;
    }
    int lastIndex = length - Long.BYTES;
    for (int index = 0; index < lastIndex; index += Long.BYTES)
      LittleEndian.putLong(target, offset + index, getLong(address + index));
    LittleEndian.putLong(target, offset + lastIndex, getLong(address + lastIndex));
  }

  public static void writeBytes(long address, byte[] source, int offset, int length) {
    if (length < Long.BYTES || length > MAX_WORD_COPY_BYTES) {
      MemorySegment.copy(source, offset, ALL, JAVA_BYTE, address, length);
      return;
    }
    int lastIndex = length - Long.BYTES;
    for (int index = 0; index < lastIndex; index += Long.BYTES)
      putLong(address + index, LittleEndian.getLong(source, offset + index));
    putLong(address + lastIndex, LittleEndian.getLong(source, offset + lastIndex));
  }

  /** Copies between ranges that may overlap. */
  public static void moveBytes(long sourceAddress, long targetAddress, long length) {
    MemorySegment.copy(ALL, sourceAddress, ALL, targetAddress, length);
  }

  /** Copies whole words between ranges that do not overlap. */
  static void copyWords(long sourceAddress, long targetAddress, int length) {
    if (length > MAX_WORD_COPY_BYTES) {
      moveBytes(sourceAddress, targetAddress, length);
      return;
    }
    for (int index = 0; index < length; index += Long.BYTES)
      putLong(targetAddress + index, getLong(sourceAddress + index));
  }

  static void clearBytes(long address, long length) {
    ALL.asSlice(address, length).fill((byte) 0);
  }
}
