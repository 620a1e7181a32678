package dev.weir.runtime.checkpoint;

import dev.weir.state.snapshot.StateDescriptor;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
   *
   * @param expiry null unless the state is a time map, and before manifest version 3
   */
  public record StateShape(String kind, String valueSchema, @Nullable Expiry expiry) {
    public static final String TIME_MAP_KIND = "time map";

    public boolean isTimeMap() {
      return kind.equals(TIME_MAP_KIND);
    }
  }

  /** A time map's retention, and the time up to which it had expired when it got that retention. */
  public record Expiry(long retentionMillis, long initialExpiredTime) {
    /** Returns the time up to which, inclusive, entries have expired at {@code watermark}. */
    public long computeExpiredTime(long watermark) {
      return Math.max(
          initialExpiredTime, StateDescriptor.computeExpiredTime(watermark, retentionMillis));
    }
  }
}
