package dev.weir.api;

import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.InvalidRecord;
import java.util.List;

/** The decoded records of a source. */
public final class SourceStream<T> extends DataStream<T> {
  private final int nodeIndex;

  SourceStream(Pipeline pipeline, int nodeIndex) {
    super(pipeline, List.of(new Port(nodeIndex, null)));
    this.nodeIndex = nodeIndex;
  }

  /**
   * Returns the records that could not be decoded. If this stream has no consumer, such a record
   * halts the job.
   */
  public DataStream<InvalidRecord> getInvalidRecords() {
    return new DataStream<>(pipeline, List.of(new Port(nodeIndex, SourceNode.INVALID_RECORDS)));
  }
}
