package dev.weir.api.graph;

import dev.weir.api.sink.OutputSchema;
import java.util.List;

/**
 * Stages its input as the rows of one output stream.
 *
 * @param checksKey whether each row's key columns must hold the current key of the stage
 */
public record OutputNode<T>(List<Port> inputs, OutputSchema<T> schema, boolean checksKey)
    implements Node {
  public OutputNode(List<Port> inputs, OutputSchema<T> schema) {
    this(inputs, schema, false);
  }

  @Override
  public String name() {
    return schema.name();
  }
}
