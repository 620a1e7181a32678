package dev.weir.api.graph;

import dev.weir.api.OutputTag;
import org.jspecify.annotations.Nullable;

/** One output of the node at {@code nodeIndex}; a null {@code tag} is the main output. */
public record Port(int nodeIndex, @Nullable OutputTag<?> tag) {}
