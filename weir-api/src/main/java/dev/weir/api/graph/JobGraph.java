package dev.weir.api.graph;

import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import java.util.ArrayList;
import java.util.List;

/** The nodes of a job in topological order, and its sink. */
public record JobGraph(List<Node> nodes, Sink sink) {
  public JobGraph {
    for (Node node : nodes) {
      if (node instanceof OutputNode<?> output) output.schema().checkSink(sink);
    }
  }

  /** Returns the output streams in the order of their nodes. */
  public List<OutputSchema<?>> getOutputSchemas() {
    List<OutputSchema<?>> schemas = new ArrayList<>();
    for (Node node : nodes) {
      if (node instanceof OutputNode<?> output) schemas.add(output.schema());
    }
    return schemas;
  }
}
