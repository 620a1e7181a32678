package dev.weir.api.graph;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/** Replaces each record by the result of an asynchronous call, in input order. */
public record AsyncNode<T, R>(
    String name,
    List<Port> inputs,
    Function<? super T, ? extends CompletionStage<R>> call,
    int maxCallCount,
    Duration timeout)
    implements Node {}
