package dev.weir.api;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.state.StateRegistry;
import java.util.function.Function;

/** A stream that is partitioned by a key of type {@code K}. */
public final class KeyedStream<K, T> {
  private final DataStream<T> input;
  private final Partitioning<K, T> partitioning;

  KeyedStream(DataStream<T> input, Partitioning<K, T> partitioning) {
    this.input = input;
    this.partitioning = partitioning;
  }

  /**
   * Applies a stateful function. {@code factory} creates one for each task and declares its state.
   */
  public <R> FunctionStream<R> applyFunction(
      String name, Function<StateRegistry, KeyedFunction<K, T, R>> factory) {
    return new FunctionStream<>(
        input.pipeline,
        input.pipeline.addNode(new KeyedNode<>(name, input.ports, partitioning, factory)));
  }
}
