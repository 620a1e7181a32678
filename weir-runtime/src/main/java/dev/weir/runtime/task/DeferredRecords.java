package dev.weir.runtime.task;

import dev.weir.runtime.exchange.RecordPosition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The records that wait for a remote state read, and behind them the later records of the same
 * keys, in order. Timers wait for all of them, and for their own remote reads.
 */
final class DeferredRecords<T> {
  private static final int MAX_RECORD_COUNT = 2048;
  private static final int MAX_BYTE_COUNT = 1 << 20;

  /** A record with its encoded size and its position. */
  record Entry<T>(
      T record, int byteCount, int partition, long offset, long watermark, long sequence) {}

  private final Map<ByteBuffer, Queue<Entry<T>>> queuesByKey = new HashMap<>();
  private final Queue<ByteBuffer> loadedKeys = new ConcurrentLinkedQueue<>();
  private final Runnable loadListener;
  private int recordCount;
  private long byteCount;
  private volatile boolean isTimerLoading;

  DeferredRecords(Runnable loadListener) {
    this.loadListener = loadListener;
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  int getRecordCount() {
    return recordCount;
  }

  boolean isFull() {
    return recordCount >= MAX_RECORD_COUNT || byteCount >= MAX_BYTE_COUNT;
  }

  /**
   * Queues {@code record} if an earlier record of {@code key} waits, and returns whether it did.
   */
  boolean appendIfWaiting(ByteBuffer key, T record, int recordBytes, RecordPosition position) {
    Queue<Entry<T>> queue = queuesByKey.get(key);
    if (queue == null) return false;
    queue.add(
        new Entry<>(
            record,
            recordBytes,
            position.partition,
            position.offset,
            position.watermark,
            position.sequence));
    recordCount++;
    byteCount += recordBytes;
    return true;
  }

  /** Makes {@code record} the first waiting one of {@code key}. */
  void deferRecord(
      ByteBuffer key,
      T record,
      int recordBytes,
      RecordPosition position,
      CompletableFuture<?> load) {
    ByteBuffer keyCopy = ByteBuffer.allocate(key.remaining()).put(key).flip();
    queuesByKey.put(keyCopy, new ArrayDeque<>(2));
    appendIfWaiting(keyCopy, record, recordBytes, position);
    awaitLoad(keyCopy, load);
  }

  /** Makes {@link #pollLoadedKey} return {@code key} once {@code load} has completed. */
  void awaitLoad(ByteBuffer key, CompletableFuture<?> load) {
    var _ =
        load.whenComplete(
            (_, _) -> {
              loadedKeys.add(key);
              loadListener.run();
            });
  }

  /** Makes {@link #canFireTimers} false until {@code load} has completed. */
  void deferTimers(CompletableFuture<?> load) {
    isTimerLoading = true;
    var _ =
        load.whenComplete(
            (_, _) -> {
              isTimerLoading = false;
              loadListener.run();
            });
  }

  boolean canFireTimers() {
    return isEmpty() && !isTimerLoading;
  }

  @Nullable ByteBuffer pollLoadedKey() {
    return loadedKeys.poll();
  }

  /** Returns the first waiting record of {@code key}, or null. */
  @Nullable Entry<T> peekRecord(ByteBuffer key) {
    Queue<Entry<T>> queue = queuesByKey.get(key);
    return queue == null ? null : queue.peek();
  }

  Entry<T> removeRecord(ByteBuffer key) {
    Queue<Entry<T>> queue = Objects.requireNonNull(queuesByKey.get(key));
    if (queue.size() == 1) queuesByKey.remove(key);
    recordCount--;
    byteCount -= queue.element().byteCount();
    return queue.remove();
  }
}
