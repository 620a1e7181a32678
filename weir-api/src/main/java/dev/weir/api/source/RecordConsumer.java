package dev.weir.api.source;

/**
 * Receives the records of one partition. A method that returns false has not consumed the record:
 * the reader must return at once, with its position still at that record.
 */
public interface RecordConsumer<T> {
  boolean acceptRecord(long offset, T record);

  boolean acceptInvalidRecord(long offset, String detail);

  /** Names the record whose format has thrown. The reader throws that exception next. */
  default void setFailedOffset(long offset) {}
}
