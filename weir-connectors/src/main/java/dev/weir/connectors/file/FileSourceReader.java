package dev.weir.connectors.file;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reads one task's files on the calling thread; the operating system reads ahead. */
final class FileSourceReader<T> implements SourceReader<T> {
  /** Files beyond this budget release their buffers after each read. */
  private static final int MAX_RETAINED_BYTES = 2 << 20;

  private final Map<Integer, FileCursor<T>> cursorsByPartition = new HashMap<>();
  private int retainedBytes;

  /** Adds a cursor that has no releasable bytes. */
  void addCursor(int partition, FileCursor<T> cursor) {
    cursorsByPartition.put(partition, cursor);
  }

  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    FileCursor<T> cursor = getCursor(partition);
    retainedBytes -= cursor.countReleasableBytes();
    ReadStatus status = cursor.readRecords(maxRecordCount, consumer);
    if (retainedBytes + cursor.countReleasableBytes() > MAX_RETAINED_BYTES) cursor.releaseBuffer();
    retainedBytes += cursor.countReleasableBytes();
    return status;
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    return getCursor(partition).getPosition(partition);
  }

  @Override
  public void close() {
    cursorsByPartition.values().forEach(FileCursor::releaseResources);
  }

  private FileCursor<T> getCursor(int partition) {
    return Objects.requireNonNull(cursorsByPartition.get(partition), "unassigned partition");
  }
}
