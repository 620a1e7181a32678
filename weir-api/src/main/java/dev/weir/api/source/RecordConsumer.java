package dev.weir.api.source;

import dev.weir.api.JobHaltedException;

/**
 * Receives the records of one partition. A method that returns false has not consumed the record:
 * the reader must return at once, with its position still at that record.
 */
public interface RecordConsumer<T> {
  boolean acceptRecord(long offset, T record);

  boolean acceptInvalidRecord(long offset, String detail);

  /**
   * Receives a record of a table's reread; see {@link Source#getTableGeneration}.
   *
   * @param offset that of the reader's position, which a reread does not move
   * @param record a change of which only the key, and whether it has a row, are used
   */
  default void acceptRereadRecord(long offset, T record) {
    throw new JobHaltedException(
        "A table must be reread, but its RecordConsumer lacks acceptRereadRecord. A source that wraps another must forward that method and getTableGeneration.");
  }

  /** Names the record whose format has thrown. The reader throws that exception next. */
  default void setFailedOffset(long offset) {}
}
