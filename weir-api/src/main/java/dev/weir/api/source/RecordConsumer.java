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
   * Raises the partition's clock between two records, for an input that has a clock of its own. The
   * reader must repeat each such call at the same point of a replay; see {@link
   * EventTime#fromInputClock}.
   */
  default void acceptClock(long clock) {
    throw new JobHaltedException(
        "The input has a clock, but its RecordConsumer lacks acceptClock. A source that wraps another must forward that method, and a table or an import cannot read such an input.");
  }

  /**
   * Receives a record of a table's reread; see {@link Source#getRereadHistory}.
   *
   * @param offset that of the reader's position, which a reread does not move
   * @param record a change of which only the key, and whether it has a row, are used
   */
  default void acceptRereadRecord(long offset, T record) {
    throw createRereadFailure();
  }

  /**
   * Like {@link #acceptRereadRecord}, for a record with an invalid value. Compaction removes the
   * earlier changes of its key for it, so the table may have missed one.
   *
   * @param record a change of which only the key is used
   * @param gapOffset no unverified gap starts between this offset and the record; -1 if none
   *     precedes the record
   * @param isFirstLoad whether no stream has read the partition's rows yet
   */
  default void acceptInvalidRereadRecord(
      long offset, T record, long gapOffset, boolean isFirstLoad) {
    throw createRereadFailure();
  }

  private static JobHaltedException createRereadFailure() {
    return new JobHaltedException(
        "A table must be reread, but its RecordConsumer lacks acceptRereadRecord or acceptInvalidRereadRecord. A source that wraps another must forward those methods and getRereadHistory.");
  }

  /** Names the record whose format has thrown. The reader throws that exception next. */
  default void setFailedOffset(long offset) {}
}
