package dev.weir.api;

import dev.weir.api.codec.Codec;
import dev.weir.api.graph.CombinerNode;
import dev.weir.api.internal.Pane;
import dev.weir.api.internal.SessionWindowOperator;
import dev.weir.api.internal.SlidingWindowOperator;
import dev.weir.api.window.WindowFunction;
import dev.weir.api.window.Windows;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A stream that is grouped by a key of type {@code K} and by event-time window. */
public final class WindowedStream<K, T> {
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
    Pipeline pipeline = input.pipeline;
    OutputTag<T> lateTag = new OutputTag<>("late-records");
    FunctionStream<Pane<K, A>> panes =
        input.applyFunction(name, createPaneAssigner(aggregate, lateTag));
    Combiner<Pane<K, A>> combiner = Pane.createCombiner(keyCodec, aggregate);
    DataStream<R> results =
        new FunctionStream<Pane<K, A>>(
                pipeline, pipeline.addNode(new CombinerNode<>(name, panes.ports, combiner)))
            .partitionByKey(
                Pane::getKey, keyCodec, Pane.<K, A>createCodec(aggregate.getAccumulatorCodec()))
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
        context.emitRecord(lateTag, record);
      } else {
        A accumulator = aggregate.addRecord(aggregate.createAccumulator(), record);
        context.emitRecord(
            new Pane<>(Pane.checkKey(keySelector.apply(record)), paneEnd, timestamp, accumulator));
      }
    };
  }
}
