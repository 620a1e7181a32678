package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.internal.Pane;
import dev.weir.api.internal.operator.CountingAggregate;
import dev.weir.api.internal.operator.DistinctValueOperator;
import dev.weir.api.internal.operator.GroupEnd;
import dev.weir.api.internal.operator.GroupOperatorFactory;
import dev.weir.api.internal.operator.KeyAndValue;
import dev.weir.api.internal.operator.OperatorRuntime;
import dev.weir.api.internal.operator.RecordBatch;
import dev.weir.api.internal.operator.RunningAggregateOperator;
import dev.weir.api.internal.operator.TopOperator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/**
 * A keyed stream whose results are updated as records arrive, and written as upserts. A method's
 * {@code name} identifies the saved state, and its functions may serve several threads.
 */
public final class GroupedStream<K, T> {
  /** Builds the row of the record that has {@code rank}, which counts from 1. */
  @FunctionalInterface
  public interface RankFunction<K, T, R> {
    R createResult(K key, int rank, T record);
  }

  /** Builds a row from an accumulator and distinct counts, in the order of their declaration. */
  @FunctionalInterface
  public interface DistinctFunction<K, A, R> {
    R createResult(K key, A accumulator, List<Long> distinctCounts);
  }

  private static final AggregateFunction<Long, Long> MASK_UNION =
      Aggregates.reduceRecords(Long.class, 0L, mask -> mask, (first, second) -> first | second);

  private final DataStream<T> input;
  private final Partitioning<K, T> partitioning;
  private final GroupEnd<K> end;

  GroupedStream(DataStream<T> input, Partitioning<K, T> partitioning, GroupEnd<K> end) {
    this.input = input;
    this.partitioning = partitioning;
    this.end = end;
  }

  /** Keeps one row for each key. Records are aggregated before the shuffle, as in a window. */
  public <A, R> UpsertResults<T, R> aggregateRecords(
      String name,
      AggregateFunction<? super T, A> aggregate,
      BiFunction<? super K, ? super A, ? extends R> function) {
    TimedResultStream<T, T> records = separateLateRecords(name);
    return mergePanes(name, records, createPanes(records, aggregate), aggregate, function);
  }

  /**
   * Keeps one row for each key, with exact distinct counts. Each value is a key of the function
   * {@code NAME-distinct-INDEX}, so one group's values are spread over all tasks and may exceed
   * memory.
   */
  public <A, R> UpsertResults<T, R> aggregateRecords(
      String name,
      AggregateFunction<? super T, A> aggregate,
      List<? extends DistinctValues<T, ?>> distinctValues,
      DistinctFunction<? super K, ? super A, ? extends R> function) {
    CountingAggregate<T, A> counting =
        new CountingAggregate<>(
            aggregate, distinctValues.stream().mapToInt(values -> values.filters().size()).sum());
    TimedResultStream<T, T> records = separateLateRecords(name);
    var panes = createPanes(records, counting);
    int countIndex = 0;
    for (int index = 0; index < distinctValues.size(); index++) {
      DistinctValues<T, ?> values = distinctValues.get(index);
      panes =
          panes.unionWith(
              countValues(name + "-distinct-" + index, records, values, counting, countIndex));
      countIndex += values.filters().size();
    }
    return mergePanes(
        name,
        records,
        panes,
        counting,
        (key, merged) ->
            function.createResult(key, merged.getValue(), counting.listCounts(merged)));
  }

