package dev.weir.runtime.checkpoint;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Partitioning;
import dev.weir.state.StoredSchemas;
import dev.weir.state.snapshot.StateDescriptor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  public record OperatorShape(String keySchema, Map<String, StateShape> states) {
    public StoredSchemas collectSchemas() {
      Map<String, String> valueSchemas = new HashMap<>();
      Map<String, String> mapKeySchemas = new HashMap<>();
      Set<String> droppedNames = new HashSet<>();
      states.forEach(
          (name, state) -> {
            if (state.equals(StateShape.DROPPED)) droppedNames.add(name);
            else valueSchemas.put(name, state.valueSchema());
            if (state.kind().startsWith(StateShape.MAP_KIND_PREFIX))
              mapKeySchemas.put(name, state.kind().substring(StateShape.MAP_KIND_PREFIX.length()));
          });
      return new StoredSchemas(valueSchemas, mapKeySchemas, droppedNames);
    }

    /** Returns {@code node} with a key codec that keeps the stored index of each enum constant. */
    public <K, T, R> KeyedNode<K, T, R> adaptKeyCodec(KeyedNode<K, T, R> node) {
      Partitioning<K, T> declared = node.partitioning();
      return new KeyedNode<>(
          node.name(),
          node.inputs(),
          new Partitioning<>(
              declared.keySelector(),
              declared.keyCodec().adaptToSchema(keySchema),
              declared.recordCodec()),
          node.factory());
    }
  }

  /**
   * One state. {@code kind} is {@code value}, {@code time map}, {@code dropped}, or {@code map
   * from} and the schema of the map's keys.
   *
   * @param expiry null unless the state is a time map, and before manifest version 3
   */
  public record StateShape(String kind, String valueSchema, @Nullable Expiry expiry) {
    public static final String TIME_MAP_KIND = "time map";
    public static final String MAP_KIND_PREFIX = "map from ";

    /** It stays for the life of the job, because a task may not have removed the data yet. */
    public static final StateShape DROPPED = new StateShape("dropped", "", null);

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
