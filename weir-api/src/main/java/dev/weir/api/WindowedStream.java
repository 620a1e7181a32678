package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.CombinerNode;
import dev.weir.api.internal.Pane;
import dev.weir.api.internal.SessionWindowOperator;
import dev.weir.api.internal.SlidingWindowOperator;
import dev.weir.api.internal.operator.KeyAndValue;
import dev.weir.api.internal.operator.OperatorRuntime;
import dev.weir.api.window.TimeWindow;
import dev.weir.api.window.WindowFunction;
import dev.weir.api.window.Windows;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A stream that is grouped by a key of type {@code K} and by event-time window. */
public final class WindowedStream<K, T> {
  private record KeyAndTime<K>(K key, long time) {}

  private final DataStream<T> input;
  private final Function<? super T, ? extends K> keySelector;
  private final Codec<K> keyCodec;
  private final ToLongFunction<? super T> timestampSelector;
  private final Windows windows;

  WindowedStream(
      DataStream<T> input,
      Function<? super T, ? extends K> keySelector,
      Codec<K> keyCodec,
      ToLongFunction<? super T> timestampSelector,
      Windows windows) {
    this.input = input;
    this.keySelector = keySelector;
    this.keyCodec = keyCodec;
    this.timestampSelector = timestampSelector;
    this.windows = windows;
  }

  /**
   * Emits one result for each key and window. Records are aggregated before the shuffle, so a hot
   * key costs its task little. {@code name} identifies the saved state.
   */
  public <A, R> WindowResultStream<T, R> aggregateRecords(
      String name,
      AggregateFunction<? super T, A> aggregate,
      WindowFunction<? super K, ? super A, ? extends R> function) {
    OutputTag<T> lateTag = new OutputTag<>("late-records");
    FunctionStream<Pane<K, A>> panes =
        input.applyFunction(name, createPaneAssigner(aggregate, lateTag));
    DataStream<R> results =
        shufflePanes(name, panes, keyCodec, aggregate)
            .applyFunction(
                name,
                registry ->
                    switch (windows) {
                      case Windows.Sliding sliding ->
                          new SlidingWindowOperator<K, A, R>(
                              registry, sliding, aggregate, function);
                      case Windows.Sessions sessions ->
                          new SessionWindowOperator<K, A, R>(
                              registry, sessions, aggregate, function);
                    });
    return new WindowResultStream<>(name, results, panes.getSideOutput(lateTag));
  }

  /**
   * Emits the exact number of distinct values for each key and tumbling or sliding window. Each
   * value is a key of the function {@code NAME-distinct}, so one window's values are spread over
   * all tasks and may exceed memory. Values are equal if their encodings are.
   */
  public <V, R> WindowResultStream<T, R> countDistinct(
      String name,
      Function<? super T, ? extends V> valueSelector,
      Codec<V> valueCodec,
      WindowFunction<? super K, ? super Long, ? extends R> function) {
    if (!(windows instanceof Windows.Sliding(long sizeMillis, long slideMillis))) {
      throw new ConfigurationException(
          "The distinct count \"%s\" has session windows; expected tumbling or sliding windows"
              .formatted(name));
    }
    WindowResultStream<T, KeyAndTime<K>> values =
        input
            .windowByKey(
                record ->
                    new KeyAndValue<K, V>(keySelector.apply(record), valueSelector.apply(record)),
                KeyAndValue.createCodec(keyCodec, valueCodec),
                timestampSelector,
                windows)
            .aggregateRecords(
                name + "-distinct",
                Aggregates.countRecords(),
                (pair, window, _) -> new KeyAndTime<>(pair.key(), window.getMaxTimestamp()));
    DataStream<R> results =
        values
            .windowByKey(
                KeyAndTime::key,
                keyCodec,
                KeyAndTime::time,
                new Windows.Sliding(slideMillis, slideMillis))
            .<Long, R>aggregateRecords(
                name,
                Aggregates.countRecords(),
                (key, slide, count) ->
                    function.createResult(
                        key, new TimeWindow(slide.end() - sizeMillis, slide.end()), count))
            .discardLateRecords(); // A window's result is never late at its last time.
    return new WindowResultStream<>(name, results, values.getLateRecords());
  }

  /** Counts distinct values with the codec of {@link Codecs#forClass}. */
  public <V, R> WindowResultStream<T, R> countDistinct(
      String name,
      Function<? super T, ? extends V> valueSelector,
      Class<V> valueType,
      WindowFunction<? super K, ? super Long, ? extends R> function) {
    return countDistinct(name, valueSelector, Codecs.forClass(valueType), function);
  }

  /** Merges each task's panes of one key and interval, and partitions them by key. */
  static <K, A> KeyedStream<K, Pane<K, A>> shufflePanes(
      String name,
      DataStream<Pane<K, A>> panes,
      Codec<K> keyCodec,
      AggregateFunction<?, A> aggregate) {
    Pipeline pipeline = panes.pipeline;
    Combiner<Pane<K, A>> combiner = Pane.createCombiner(keyCodec, aggregate);
    return new FunctionStream<Pane<K, A>>(
            pipeline, pipeline.addNode(new CombinerNode<>(name, panes.ports, combiner)))
        .partitionByKey(
            Pane::getKey, keyCodec, Pane.<K, A>createCodec(aggregate.getAccumulatorCodec()));
  }

  /**
   * Decides lateness before the combiner, while a record still has its own watermark. The job
   * watermark is at most that, so no window of a record that is not late has fired.
   */
  private <A> RecordFunction<T, Pane<K, A>> createPaneAssigner(
      AggregateFunction<? super T, A> aggregate, OutputTag<T> lateTag) {
    boolean isSession = windows instanceof Windows.Sessions;
    long paneMillis =
        switch (windows) {
          case Windows.Sliding sliding -> sliding.slideMillis();
          case Windows.Sessions sessions -> sessions.gapMillis();
        };
    return (record, context) -> {
      long timestamp = timestampSelector.applyAsLong(record);
      long paneEnd = Math.addExact(timestamp, paneMillis - Math.floorMod(timestamp, paneMillis));
      if ((isSession ? timestamp : paneEnd - 1) < context.getRecordWatermark()) {
        OperatorRuntime.emitLateRecord(context, lateTag, record);
      } else {
        A accumulator = aggregate.addRecord(aggregate.createAccumulator(), record);
        context.emitRecord(
            new Pane<>(Pane.checkKey(keySelector.apply(record)), paneEnd, timestamp, accumulator));
      }
    };
  }
}
