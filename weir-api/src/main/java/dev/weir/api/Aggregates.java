package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.operator.TopAggregate;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Common aggregate functions. */
public final class Aggregates {
  /** The highest count of {@link #selectTop}, whose accumulator is decoded for each merge. */
  public static final int MAX_TOP_COUNT = 1000;

  private Aggregates() {}

  public static <T> AggregateFunction<T, Long> countRecords() {
    return sumLongs(_ -> 1);
  }

  /** Returns an exact sum: an overflow halts the job. */
  public static <T> AggregateFunction<T, Long> sumLongs(ToLongFunction<? super T> getter) {
    return new AggregateFunction<>() {
      @Override
      public Long createAccumulator() {
        return 0L;
      }

      @Override
      public Long addRecord(Long sum, T record) {
        return Math.addExact(sum, getter.applyAsLong(record));
      }

      @Override
      public Long mergeAccumulators(Long first, Long second) {
        return Math.addExact(first, second);
      }

      @Override
      public Codec<Long> getAccumulatorCodec() {
        return Codecs.LONG;
      }
    };
  }

  /**
   * Maps each record to an immutable accumulator and merges those, like {@link
   * java.util.stream.Collectors#reducing(Object, Function, BinaryOperator)}. The codec is derived
   * from {@code type}.
   *
   * @param identity the accumulator of no records
   * @param merger is associative and commutative, and changes neither argument
   */
  public static <T, A> AggregateFunction<T, A> reduceRecords(
      Class<A> type,
      A identity,
      Function<? super T, ? extends A> mapper,
      BinaryOperator<A> merger) {
    Codec<A> codec = Codecs.forClass(type);
    return new AggregateFunction<>() {
      @Override
      public A createAccumulator() {
        return identity;
      }

      @Override
      public A addRecord(A accumulator, T record) {
        return merger.apply(accumulator, mapper.apply(record));
      }

      @Override
      public A mergeAccumulators(A first, A second) {
        return merger.apply(first, second);
      }

      @Override
      public Codec<A> getAccumulatorCodec() {
        return codec;
      }
    };
  }

  /**
   * Returns the first {@code count} records in the order of {@code comparator}, as a sorted list.
   * Records that compare as equal are ordered by their encodings.
   */
  public static <T> AggregateFunction<T, List<T>> selectTop(
      int count, Comparator<? super T> comparator, Codec<T> codec) {
    if (count < 1 || count > MAX_TOP_COUNT) {
      throw new ConfigurationException(
          "Invalid count=%d: expected 1 to %d".formatted(count, MAX_TOP_COUNT));
    }
    return new TopAggregate<>(count, comparator, codec);
  }

  /** Selects the first records with the codec of {@link Codecs#forClass}. */
  public static <T> AggregateFunction<T, List<T>> selectTop(
      int count, Comparator<? super T> comparator, Class<T> type) {
    return selectTop(count, comparator, Codecs.forClass(type));
  }
}
