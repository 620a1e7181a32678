package dev.weir.api;

import dev.weir.api.graph.Partitioning;
import dev.weir.api.internal.Pane;
import dev.weir.api.internal.operator.BatchAssigner;
import dev.weir.api.internal.operator.OperatorInput;
import dev.weir.api.internal.operator.RecordBatch;
import dev.weir.api.state.StateRegistry;
import java.util.Objects;
import java.util.function.Function;

/** One input of an operator that buffers records, which reach it in batches. */
record BufferedInput<K, T>(
    DataStream<T> records, Partitioning<K, T> partitioning, OperatorInput<T> input) {
  /** Adds the function that builds the batches and diverts the late records. */
  FunctionStream<Pane<K, RecordBatch>> createBatches(String operatorName, boolean isRight) {
    return records.applyFunction(
        operatorName + (isRight ? "-right" : "-input"),
        new BatchAssigner<K, T>(partitioning.keySelector(), input, isRight));
  }

  /** Returns the late records of {@code batches}, which the job must consume or discard. */
  LateRecords<T> requireLateConsumer(
      FunctionStream<?> batches, String operator, String name, String getterName) {
    OutputTag<T> tag = Objects.requireNonNullElse(input.lateTag(), new OutputTag<>("unused"));
    return LateRecords.requireConsumer(batches.getSideOutput(tag), operator, name, getterName);
  }

  <R> DataStream<R> applyOperator(
      String name,
      DataStream<Pane<K, RecordBatch>> batches,
      Function<StateRegistry, KeyedFunction<K, Pane<K, RecordBatch>, R>> factory) {
    return WindowedStream.shufflePanes(
            name, batches, partitioning.keyCodec(), RecordBatch.CONCATENATION)
        .applyFunction(name, factory);
  }
}
