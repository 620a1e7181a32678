package dev.weir.runtime.staging;

import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.publish.Chunk;
import java.util.List;

/**
 * Output of one checkpoint.
 *
 * @param spilledParts the rows that are stored already; in each shard they precede {@code chunks}
 * @param chunks the rows that are on the heap
 */
public record TaskOutput(List<StagedPart> spilledParts, List<Chunk> chunks) {
  /** Joins outputs, and keeps the order of each one's rows in each shard. */
  public static TaskOutput concatenateOutputs(List<TaskOutput> outputs) {
    return new TaskOutput(
        outputs.stream().flatMap(output -> output.spilledParts().stream()).toList(),
        outputs.stream().flatMap(output -> output.chunks().stream()).toList());
  }
}
