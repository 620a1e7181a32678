package dev.weir.api.graph;

import dev.weir.api.OutputTag;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.InvalidRecord;
import dev.weir.api.source.Source;
import java.util.List;

/** Reads a source and computes the watermark of each partition. */
public record SourceNode<T>(String name, Source<T> source, EventTime<T> eventTime) implements Node {
  public static final OutputTag<InvalidRecord> INVALID_RECORDS = new OutputTag<>("invalid-records");

  @Override
  public List<Port> inputs() {
    return List.of();
  }
}
