package dev.weir.connectors.kafka.source;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.RecordConsumer;
import dev.weir.connectors.text.RecordDecoder;
import java.nio.ByteBuffer;
import java.util.Objects;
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

  /** Decodes a value, and may overwrite {@code previous}. */
  @FunctionalInterface
  private interface Decoder<T> {
    T decodeRecord(byte[] bytes, int offset, int length, @Nullable T previous)
        throws InvalidRecordException;
  }

  private final Decoder<T> decoder;
  private final long[] offsets = new long[MAX_RECORD_COUNT];
  private final int[] valueIndexes = new int[MAX_RECORD_COUNT];
  private final int[] valueLengths = new int[MAX_RECORD_COUNT];
  private final @Nullable Object[] records = new Object[MAX_RECORD_COUNT];
  private final String[] failures = new String[MAX_RECORD_COUNT];

  private RecordGroup(Decoder<T> decoder) {
    this.decoder = decoder;
  }

  static <T> RecordGroup<T> forDecoder(RecordDecoder<T> decoder) {
    return new RecordGroup<>(
        (bytes, offset, length, _) -> decoder.decodeRecord(bytes, offset, length));
  }

  static <T> RecordGroup<T> forBinary(InputFormat<T> format) {
    return new RecordGroup<>(
        (bytes, offset, length, previous) ->
            previous == null
                ? format.decodeBinary(bytes, offset, length)
                : format.decodeBinary(bytes, offset, length, previous));
  }

  void setRecord(int index, long offset, int valueIndex, int valueLength) {
    offsets[index] = offset;
    valueIndexes[index] = valueIndex;
    valueLengths[index] = valueLength;
  }

  long getOffset(int index) {
    return offsets[index];
  }

  /** Passes on the first {@code count} records, and returns how many {@code consumer} consumed. */
  @SuppressWarnings("unchecked")
  int emitRecords(byte[] bytes, int count, RecordConsumer<T> consumer) {
    decodeRecords(bytes, count);
    for (int index = 0; index < count; index++) {
      T record = (T) records[index];
      boolean isConsumed =
          record == null
              ? consumer.acceptInvalidRecord(offsets[index], failures[index])
              : consumer.acceptRecord(offsets[index], record);
      if (!isConsumed) return index;
    }
    return count;
  }

  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  private void decodeRecords(byte[] bytes, int count) {
    for (int index = 0; index < count; index++) {
      T previous = (T) records[index];
      try {
        if (valueLengths[index] == NULL_LENGTH)
          throw new InvalidRecordException("the record value is null");
        T record = decoder.decodeRecord(bytes, valueIndexes[index], valueLengths[index], previous);
        if (record != previous)
          records[index] = Objects.requireNonNull(record, "A format returned null");
      } catch (InvalidRecordException exception) {
        records[index] = null;
        failures[index] = describeFailure(exception, bytes, index);
      }
    }
  }

  /** Names the prefix of a zero byte and a 32-bit schema id, if the value has one. */
  private String describeFailure(InvalidRecordException failure, byte[] bytes, int index) {
    String detail = String.valueOf(failure.getMessage());
    if (valueLengths[index] <= 1 + Integer.BYTES || bytes[valueIndexes[index]] != 0) return detail;
    int schemaId = ByteBuffer.wrap(bytes).getInt(valueIndexes[index] + 1);
    if (schemaId <= 0) return detail;
    return ("%s; the value seems to start with the Confluent Schema Registry prefix (schema id"
            + " %d), which Weir does not remove")
        .formatted(detail, schemaId);
  }
}
