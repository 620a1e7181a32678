package dev.weir.connectors.chunk;

import dev.weir.api.internal.HeapBudget;
import java.io.InterruptedIOException;

/**
 * Limits the heap of the chunks that the threads of all sink writers decode at once. Each writer
 * has one instance. Thread-safe.
 *
 * <p>Invariant: a thread waits only while another thread of the same writer has a reservation, and
 * never while it has one itself. A sink that hangs therefore stops no other, and a chunk above the
 * limit is its writer's only one.
 */
public final class DecodingLimit {
  /** A chunk's rows are on the heap as bytes, as values and in the sink's format. */
  private static final int COPY_COUNT = 3;

  private static final int MAX_UNLIMITED_BYTES = 64 << 10;

  /** A thread holds a staged part, a chunk of it, and what the sink has not accepted yet. */
  private static final int THREAD_BYTES = 4 << 20;

  private static final long LIMIT_BYTES = HeapBudget.DECODED_CHUNKS.getLimitBytes();
  private static final Object LOCK = new Object();
  private static long totalBytes;

  private int reservationCount;

  /** Heap for one chunk. */
  public interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  /** Returns how many of a writer's {@code maxThreadCount} threads the heap has room for. */
  public static int limitThreadCount(int maxThreadCount) {
    return Math.clamp(HeapBudget.STAGED_OUTPUT.getLimitBytes() / THREAD_BYTES, 1, maxThreadCount);
  }

  /** Waits for heap to decode a chunk of {@link CompressedChunkEncoder}. */
  public Reservation reserveChunk(byte[] chunk) throws InterruptedIOException {
    return reserveRows(CompressedChunkEncoder.readUncompressedByteCount(chunk));
  }

  /** Waits for heap to decode {@code rowBytes} of uncompressed rows. */
  public Reservation reserveRows(int rowBytes) throws InterruptedIOException {
    if (rowBytes <= MAX_UNLIMITED_BYTES) return () -> {};
    long byteCount = (long) COPY_COUNT * rowBytes;
    synchronized (LOCK) {
      try {
        while (reservationCount > 0 && totalBytes + byteCount > LIMIT_BYTES) LOCK.wait();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while waiting for rowBytes=" + rowBytes);
      }
      reservationCount++;
      totalBytes += byteCount;
    }
    return () -> releaseBytes(byteCount);
  }

  private void releaseBytes(long byteCount) {
    synchronized (LOCK) {
      reservationCount--;
      totalBytes -= byteCount;
      LOCK.notifyAll();
    }
  }
}
