package dev.weir.api.graph;

import dev.weir.api.sink.OutputSchema;
import java.util.List;

/** Stages its input as the rows of one output stream. */
public record OutputNode<T>(List<Port> inputs, OutputSchema<T> schema) implements Node {
  @Override
  public String name() {
    return schema.name();
  }
}
