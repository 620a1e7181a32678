package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.table.BroadcastOperators;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Fits the tables of a new version of a job to the saved ones, or refuses the version. A table can
 * be read again from its source, so it may be removed, or replaced by one with a new name.
 *
 * <p>Invariant: each state that holds a table has all changes before the table's saved positions,
 * and no others.
 */
public final class TableUpgrade {
  private TableUpgrade() {}

  /** A function may give its own state a name with the prefix, so the schema decides. */
  public static boolean isTableState(String stateName, String valueSchema) {
    return stateName.startsWith(TableSchema.STATE_PREFIX) && valueSchema.startsWith("table-row/");
  }

  /** Returns whether the saved function {@code name} only distributes a broadcast table. */
  public static boolean isTableFunction(CheckpointManifest saved, String name) {
    JobShape.OperatorShape shape = saved.shape().operators().get(name);
    return saved.sources().stream()
        .filter(SourceSnapshot::isTable)
        .map(source -> BroadcastOperators.listFunctionNames(source.name()))
        .anyMatch(
            names ->
                names.contains(name)
                    && saved.shape().operators().keySet().containsAll(names)
                    && shape != null
                    && shape.states().entrySet().stream()
                        .allMatch(
                            state -> isTableState(state.getKey(), state.getValue().valueSchema())));
  }

  static void checkSources(CheckpointManifest saved, List<SourceNode<?>> sources) {
    for (SourceSnapshot savedSource : saved.sources()) {
      for (SourceNode<?> source : sources) {
        if (source.name().equals(savedSource.name()) && source.isTable() != savedSource.isTable()) {
          throw new ConfigurationException(
              "The source %s cannot change between a stream and a table. Give it a new name."
                  .formatted(source.name()));
        }
      }
    }
  }

  /** Checks the table states of {@code shape}, and returns it with the removed ones as dropped. */
  static JobShape.OperatorShape continueFunction(
      @Nullable CheckpointManifest saved, String functionName, JobShape.OperatorShape shape) {
    if (saved == null) return shape;
    JobShape.OperatorShape savedShape = saved.shape().operators().get(functionName);
    Map<String, JobShape.StateShape> savedStates =
        savedShape == null ? Map.of() : savedShape.states();
    shape
        .states()
        .forEach(
            (name, state) -> {
              if (isTableState(name, state.valueSchema()))
                checkState(saved, functionName, name, state, savedStates.get(name));
            });
    Map<String, JobShape.StateShape> states = new TreeMap<>(shape.states());
    savedStates.forEach(
        (name, state) -> {
          if (isTableState(name, state.valueSchema()))
            states.putIfAbsent(name, JobShape.StateShape.DROPPED);
        });
    return shape.withStates(states);
  }

  private static void checkState(
      CheckpointManifest saved,
      String functionName,
      String stateName,
      JobShape.StateShape state,
      JobShape.@Nullable StateShape savedState) {
    String tableName = stateName.substring(TableSchema.STATE_PREFIX.length());
    boolean wasRead = saved.sources().stream().anyMatch(source -> source.name().equals(tableName));
    if (Objects.equals(savedState, wasRead ? state : null)) return;
    String cause =
        savedState == null
            ? "has none of the rows that the job has already read"
            : savedState.equals(JobShape.StateShape.DROPPED)
                ? "has outdated rows of an earlier table with that name"
                : "saved its rows as %s, not %s"
                    .formatted(savedState.valueSchema(), state.valueSchema());
    throw new ConfigurationException(
        "The table %s cannot continue, because the function %s %s. Give the table a new name, so that it is read again from its start."
            .formatted(tableName, functionName, cause));
  }
}
