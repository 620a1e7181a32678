package dev.weir.api.graph;

import dev.weir.api.KeyedFunction;
import dev.weir.api.state.StateRegistry;
import java.util.List;
import java.util.function.Function;

/**
 * Shuffles its input by key and applies a stateful function.
 *
 * @param ignoresOrder whether the function accepts a partition's records out of log order
 */
public record KeyedNode<K, T, R>(
    String name,
    List<Port> inputs,
    Partitioning<K, T> partitioning,
    Function<StateRegistry, KeyedFunction<K, T, R>> factory,
    boolean ignoresOrder)
    implements Node {}
