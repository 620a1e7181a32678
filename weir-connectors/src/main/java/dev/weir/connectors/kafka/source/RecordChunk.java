package dev.weir.connectors.kafka.source;

import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.RecordConsumer;
import dev.weir.connectors.text.RecordDecoder;

/** A contiguous range of one partition's log. After it is queued, only the task thread uses it. */
interface RecordChunk {
  /** The result of {@link #readRecords} when the consumer has refused a record. */
  int REFUSED = -1;

  /** The value length of a record whose value is null. */
  int NULL_LENGTH = -1;

  /**
   * Passes the next records to {@code consumer}, and advances {@code position} over them and over
   * the markers and aborted records among them.
   *
   * @return the number of records consumed, at most {@code maxRecordCount}, or {@link #REFUSED}
   */
  <T> int readRecords(
      ReadPosition position,
      int maxRecordCount,
      RecordDecoder<T> decoder,
      RecordConsumer<T> consumer);

  boolean isExhausted();

  /** Returns the memory that the chunk holds. The value never changes. */
  int getSizeBytes();

  /** Recycles the chunk's memory. */
  default void releaseMemory() {}

  /** Decodes one record value, and returns whether {@code consumer} consumed it. */
  static <T> boolean emitRecord(
      long offset,
      byte[] bytes,
      int valueIndex,
      int valueLength,
      RecordDecoder<T> decoder,
      RecordConsumer<T> consumer) {
    if (valueLength == NULL_LENGTH) {
      return consumer.acceptInvalidRecord(offset, "the record value is null");
    }
    T record;
    try {
      record = decoder.decodeRecord(bytes, valueIndex, valueLength);
    } catch (InvalidRecordException exception) {
      return consumer.acceptInvalidRecord(offset, String.valueOf(exception.getMessage()));
    }
    return consumer.acceptRecord(offset, record);
  }
}
