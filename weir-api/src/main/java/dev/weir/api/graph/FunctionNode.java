package dev.weir.api.graph;

import dev.weir.api.RecordFunction;
import java.util.List;

/** Applies a stateless function. */
public record FunctionNode<T, R>(String name, List<Port> inputs, RecordFunction<T, R> function)
    implements Node {}
