package dev.weir.runtime.staging;

import dev.weir.runtime.protocol.UpsertKeyColumns;
import dev.weir.runtime.publish.Chunk;
import java.util.List;

/** The rows of one checkpoint that have not spilled. In each shard they follow those that have. */
public record TaskOutput(List<Chunk> chunks, List<UpsertKeyColumns> keyColumns) {
  public TaskOutput(List<Chunk> chunks) {
    this(chunks, List.of());
  }

  /** Joins outputs, and keeps the order of each one's rows in each shard. */
  public static TaskOutput concatenateOutputs(List<TaskOutput> outputs) {
    return new TaskOutput(
        outputs.stream().flatMap(output -> output.chunks().stream()).toList(),
        UpsertKeyColumns.intersectColumns(
            outputs.stream().flatMap(output -> output.keyColumns().stream()).toList()));
  }
}