  /**
   * Keeps a row for each of a key's {@code count} records with the highest scores. The rank belongs
   * into the key columns. Equal scores are ranked as {@link KeyedStream#sortByTime} orders equal
   * times. A record costs logarithmic time, and a checkpoint writes all rows of a changed key.
   */
  public <R> UpsertResults<T, R> selectTop(
      String name,
      int count,
      ToLongFunction<? super T> scoreSelector,
      RankFunction<? super K, ? super T, ? extends R> function) {
    if (count < 1)
      throw new ConfigurationException("Invalid count=%d: expected at least 1".formatted(count));
    TimedResultStream<T, T> records = separateLateRecords(name);
    // The complement reverses the order of the scores without an overflow.
    BufferedInput<K, T> buffered =
        new KeyedStream<>(records, partitioning)
            .createInput(
                record -> ~scoreSelector.applyAsLong(record),
                /* isEventTime= */ false,
                /* ordersTies= */ true);
    DataStream<R> rows =
        buffered.applyOperator(
            name,
            buffered.createBatches(name, /* isRight= */ false),
            (GroupOperatorFactory<K, Pane<K, RecordBatch>, R>)
                registry ->
                    new TopOperator<K, T, R>(
                        registry, end, partitioning.recordCodec(), count, function));
    return new UpsertResults<>(rows, new LateRecords<>(records.getLateRecords()));
  }

  /** Decides lateness before any combiner, while a record still has its own watermark. */
  private TimedResultStream<T, T> separateLateRecords(String name) {
    OutputTag<T> lateTag = new OutputTag<>("late-records");
    FunctionStream<T> records =
        input.applyFunction(
            name,
            (record, context) -> {
              if (end.isBounded() && end.isLate(selectKey(record), context.getRecordWatermark())) {
                OperatorRuntime.emitLateRecord(context, lateTag, record);
              } else {
                context.emitRecord(record);
              }
            });
    DataStream<T> lateRecords = records.getSideOutput(lateTag);
    return new TimedResultStream<>(
        records,
        end.isBounded()
            ? LateRecords.requireConsumer(lateRecords, "grouping", name)
            : new LateRecords<>(lateRecords));
  }

  private K selectKey(T record) {
    return Pane.checkKey(partitioning.keySelector().apply(record));
  }

  private <A> DataStream<Pane<K, A>> createPanes(
      DataStream<T> records, AggregateFunction<? super T, A> aggregate) {
    return records.mapRecords(
        record ->
            Pane.createUntimed(
                selectKey(record), aggregate.addRecord(aggregate.createAccumulator(), record)));
  }

  private <V, A> DataStream<Pane<K, CountingAggregate.Accumulator<A>>> countValues(
      String name,
      DataStream<T> records,
      DistinctValues<T, V> values,
      CountingAggregate<T, A> counting,
      int firstCountIndex) {
    DataStream<Pane<KeyAndValue<K, V>, Long>> masks =
        records.applyFunction(
            name,
            (record, context) -> {
              long mask = values.computeMask(record);
              if (mask == 0) return;
              V value = values.selector().apply(record);
              context.emitRecord(
                  Pane.createUntimed(new KeyAndValue<>(selectKey(record), value), mask));
            });
    Codec<KeyAndValue<K, V>> keyCodec =
        KeyAndValue.createCodec(partitioning.keyCodec(), values.codec());
    return WindowedStream.shufflePanes(name, masks, keyCodec, MASK_UNION)
        .applyFunction(
            name,
            (GroupOperatorFactory<
                    KeyAndValue<K, V>,
                    Pane<KeyAndValue<K, V>, Long>,
                    Pane<K, CountingAggregate.Accumulator<A>>>)
                registry ->
                    new DistinctValueOperator<K, V, A>(registry, end, counting, firstCountIndex));
  }

  private <A, R> UpsertResults<T, R> mergePanes(
      String name,
      TimedResultStream<T, T> records,
      DataStream<Pane<K, A>> panes,
      AggregateFunction<?, A> aggregate,
      BiFunction<? super K, ? super A, ? extends R> function) {
    DataStream<R> rows =
        WindowedStream.shufflePanes(name, panes, partitioning.keyCodec(), aggregate)
            .applyFunction(
                name,
                (GroupOperatorFactory<K, Pane<K, A>, R>)
                    registry ->
                        new RunningAggregateOperator<K, A, R>(registry, end, aggregate, function));
    return new UpsertResults<>(rows, new LateRecords<>(records.getLateRecords()));
  }
}
