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

  /**
   * Applies a stateful function to this stream, as the first input, and {@code second}, whose key
   * codec must have the same schema.
   */
  public <B, R> FunctionStream<R> applyTwoInputFunction(
      String name,
      KeyedStream<K, B> second,
      Function<StateRegistry, TwoInputFunction<K, T, B, R>> factory) {
    String firstSchema = partitioning.keyCodec().getSchema();
    String secondSchema = second.partitioning.keyCodec().getSchema();
    if (!firstSchema.equals(secondSchema)) {
      throw new ConfigurationException(
          "The inputs of \"%s\" have the key schemas %s and %s; expected equal schemas"
              .formatted(name, firstSchema, secondSchema));
    }
    DataStream<TaggedRecord<T, B>> firstRecords = input.mapRecords(TaggedRecord.First::new);
    return new KeyedStream<>(
            firstRecords.unionWith(second.input.mapRecords(TaggedRecord.Second::new)),
            TaggedRecord.mergePartitionings(partitioning, second.partitioning))
        .applyFunction(name, registry -> TaggedRecord.adaptFunction(factory.apply(registry)));
  }
}
