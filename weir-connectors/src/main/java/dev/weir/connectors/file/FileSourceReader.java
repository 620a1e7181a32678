package dev.weir.connectors.file;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;

/** Reads one task's files on the calling thread; the operating system reads ahead. */
final class FileSourceReader<T> implements SourceReader<T> {
  private final Map<Integer, FileCursor<T>> cursorsByPartition;

  FileSourceReader(Map<Integer, FileCursor<T>> cursorsByPartition) {
    this.cursorsByPartition = cursorsByPartition;
  }

  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    return getCursor(partition).readRecords(maxRecordCount, consumer);
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    return getCursor(partition).getPosition(partition);
  }

  /** No file stays open between reads. */
  @Override
  public void close() {}

  private FileCursor<T> getCursor(int partition) {
    return Objects.requireNonNull(cursorsByPartition.get(partition), "unassigned partition");
  }
}
