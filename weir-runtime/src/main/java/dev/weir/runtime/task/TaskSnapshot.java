package dev.weir.runtime.task;

import dev.weir.runtime.checkpoint.HeldRecords;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.protocol.CheckpointTimings;
import dev.weir.runtime.staging.TaskOutput;
import dev.weir.state.HashRange;
import dev.weir.state.PendingSnapshot;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One task at a barrier. Nothing in it is stored yet.
 *
 * @param output encodes what remains of the task's rows; it is called once, off the task's thread
 */
public record TaskSnapshot(
    int stage,
    int task,
    long checkpoint,
    State state,
    Supplier<TaskOutput> output,
    CheckpointTimings timings) {
  /** What the task resumes from. */
  public sealed interface State {}

  /**
   * The partitions of a source task, and why one cannot be read further, if so.
   *
   * @param watermarkAdvanceNanos a time by which all records existed that have advanced a watermark
   *     in this attempt; null if none has, or if the source is bounded or a table
   */
  public record SourceState(
      List<PartitionState> partitions,
      @Nullable Long watermarkAdvanceNanos,
      @Nullable String haltMessage)
      implements State {}

  /** The frozen store of a keyed task. */
  public record KeyedState(
      long watermark,
      long latestInputTime,
      List<HashRange> pendingKeys,
      HeldRecords heldRecords,
      PendingSnapshot snapshot)
      implements State {}
}
