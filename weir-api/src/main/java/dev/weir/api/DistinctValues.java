package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Describes exact counts of the distinct values that {@code selector} returns: one for each filter,
 * over the records that pass it. Values are equal if their encodings are, as keys are.
 */
public record DistinctValues<T, V>(
    Function<? super T, ? extends V> selector, Codec<V> codec, List<Predicate<T>> filters) {
  public DistinctValues {
    filters = List.copyOf(filters);
    if (filters.isEmpty() || filters.size() > Long.SIZE) {
      throw new ConfigurationException(
          "Invalid filter count=%d: expected 1 to %d".formatted(filters.size(), Long.SIZE));
    }
  }

  /** Returns one count over all records, with the codec of {@link Codecs#forClass}. */
  public static <T, V> DistinctValues<T, V> fromSelector(
      Function<? super T, ? extends V> selector, Class<V> type) {
    return new DistinctValues<T, V>(selector, Codecs.forClass(type), List.of(_ -> true));
  }

  /** Returns one count for each of {@code newFilters} instead. They share the stored values. */
  public DistinctValues<T, V> withFilters(List<Predicate<T>> newFilters) {
    return new DistinctValues<>(selector, codec, newFilters);
  }

  /** Returns a mask whose bit i is set if {@code record} passes filter i. */
  long computeMask(T record) {
    long mask = 0;
    for (int index = 0; index < filters.size(); index++) {
      if (filters.get(index).test(record)) mask |= 1L << index;
    }
    return mask;
  }
}
