package dev.weir.api.internal.operator;

import dev.weir.api.AggregateFunction;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the first {@code maxCount} records in the order of {@code comparator}, as a sorted list.
 */
public record TopAggregate<T>(int maxCount, Comparator<? super T> comparator, Codec<T> codec)
    implements AggregateFunction<T, List<T>> {
  private static final int USUAL_RECORD_BYTES = 64;

  @Override
  public List<T> createAccumulator() {
    return new ArrayList<>(1);
  }

  @Override
  public List<T> addRecord(List<T> records, T record) {
    if (records.size() == maxCount) {
      if (compareRecords(record, records.getLast()) >= 0) return records;
      records.removeLast();
    }
    int index = Collections.binarySearch(records, record, this::compareRecords);
    records.add(index < 0 ? ~index : index, record);
    return records;
  }

  @Override
  public List<T> mergeAccumulators(List<T> first, List<T> second) {
    for (T record : second) addRecord(first, record);
    return first;
  }

  /** An aggregate sees no positions, so only the encodings can decide a tie. */
  private int compareRecords(T first, T second) {
    int order = comparator.compare(first, second);
    return order != 0 ? order : Arrays.compareUnsigned(encodeRecord(first), encodeRecord(second));
  }

  private byte[] encodeRecord(T record) {
    ByteArrayOutput output = new ByteArrayOutput(USUAL_RECORD_BYTES);
    codec.writeValue(record, output);
    return output.toByteArray();
  }

  @Override
  public Codec<List<T>> getAccumulatorCodec() {
    return new WrapperCodec<T, List<T>>(
        "top[count=" + maxCount + "]:",
        codec,
        (records, recordCodec, output) -> {
          output.writeVarLong(records.size());
          for (T record : records) recordCodec.writeValue(record, output);
        },
        (recordCodec, input) -> {
          int count = (int) input.readVarLong();
          List<T> records = new ArrayList<>(count);
          while (records.size() < count) records.add(recordCodec.readValue(input));
          return records;
        });
  }
}
