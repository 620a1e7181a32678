package dev.weir.connectors.kafka.source;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** Reuses large byte arrays, and keeps at most half of {@code maxArrayBytes} free. Thread-safe. */
final class ArrayPool {
  /** Leaves room for the array header, so that an array does not take one more heap region. */
  static final int HEADER_BYTES = 64;

  static final int MIN_POOLED_BYTES = (64 << 10) - HEADER_BYTES;

  private final int maxArrayBytes;
  private final Map<Integer, ArrayDeque<byte[]>> freeArraysByLength = new HashMap<>();
  private long freeBytes;

  ArrayPool(int maxArrayBytes) {
    this.maxArrayBytes = maxArrayBytes;
  }

  /** Returns the length of the array that {@link #acquireArray} returns for {@code sizeBytes}. */
  int computeLength(int sizeBytes) {
    if (sizeBytes < MIN_POOLED_BYTES || sizeBytes >= maxArrayBytes) return sizeBytes;
    long powerOfTwo = 2 * Long.highestOneBit(sizeBytes + HEADER_BYTES - 1L);
    return (int) Math.min(maxArrayBytes, powerOfTwo - HEADER_BYTES);
  }

  byte[] acquireArray(int sizeBytes) {
    int length = computeLength(sizeBytes);
    if (length >= MIN_POOLED_BYTES) {
      synchronized (this) {
        ArrayDeque<byte[]> freeArrays = freeArraysByLength.get(length);
        if (freeArrays != null && !freeArrays.isEmpty()) {
          freeBytes -= length;
          return freeArrays.pop();
        }
      }
    }
    return new byte[length];
  }

  void releaseArray(byte[] array) {
    if (array.length < MIN_POOLED_BYTES || array.length > maxArrayBytes / 2) return;
    synchronized (this) {
      if (freeBytes + array.length > maxArrayBytes / 2) { // The lengths in demand may have changed.
        freeArraysByLength.clear();
        freeBytes = 0;
      }
      freeArraysByLength.computeIfAbsent(array.length, _ -> new ArrayDeque<>()).push(array);
      freeBytes += array.length;
    }
  }
}
