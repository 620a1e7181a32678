package dev.weir.runtime.checkpoint;

import java.util.List;
import java.util.Map;

/**
 * What a job's code must agree with to continue from a checkpoint.
 *
 * @param sinkType the class of the sink, which determines the format of staged chunks
 * @param streamColumns by output stream; a staged row may identify its values only by index
 * @param shardCounts by output stream
 */
public record JobShape(
    String jobType,
    Map<String, String> parameters,
    Map<String, OperatorShape> operators,
    String sinkType,
    Map<String, List<String>> streamColumns,
    Map<String, Integer> shardCounts) {
  /** The key and the states, by name, of one keyed function. */
  public record OperatorShape(String keySchema, Map<String, StateShape> states) {}

  /**
   * One state. {@code kind} is {@code value}, {@code time map}, or {@code map from} and the schema
   * of the map's keys.
   */
  public record StateShape(String kind, String valueSchema) {}
}
