package dev.weir.runtime.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays of full-size local batches, which are then still in the CPU cache and need no
 * zeroing. Thread-safe.
 */
final class BatchArrayPool {
  static final int MAX_BATCH_BYTES = 64 << 10;

  /** Capacity for the last record of a batch, which crosses the batch size. */
  private static final int MARGIN_BYTES = 128;

  private static final int ARRAY_BYTES = MAX_BATCH_BYTES + MARGIN_BYTES;
  private static final int MAX_FREE_COUNT = 128;

  private final Deque<byte[]> freeArrays = new ArrayDeque<>();

  /** Returns an array, of unspecified content, for a batch of about {@code expectedBytes}. */
  byte[] acquireArray(int expectedBytes) {
    byte[] array = expectedBytes == MAX_BATCH_BYTES ? pollArray() : null;
    return array == null ? new byte[expectedBytes + MARGIN_BYTES] : array;
  }

  /** Takes an array that nothing refers to any more. */
  synchronized void releaseArray(byte[] array) {
    if (array.length == ARRAY_BYTES && freeArrays.size() < MAX_FREE_COUNT) freeArrays.push(array);
  }

  private synchronized byte @Nullable [] pollArray() {
    return freeArrays.poll();
  }
}
