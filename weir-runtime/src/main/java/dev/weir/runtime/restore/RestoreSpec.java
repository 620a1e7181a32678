package dev.weir.runtime.restore;

import dev.weir.api.source.PartitionPosition;
import java.util.List;
import java.util.Map;

/**
 * All that a job's start state depends on, besides its checkpoint.
 *
 * @param areFunctionsUnchanged whether the functions whose results are saved are declared unchanged
 * @param isOutputNew whether the checkpoint is that of another job or of an import
 * @param isInputReplaced whether the streams start anew instead of at their saved positions
 * @param isFinished whether the job has read its input to the end
 * @param startsBySource empty until the input has been asked
 */
public record RestoreSpec(
    JobVersion version,
    Map<String, Boolean> clockJumpDecisions,
    DroppedNames droppedNames,
    boolean areFunctionsUnchanged,
    boolean isOutputNew,
    int parallelism,
    boolean isInputReplaced,
    boolean isFinished,
    Map<String, SourceStart> startsBySource) {
  /** {@code continuesSaved} is whether {@code positions} extend those of the checkpoint. */
  public record SourceStart(List<PartitionPosition> positions, boolean continuesSaved) {}

  public RestoreSpec withStarts(Map<String, SourceStart> starts) {
    return new RestoreSpec(
        version,
        clockJumpDecisions,
        droppedNames,
        areFunctionsUnchanged,
        isOutputNew,
        parallelism,
        isInputReplaced,
        isFinished,
        starts);
  }
}
