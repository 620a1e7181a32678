package dev.weir.state.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import dev.weir.api.internal.FixedLayout;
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
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final MethodHandle ALIGNED_ALLOC =
      findFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE =
      findFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle MADVISE =
      findFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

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

  /**
   * Loads the first and the last word of ranges into the CPU cache, and skips the address 0. Java
   * has no prefetch instruction, so the loop must be short for many misses to overlap. It calls no
   * accessor of this class, which the compiler might not inline.
   */
  static void prefetchRanges(long[] addresses, int count, long byteCount) {
    long sink = 0;
    for (int i = 0; i < count; i++) {
      long address = addresses[i];
      if (address == 0) continue;
      sink +=
          ALL.get(JAVA_LONG_UNALIGNED, address)
              + ALL.get(JAVA_LONG_UNALIGNED, address + byteCount - Long.BYTES);
    }
    if (sink == Long.MIN_VALUE) Thread.onSpinWait(); // The compiler would remove unused loads.
  }

  /** Returns the layout of {@code type} with addresses as its offsets, or null if it has none. */
  public static @Nullable FixedLayout deriveLayout(Class<?> type) {
    return FixedLayout.deriveLayout(type, ALL);
  }

  static byte getByte(long address) {
    return ALL.get(JAVA_BYTE, address);
  }

  static void putByte(long address, int value) {
    ALL.set(JAVA_BYTE, address, (byte) value);
  }

  static short getShort(long address) {
    return ALL.get(JAVA_SHORT_UNALIGNED, address);
  }

  static void putShort(long address, int value) {
    ALL.set(JAVA_SHORT_UNALIGNED, address, (short) value);
  }

  public static int getInt(long address) {
    return ALL.get(JAVA_INT_UNALIGNED, address);
  }

  public static void putInt(long address, int value) {
    ALL.set(JAVA_INT_UNALIGNED, address, value);
  }

  public static long getLong(long address) {
    return ALL.get(JAVA_LONG_UNALIGNED, address);
  }

  static void putLong(long address, long value) {
    ALL.set(JAVA_LONG_UNALIGNED, address, value);
  }

  public static void readBytes(long address, byte[] target, int offset, int length) {
    MemorySegment.copy(ALL, JAVA_BYTE, address, target, offset, length);
  }

  public static void writeBytes(long address, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, ALL, JAVA_BYTE, address, length);
  }

  /** Copies between ranges that may overlap. */
  public static void moveBytes(long sourceAddress, long targetAddress, long length) {
    MemorySegment.copy(ALL, sourceAddress, ALL, targetAddress, length);
  }

  static void clearBytes(long address, long length) {
    ALL.asSlice(address, length).fill((byte) 0);
  }
}
