package dev.weir.api.graph;

import dev.weir.api.Summation;
import java.util.List;

/** Adds up records inside a task. */
public record SummationNode<T>(String name, List<Port> inputs, Summation<T> summation)
    implements Node {}
