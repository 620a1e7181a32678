package dev.weir.connectors.kafka.source;

import dev.weir.api.source.RecordConsumer;

/** A contiguous range of one partition's log. After it is queued, only the task thread reads it. */
interface RecordChunk {
  /** The result of {@link #readRecords} when a record is refused or must wait for memory. */
  int BLOCKED = -1;

  /**
   * Passes the next records to {@code consumer}, and advances {@code position} over them and over
   * the markers and aborted records among them.
   *
   * @return the number of records consumed, at most {@code maxRecordCount}, or {@link #BLOCKED}
   */
  <T> int readRecords(
      ReadPosition position, int maxRecordCount, RecordGroup<T> group, RecordConsumer<T> consumer);

  boolean isExhausted();

  /** Returns the memory that the chunk holds. The value never changes. */
  int getSizeBytes();

  /** Recycles the chunk's memory. */
  default void releaseMemory() {}
}
