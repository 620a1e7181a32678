package dev.weir.connectors.file;

import dev.weir.api.internal.HeapBudget;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads one task's files on the calling thread; the operating system reads ahead. Only the search
 * for a distant record runs on another thread.
 */
final class FileSourceReader<T> implements SourceReader<T> {
  /** Files beyond this budget release their buffers after each read. */
  private static final int MAX_RETAINED_BYTES = 2 << 20;

  /** The same budget for all readers of the process together. */
  private static final long MAX_PROCESS_BYTES = HeapBudget.KAFKA_INPUT.getLimitBytes() / 2;

  private static final AtomicLong PROCESS_BYTES = new AtomicLong();

  /** The part of {@link #PROCESS_BYTES} that is headers and decoders. */
  private static final AtomicLong PROCESS_TEXT_BYTES = new AtomicLong();

  private final Map<Integer, FileCursor<T>> cursorsByPartition = new HashMap<>();
  private int retainedBytes;
  private long textBytes;

  /** It has one thread, and so one more read buffer, and only while it is in use. */
  private final ExecutorService longReadExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("weir-file-scan").factory());

  Executor getLongReadExecutor() {
    return longReadExecutor;
  }

  /** Adds a cursor that has no releasable bytes. */
  void addCursor(int partition, FileCursor<T> cursor) {
    cursorsByPartition.put(partition, cursor);
    retainTextWithinBudget(cursor);
  }

  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    FileCursor<T> cursor = getCursor(partition);
    addRetainedBytes(-cursor.countReleasableBytes());
    addTextBytes(-cursor.countTextBytes());
    ReadStatus status = cursor.readRecords(partition, maxRecordCount, consumer);
    retainTextWithinBudget(cursor);
    long freeBytes =
        Math.min(MAX_RETAINED_BYTES - retainedBytes, MAX_PROCESS_BYTES - PROCESS_BYTES.get());
    if (cursor.countReleasableBytes() > freeBytes) cursor.releaseBuffer();
    addRetainedBytes(cursor.countReleasableBytes());
    return status;
  }

  /** Parsed headers may fill 1/4 of the budget, and compact ones 3/4. */
  private void retainTextWithinBudget(FileCursor<T> cursor) {
    long freeBytes =
        Math.min(
            MAX_PROCESS_BYTES / 4 - PROCESS_TEXT_BYTES.get(),
            MAX_PROCESS_BYTES - PROCESS_BYTES.get());
    if (cursor.countTextBytes() > freeBytes) cursor.compactText();
    if (cursor.countTextBytes() > MAX_PROCESS_BYTES / 4 * 3 - PROCESS_TEXT_BYTES.get())
      cursor.releaseText();
    addTextBytes(cursor.countTextBytes());
  }

  private void addTextBytes(long byteCount) {
    textBytes += byteCount;
    PROCESS_TEXT_BYTES.addAndGet(byteCount);
    PROCESS_BYTES.addAndGet(byteCount);
  }

  private void addRetainedBytes(int byteCount) {
    retainedBytes += byteCount;
    PROCESS_BYTES.addAndGet(byteCount);
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    return getCursor(partition).getPosition(partition);
  }

  @Override
  public void close() {
    addRetainedBytes(-retainedBytes);
    addTextBytes(-textBytes);
    cursorsByPartition.values().forEach(FileCursor::releaseResources);
  }

  private FileCursor<T> getCursor(int partition) {
    return Objects.requireNonNull(cursorsByPartition.get(partition), "unassigned partition");
  }
}
