package dev.weir.api.graph;

import dev.weir.api.KeyedFunction;
import dev.weir.api.read.StateRead;
import dev.weir.api.state.StateRegistry;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Shuffles its input by key and applies a stateful function.
 *
 * @param ignoresOrder whether the function accepts a partition's records out of log order
 * @param reads the factories of the reads of its state, by name
 */
public record KeyedNode<K, T, R>(
    String name,
    List<Port> inputs,
    Partitioning<K, T> partitioning,
    Function<StateRegistry, KeyedFunction<K, T, R>> factory,
    boolean ignoresOrder,
    Map<String, Function<StateRegistry, StateRead<K>>> reads)
    implements Node {
  /** Creates a function whose state no client can read. */
  public KeyedNode(
      String name,
      List<Port> inputs,
      Partitioning<K, T> partitioning,
      Function<StateRegistry, KeyedFunction<K, T, R>> factory,
      boolean ignoresOrder) {
    this(name, inputs, partitioning, factory, ignoresOrder, Map.of());
  }
}
