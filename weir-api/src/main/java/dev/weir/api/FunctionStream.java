package dev.weir.api;

import dev.weir.api.graph.Port;
import java.util.List;

/** The main output of a function. */
public final class FunctionStream<T> extends DataStream<T> {
  private final int nodeIndex;

  FunctionStream(Pipeline pipeline, int nodeIndex) {
    super(pipeline, List.of(new Port(nodeIndex, null)));
    this.nodeIndex = nodeIndex;
  }

  /**
   * Returns the records that the function emits to {@code tag}. Without a consumer they are
   * discarded.
   */
  public <S> DataStream<S> getSideOutput(OutputTag<S> tag) {
    return new DataStream<>(pipeline, List.of(new Port(nodeIndex, tag)));
  }
}
