package dev.weir.api;

import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.change.ExtremeAggregate;
import dev.weir.api.internal.change.GroupAggregation;
import dev.weir.api.internal.change.InvertibleAggregate;
import dev.weir.api.internal.change.RetractableAggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link ChangeStream}, grouped by a key of type {@code G}. Declare the aggregates,
 * and then call {@link #aggregateRows}. An aggregate's name identifies its saved state.
 */
public final class GroupedRows<G, V> {
  private final ChangeStream<?, V> input;
  private final Function<? super V, ? extends @Nullable G> groupSelector;
  private final Class<G> groupType;
  private final List<RetractableAggregate<V, ?, ?>> aggregates = new ArrayList<>();

  GroupedRows(
      ChangeStream<?, V> input,
      Function<? super V, ? extends @Nullable G> groupSelector,
      Class<G> groupType) {
    this.input = input;
    this.groupSelector = groupSelector;
    this.groupType = groupType;
  }

  /** Declares an exact sum. The job halts if a checkpoint's sum does not fit into a long. */
  public GroupAggregate<Long> declareSum(String name, ToLongFunction<? super V> getter) {
    return addAggregate(InvertibleAggregate.<V>createSum(name, getter));
  }

  /** Declares the least value, in the order of {@link dev.weir.api.state.KeyEncoding#forClass}. */
  public <T> GroupAggregate<T> declareMinimum(
      String name, Function<? super V, ? extends T> getter, Class<T> type) {
    return addAggregate(new ExtremeAggregate<V, T>(name, getter, type, /* isMaximum= */ false));
  }

  /** Declares the greatest value, in the order of {@link #declareMinimum}. */
  public <T> GroupAggregate<T> declareMaximum(
      String name, Function<? super V, ? extends T> getter, Class<T> type) {
    return addAggregate(new ExtremeAggregate<V, T>(name, getter, type, /* isMaximum= */ true));
  }

  /**
   * Declares a job's own aggregate. {@code mapper} returns the immutable accumulator of one row.
   *
   * @param adder is associative and commutative, and changes neither argument
   * @param subtractor exactly undoes {@code adder}, which floating-point arithmetic does not
   */
  public <A> GroupAggregate<A> declareAggregate(
      String name,
      Function<? super V, ? extends A> mapper,
      Class<A> type,
      BinaryOperator<A> adder,
      BinaryOperator<A> subtractor) {
    return addAggregate(
        new InvertibleAggregate<V, A, A>(
            name, mapper, Codecs.forClass(type), adder, subtractor, (_, total) -> total));
  }

  private <R> GroupAggregate<R> addAggregate(RetractableAggregate<V, ?, R> aggregate) {
    if (aggregates.stream().anyMatch(other -> other.name().equals(aggregate.name())))
      throw new ConfigurationException(
          "The aggregate \"%s\" is declared twice".formatted(aggregate.name()));
    aggregates.add(aggregate);
    return aggregate;
  }

  /** Has the result of {@code mapper} for each group. A group without rows is deleted. */
  public <R> ChangeStream<G, R> aggregateRows(
      String name, Class<R> resultType, Function<RowGroup<G>, ? extends R> mapper) {
    var aggregation =
        new GroupAggregation<G, V, R>(
            name, groupSelector, Codecs.forClass(groupType), List.copyOf(aggregates), mapper);
    return new ChangeStream<>(name, addFunctions(input, aggregation), groupType, resultType);
  }

  private <K, R> DataStream<TableChange<G, R>> addFunctions(
      ChangeStream<K, V> rows, GroupAggregation<G, V, R> aggregation) {
    return aggregation.addFunctions(
        rows.convertRows((_, row) -> aggregation.createContribution(row)), rows.codecs);
  }
}
