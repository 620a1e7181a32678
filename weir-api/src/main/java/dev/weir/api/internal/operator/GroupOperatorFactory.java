package dev.weir.api.internal.operator;

import dev.weir.api.KeyedFunction;
import dev.weir.api.state.StateRegistry;
import java.util.function.Function;

/** Marks the functions of a {@link dev.weir.api.GroupedStream}, whose keys cannot be erased. */
@FunctionalInterface
public interface GroupOperatorFactory<K, T, R>
    extends Function<StateRegistry, KeyedFunction<K, T, R>> {}
