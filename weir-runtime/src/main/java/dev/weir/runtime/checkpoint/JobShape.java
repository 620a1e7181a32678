package dev.weir.runtime.checkpoint;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.sink.Shard;
import dev.weir.state.StoredSchemas;
import dev.weir.state.snapshot.StateDescriptor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job's code must agree with to continue from a checkpoint.
 *
 * @param parameterTexts what {@code parameters} were parsed from, their fingerprints, and each
 *     input's saved options; null before manifest version 5
 * @param graph one line for each node, sorted; null before manifest version 5
 * @param streamKeys by output stream, if it has or had a key; null before manifest version 5
 * @param sinkType the class of the first sink, which may determine the format of staged chunks
 * @param streamColumns by output stream; a staged row may identify its values only by index
 * @param shardCounts by output stream
 * @param clockJumpDecisions those with which the input was read; null before manifest version 5
 * @param output null before manifest version 7, and in an import
 * @param jarObject the jar whose functions have computed the state, or empty for a built-in job;
 *     null if that is unknown, as before manifest version 9
 * @param discardedNames the sources and functions of the savepoint or import from which the job has
 *     started that it has dropped before its first checkpoint; from manifest version 9
 * @param offsetBase is added to offsets that order equal times, so that the records of a replaced
 *     or mirrored input follow the saved ones; null for 0
 */
