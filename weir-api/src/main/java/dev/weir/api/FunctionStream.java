package dev.weir.api;

import dev.weir.api.graph.Port;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The main output of a function. */
public final class FunctionStream<T> extends DataStream<T> {
  private final int nodeIndex;
  private final Map<String, OutputTag<?>> tagsByName = new HashMap<>();

  FunctionStream(Pipeline pipeline, int nodeIndex) {
    super(pipeline, List.of(new Port(nodeIndex, null)));
    this.nodeIndex = nodeIndex;
  }

  /**
   * Returns the records that the function emits to {@code tag}. A record for a tag without a
   * consumer halts the job; see {@link DataStream#discardRecords}.
   *
   * @throws ConfigurationException if an earlier call passed another tag object with that name,
   *     whose record type may differ
   */
  @SuppressWarnings("ReferenceEquality")
  public <S> DataStream<S> getSideOutput(OutputTag<S> tag) {
    if (tagsByName.computeIfAbsent(tag.toString(), _ -> tag) != tag) {
      throw new ConfigurationException(
          "One function has side outputs for two OutputTag objects named \"%s\". Rename one, or use one object."
              .formatted(tag));
    }
    return new DataStream<>(pipeline, List.of(new Port(nodeIndex, tag)));
  }
}
