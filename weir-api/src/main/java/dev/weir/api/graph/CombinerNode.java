package dev.weir.api.graph;

import dev.weir.api.Combiner;
import java.util.List;

/** Merges records inside a task. */
public record CombinerNode<T>(String name, List<Port> inputs, Combiner<T> combiner)
    implements Node {}