public record JobShape(
    String jobType,
    Map<String, String> parameters,
    @Nullable Map<String, String> parameterTexts,
    @Nullable List<String> graph,
    Map<String, OperatorShape> operators,
    String sinkType,
    Map<String, List<String>> streamColumns,
    @Nullable Map<String, StreamKey> streamKeys,
    Map<String, Integer> shardCounts,
    @Nullable Map<String, Boolean> clockJumpDecisions,
    @Nullable OutputShape output,
    @Nullable String jarObject,
    List<String> discardedNames,
    @Nullable Long offsetBase) {
  public JobShape {
    discardedNames = Objects.requireNonNullElse(discardedNames, List.of());
  }

  public OutputShape getOutput() {
    return output == null ? OutputShape.createSingle(streamColumns.keySet()) : output;
  }

  public boolean isUpsert(String stream) {
    StreamKey key = streamKeys == null ? null : streamKeys.get(stream);
    return key != null && key.isUpsert() && !key.isRemoved();
  }

  /** Returns how many consecutive staged shards of {@code stream} form one shard of its sink. */
  public int countShardSplits(String stream) {
    return output != null && output.combinesCheckpoints() && isUpsert(stream)
        ? Math.ceilDiv(
            output.minUpsertShardCount(), Objects.requireNonNull(shardCounts.get(stream)))
        : 1;
  }

  public Map<String, Integer> computeStagedShardCounts() {
    Map<String, Integer> counts = new TreeMap<>(shardCounts);
    counts.replaceAll((stream, count) -> count * countShardSplits(stream));
    return counts;
  }

  /** Returns the sink's shard that has the rows of {@code staged}. */
  public Shard getSinkShard(Shard staged) {
    return new Shard(staged.stream(), staged.index() / countShardSplits(staged.stream()));
  }

  public JobShape withShardCounts(Map<String, Integer> newShardCounts) {
    return copyShape(operators, newShardCounts, output, offsetBase);
  }

  public long getOffsetBase() {
    return offsetBase == null ? 0 : offsetBase;
  }

  JobShape withOffsetBase(long newOffsetBase) {
    return copyShape(operators, shardCounts, output, newOffsetBase);
  }

  public JobShape withOutput(OutputShape newOutput) {
    return copyShape(operators, shardCounts, newOutput, offsetBase);
  }

  /** Returns this shape with a time map whose entries up to {@code time} have expired. */
  public JobShape expireTimeMap(String functionName, String stateName, long time) {
    StateShape state =
        Objects.requireNonNull(
            Objects.requireNonNull(operators.get(functionName)).states().get(stateName));
    Expiry expiry = new Expiry(Objects.requireNonNull(state.expiry()).retentionMillis(), time);
    OperatorShape function = Objects.requireNonNull(operators.get(functionName));
    Map<String, StateShape> states = new TreeMap<>(function.states());
    states.put(stateName, new StateShape(state.kind(), state.valueSchema(), expiry));
    Map<String, OperatorShape> newOperators = new TreeMap<>(operators);
    newOperators.put(functionName, function.withStates(states));
    return withOperators(newOperators);
  }

  /** Returns, by {@code FUNCTION/STATE}, up to when each time map without expiry lacks entries. */
  public Map<String, Long> listExpiredStates() {
    Map<String, Long> timesByName = new TreeMap<>();
    operators.forEach(
        (functionName, function) ->
            function
                .states()
                .forEach(
                    (stateName, state) -> {
                      Expiry expiry = state.expiry();
                      if (expiry != null
                          && expiry.retentionMillis() == Long.MAX_VALUE
                          && expiry.initialExpiredTime() != StateDescriptor.NOT_EXPIRED)
                        timesByName.put(
                            functionName + "/" + stateName, expiry.initialExpiredTime());
                    }));
    return timesByName;
  }

  public JobShape withOperators(Map<String, OperatorShape> newOperators) {
    return copyShape(newOperators, shardCounts, output, offsetBase);
  }

  private JobShape copyShape(
      Map<String, OperatorShape> newOperators,
      Map<String, Integer> newShardCounts,
      @Nullable OutputShape newOutput,
      @Nullable Long newOffsetBase) {
    return new JobShape(
        jobType,
        parameters,
        parameterTexts,
        graph,
        newOperators,
        sinkType,
        streamColumns,
        streamKeys,
        newShardCounts,
        clockJumpDecisions,
        newOutput,
        jarObject,
        discardedNames,
        newOffsetBase);
  }

  /**
   * The upsert key or the order column of an output stream.
   *
   * @param isHashedAsLong whether the first column is a long; all other types are hashed as text
   * @param isRemoved whether only an earlier version of the job had the key
   */
  public record StreamKey(
      boolean isUpsert, List<String> columns, boolean isHashedAsLong, boolean isRemoved) {
    public StreamKey markRemoved() {
      return new StreamKey(isUpsert, columns, isHashedAsLong, true);
    }
  }

  /**
   * The key and the states, by name, of one keyed function.
   *
   * @param earlierValueSchemas by state name, the other schemas in which values may be stored; null
   *     before manifest version 5
   * @param settings those of a built-in operator that no schema has, by name; null before manifest
   *     version 9
   */
  public record OperatorShape(
      String keySchema,
      Map<String, StateShape> states,
      @Nullable Map<String, List<String>> earlierValueSchemas,
      @Nullable Map<String, String> settings) {
    /** Creates a shape whose settings are unknown. */
    public OperatorShape(
        String keySchema,
        Map<String, StateShape> states,
        @Nullable Map<String, List<String>> earlierValueSchemas) {
      this(keySchema, states, earlierValueSchemas, null);
    }

    public OperatorShape withStates(Map<String, StateShape> newStates) {
      return new OperatorShape(keySchema, newStates, earlierValueSchemas, settings);
    }

    /** Returns each known schema in which a value of {@code stateName} may be stored. */
    public List<String> listValueSchemas(String stateName) {
      StateShape state = states.get(stateName);
      if (state == null || state.equals(StateShape.DROPPED)) return List.of();
      List<String> earlierSchemas =
          earlierValueSchemas == null
              ? List.of()
              : earlierValueSchemas.getOrDefault(stateName, List.of());
      return Stream.concat(Stream.of(state.valueSchema()), earlierSchemas.stream())
          .distinct()
          .toList();
    }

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
          node.factory(),
          node.ignoresOrder(),
          node.reads());
    }
  }

  /**
   * One state. {@code kind} is {@code value}, {@code time map}, {@code dropped}, or {@code map
   * from} and the schema of the map's keys.
   *
   * @param expiry null unless the state is a time map, and before manifest version 3
   */
  public record StateShape(String kind, String valueSchema, @Nullable Expiry expiry) {
    public static final String VALUE_KIND = "value";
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
