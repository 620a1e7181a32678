package dev.weir.runtime.task;

import dev.weir.runtime.exchange.RecordPosition;
import java.nio.ByteBuffer;
import java.time.Duration;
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
 *
 * <p>Records that share a read cost no further time at the store, so the limit on reads is far
 * below that on records. One key's backlog then leaves space for the other keys.
 */
final class DeferredRecords<T> {
  private static final int MAX_LOAD_COUNT = 2048;
  private static final int MAX_RECORD_COUNT = 32_768;
  private static final int MAX_BYTE_COUNT = 1 << 20;

  /** For how long watermarks are skipped, before one stops the input and waits for the records. */
  private static final long MAX_SKIP_NANOS = Duration.ofSeconds(1).toNanos();

  /** A record with its encoded size and its position. */
  record Entry<T>(
      T record, int byteCount, int partition, long offset, long watermark, long sequence) {}

  private static final class KeyQueue<T> {
    final Queue<Entry<T>> entries = new ArrayDeque<>(2);

    /** The loads that count against the limit; at most one for each entry. */
    int loadCount;

    @Nullable CompletableFuture<?> latestLoad;
  }

  private final Map<ByteBuffer, KeyQueue<T>> queuesByKey = new HashMap<>();
  private final Queue<ByteBuffer> loadedKeys = new ConcurrentLinkedQueue<>();
  private final Runnable loadListener;
  private int recordCount;
  private int loadCount;
  private long byteCount;
  private boolean isSkippingWatermarks;
  private long skipStartNanos;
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
    return loadCount >= MAX_LOAD_COUNT
        || recordCount >= MAX_RECORD_COUNT
        || byteCount >= MAX_BYTE_COUNT;
  }

  /**
   * Queues {@code record} if an earlier record of {@code key} waits, and returns whether it did.
   */
  boolean appendIfWaiting(ByteBuffer key, T record, int recordBytes, RecordPosition position) {
    KeyQueue<T> queue = queuesByKey.get(key);
    if (queue == null) return false;
    queue.entries.add(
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
    queuesByKey.put(keyCopy, new KeyQueue<>());
    appendIfWaiting(keyCopy, record, recordBytes, position);
    countLoad(keyCopy, load);
    awaitLoad(keyCopy, load);
  }

  /** Records that the last waiting record of {@code key} needs {@code load}. */
  @SuppressWarnings("ReferenceEquality")
  void countLoad(ByteBuffer key, CompletableFuture<?> load) {
    KeyQueue<T> queue = Objects.requireNonNull(queuesByKey.get(key));
    if (load == queue.latestLoad) return;
    queue.latestLoad = load;
    queue.loadCount++;
    loadCount++;
  }

  /** Makes {@link #pollLoadedKey} return {@code key} again; its first record needs no load. */
  void requeueKey(ByteBuffer key) {
    loadedKeys.add(key);
  }

  /**
   * Returns whether a watermark at {@code nowNanos} is left to a later one, because it would stop
   * the input until all records are processed.
   */
  boolean trySkipWatermark(long nowNanos) {
    if (!isSkippingWatermarks) skipStartNanos = nowNanos;
    isSkippingWatermarks = !isEmpty();
    return isSkippingWatermarks && nowNanos - skipStartNanos < MAX_SKIP_NANOS;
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
    KeyQueue<T> queue = queuesByKey.get(key);
    return queue == null ? null : queue.entries.peek();
  }

  Entry<T> removeRecord(ByteBuffer key) {
    KeyQueue<T> queue = Objects.requireNonNull(queuesByKey.get(key));
    Entry<T> entry = queue.entries.remove();
    if (queue.entries.isEmpty()) queuesByKey.remove(key);
    if (queue.loadCount > queue.entries.size()) {
      queue.loadCount--;
      loadCount--;
    }
    recordCount--;
    byteCount -= entry.byteCount();
    return entry;
  }
}
