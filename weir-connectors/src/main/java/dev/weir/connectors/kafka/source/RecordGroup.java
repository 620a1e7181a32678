package dev.weir.connectors.kafka.source;

import static dev.weir.api.internal.FormatResults.checkRecord;
import static dev.weir.api.internal.FormatResults.wrapCheckedException;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.RecordConsumer;
import dev.weir.connectors.registry.SchemaPendingException;
import dev.weir.connectors.text.RecordDecoder;
import org.jspecify.annotations.Nullable;

/**
 * A few located records of one array, which are decoded together and then passed on together. Each
 * loop is short, so the CPU overlaps its iterations (journal/throughput.md). One reader owns a
 * group.
 */
final class RecordGroup<T> {
  static final int MAX_RECORD_COUNT = 64;

  /** The value length of a record whose value is null. */
  static final int NULL_LENGTH = -1;

  /** Decodes a value, and may overwrite {@code previous}. Only a message has a timestamp. */
  @FunctionalInterface
  interface Decoder<T> {
    T decodeRecord(byte[] bytes, int offset, int length, long timestamp, @Nullable T previous)
        throws InvalidRecordException;
  }

  /** What the bytes that are decoded hold. */
  private enum Content {
    VALUE,
    /** What {@link KafkaMessage} reads. */
    MESSAGE
  }

  private final Content content;
  private final Decoder<T> decoder;
  private final long[] offsets = new long[MAX_RECORD_COUNT];
  private final long[] timestamps = new long[MAX_RECORD_COUNT];
  private final int[] valueIndexes = new int[MAX_RECORD_COUNT];
  private final int[] valueLengths = new int[MAX_RECORD_COUNT];
  private final @Nullable Object[] records = new Object[MAX_RECORD_COUNT];
  private final String[] failures = new String[MAX_RECORD_COUNT];

  private @Nullable SchemaPendingException awaitedLookup;

  /** What the decoder threw for the record at which {@link #decodeRecords} has stopped. */
  private @Nullable Throwable decoderFailure;

  private long failedOffset;

  private RecordGroup(Content content, Decoder<T> decoder) {
    this.content = content;
    this.decoder = decoder;
  }

  static <T> RecordGroup<T> forDecoder(RecordDecoder<T> decoder) {
    return new RecordGroup<>(
        Content.VALUE,
        (bytes, offset, length, _, _) -> decoder.decodeRecord(bytes, offset, length));
  }

  static <T> RecordGroup<T> forMessages(Decoder<T> decoder) {
    return new RecordGroup<>(Content.MESSAGE, decoder);
  }

  static <T> RecordGroup<T> forBinary(InputFormat<T> format) {
    return new RecordGroup<>(
        Content.VALUE,
        (bytes, offset, length, _, previous) ->
            previous == null
                ? format.decodeBinary(bytes, offset, length)
                : format.decodeBinary(bytes, offset, length, previous));
  }

  /** Returns whether {@link #setRecord} takes a record's key and headers along with its value. */
  boolean readsMessages() {
    return content == Content.MESSAGE;
  }

  /** Returns, once, the schema look-up for which {@link #emitRecords} has stopped early. */
  @Nullable SchemaPendingException pollAwaitedLookup() {
    SchemaPendingException lookup = awaitedLookup;
    if (lookup != null) awaitedLookup = null;
    return lookup;
  }

  void setRecord(int index, long offset, int valueIndex, int valueLength) {
    offsets[index] = offset;
    valueIndexes[index] = valueIndex;
    valueLengths[index] = valueLength;
  }

  void setTimestamp(int index, long timestamp) {
    timestamps[index] = timestamp;
  }

  /** Returns the offset of the record whose decoder's exception was thrown last. */
  long getFailedOffset() {
    return failedOffset;
  }

  long getOffset(int index) {
    return offsets[index];
  }

  /**
   * Passes on the first {@code count} records, and returns how many {@code consumer} consumed. A
   * decoder's exception is thrown only after the earlier records, so grouping changes no outcome.
   */
  @SuppressWarnings("unchecked")
  int emitRecords(byte[] bytes, int count, RecordConsumer<T> consumer) {
    int decodedCount = decodeRecords(bytes, count);
    Throwable failure = decoderFailure;
    if (failure != null) decoderFailure = null;
    for (int index = 0; index < decodedCount; index++) {
      T record = (T) records[index];
      boolean isConsumed =
          record == null
              ? consumer.acceptInvalidRecord(offsets[index], failures[index])
              : consumer.acceptRecord(offsets[index], record);
      if (!isConsumed) return index;
    }
    if (failure == null) return decodedCount;
    failedOffset = offsets[decodedCount];
    consumer.setFailedOffset(failedOffset);
    if (failure instanceof Error error) throw error;
    throw (RuntimeException) failure;
  }

  /** Returns {@code count}, or the index of a record that has failed or waits for its schema. */
  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  private int decodeRecords(byte[] bytes, int count) {
    for (int index = 0; index < count; index++) {
      T previous = (T) records[index];
      try {
        if (valueLengths[index] == NULL_LENGTH)
          throw new InvalidRecordException("the record value is null");
        T record =
            decoder.decodeRecord(
                bytes, valueIndexes[index], valueLengths[index], timestamps[index], previous);
        checkRecord(record);
        if (record != previous) records[index] = record;
      } catch (InvalidRecordException exception) {
        records[index] = null;
        failures[index] = describeFailure(exception, bytes, index);
      } catch (SchemaPendingException pending) {
        awaitedLookup = pending;
        return index;
      } catch (Throwable failure) {
        decoderFailure = failure instanceof Error ? failure : wrapCheckedException(failure);
        return index;
      }
    }
    return count;
  }

  private String describeFailure(InvalidRecordException failure, byte[] bytes, int index) {
    String detail = String.valueOf(failure.getMessage());
    if (content != Content.VALUE) return detail;
    return RecordDecoding.describeUnexpectedPrefix(
        detail, bytes, valueIndexes[index], valueLengths[index]);
  }
}
