package dev.weir.api.internal.operator;

import dev.weir.api.AggregateFunction;
import dev.weir.api.codec.Codec;
import java.util.Arrays;
import java.util.List;

/** Extends a job's aggregate by {@code countLength} distinct counts, which only merges change. */
public record CountingAggregate<T, A>(AggregateFunction<? super T, A> aggregate, int countLength)
    implements AggregateFunction<T, CountingAggregate.Accumulator<A>> {
  private static final long[] NO_COUNTS = {};

  /** The job's accumulator, and the counts. */
  public static final class Accumulator<A> {
    private A value;

    /** Empty while all counts are zero. */
    private long[] counts;

    private Accumulator(A value, long[] counts) {
      this.value = value;
      this.counts = counts;
    }

    public A getValue() {
      return value;
    }
  }

  public List<Long> listCounts(Accumulator<A> accumulator) {
    return Arrays.stream(Arrays.copyOf(accumulator.counts, countLength)).boxed().toList();
  }

  /** Returns an accumulator in which count {@code firstIndex + i} is bit i of {@code mask}. */
  Accumulator<A> createIncrement(int firstIndex, long mask) {
    long[] counts = new long[countLength];
    for (long bits = mask; bits != 0; bits &= bits - 1)
      counts[firstIndex + Long.numberOfTrailingZeros(bits)] = 1;
    return new Accumulator<>(aggregate.createAccumulator(), counts);
  }

  @Override
  public Accumulator<A> createAccumulator() {
    return new Accumulator<>(aggregate.createAccumulator(), NO_COUNTS);
  }

  @Override
  public Accumulator<A> addRecord(Accumulator<A> accumulator, T record) {
    accumulator.value = aggregate.addRecord(accumulator.value, record);
    return accumulator;
  }

  @Override
  public Accumulator<A> mergeAccumulators(Accumulator<A> first, Accumulator<A> second) {
    first.value = aggregate.mergeAccumulators(first.value, second.value);
    if (first.counts.length < second.counts.length) first.counts = new long[countLength];
    for (int index = 0; index < second.counts.length; index++)
      first.counts[index] += second.counts[index];
    return first;
  }

  @Override
  public Codec<Accumulator<A>> getAccumulatorCodec() {
    return new WrapperCodec<A, Accumulator<A>>(
        "distinct-counts[length=" + countLength + "]:",
        aggregate.getAccumulatorCodec(),
        (accumulator, codec, output) -> {
          output.writeVarLong(accumulator.counts.length);
          for (long count : accumulator.counts) output.writeVarLong(count);
          codec.writeValue(accumulator.value, output);
        },
        (codec, input) -> {
          long[] counts = new long[(int) input.readVarLong()];
          for (int index = 0; index < counts.length; index++) counts[index] = input.readVarLong();
          return new Accumulator<>(codec.readValue(input), counts);
        });
  }
}
