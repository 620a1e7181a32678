package dev.weir.runtime.restore;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.runtime.checkpoint.JobShape;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Fits the output streams of a new version of a job to the saved ones, or refuses the version.
 *
 * <p>Invariant: staged rows are published under the declaration with which they were staged, and in
 * a sink that is ordered per shard, no key moves to another shard.
 */
public final class StreamUpgrade {
  private StreamUpgrade() {}

  /** Returns the name and type of each column and flag, by output stream. */
  static Map<String, List<String>> describeColumns(JobGraph graph) {
    Map<String, List<String>> columnsByStream = new TreeMap<>();
    for (OutputSchema<?> stream : graph.getOutputSchemas()) {
      columnsByStream.put(
          stream.name(),
          Stream.concat(stream.format().columns().stream(), stream.format().listFlags().stream())
              .map(column -> column.name() + " " + describeType(column))
              .toList());
    }
    return columnsByStream;
  }

  /** Every sink stages a string and an instant alike. */
  private static String describeType(Column<?> column) {
    return column instanceof Column.OfString<?> text
            && text.type() != Column.TextType.STRING
            && !text.isInstant()
        ? text.type().name()
        : column.getClass().getSimpleName();
  }

  /** Returns the keys of the streams that have one. */
  public static Map<String, JobShape.StreamKey> describeKeys(JobGraph graph) {
    Map<String, JobShape.StreamKey> keysByStream = new TreeMap<>();
    for (OutputSchema<?> stream : graph.getOutputSchemas()) {
      if (stream.keyColumns().isEmpty()) continue;
      keysByStream.put(
          stream.name(),
          new JobShape.StreamKey(
              stream.isUpsert(),
              stream.keyColumns().stream().map(Column::name).toList(),
              stream.keyColumns().getFirst() instanceof Column.OfLong<?>,
              /* isRemoved= */ false));
    }
    return keysByStream;
  }

  /**
   * Returns whether {@code graph} can publish the rows of {@code stream} that were staged with
   * {@code saved}.
   */
  static boolean hasSameDeclaration(JobShape saved, JobGraph graph, String stream) {
    JobShape.StreamKey key = saved.streamKeys() == null ? null : getKeys(saved).get(stream);
    return Objects.equals(describeColumns(graph).get(stream), saved.streamColumns().get(stream))
        && Objects.equals(
            describeKeys(graph).get(stream), key == null || key.isRemoved() ? null : key);
  }

  /** Returns the keys to save. Those that were removed are kept, in case they return. */
  static Map<String, JobShape.StreamKey> continueKeys(
      JobShape saved, JobGraph graph, SinkUpgrade sinks) {
    Map<String, JobShape.StreamKey> keys = describeKeys(graph);
    getKeys(saved)
        .forEach(
            (stream, savedKey) -> {
              if (!sinks.keepsShards(stream)) return;
              JobShape.StreamKey key = keys.computeIfAbsent(stream, _ -> savedKey.markRemoved());
              if (key.isHashedAsLong() == savedKey.isHashedAsLong()) return;
              throw new ConfigurationException(
                  "The key column %s of the stream %s %s a long, and the key column %s of its published rows %s, so equal keys would move to other partitions and lose their order. Keep the column's type, or give the stream a new name."
                      .formatted(
                          key.columns().getFirst(),
                          stream,
                          key.isHashedAsLong() ? "is" : "is not",
                          savedKey.columns().getFirst(),
                          savedKey.isHashedAsLong() ? "is" : "is not"));
            });
    return keys;
  }

  /** Returns the upsert key of each saved stream, which is empty for an append stream. */
  public static Map<String, List<String>> listUpsertKeys(JobShape saved) {
    Map<String, List<String>> keysByStream = new TreeMap<>();
    for (String stream : saved.streamColumns().keySet()) {
      JobShape.StreamKey key = getKeys(saved).get(stream);
      keysByStream.put(
          stream, key != null && key.isUpsert() && !key.isRemoved() ? key.columns() : List.of());
    }
    return keysByStream;
  }

  private static Map<String, JobShape.StreamKey> getKeys(JobShape saved) {
    return Objects.requireNonNull(saved.streamKeys(), "The manifest is not migrated");
  }
}
