package dev.weir.runtime.restore;

import dev.weir.api.source.PartitionPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All that a job's start state depends on, besides its checkpoint.
 *
 * @param droppedNames the saved sources, functions and states, as {@code FUNCTION/STATE}, that
 *     {@code version} may lack
 * @param isInputReplaced whether the streams start anew instead of at their saved positions
 * @param isFinished whether the job has read its input to the end
 * @param startsBySource empty until the input has been asked
 */
public record RestoreSpec(
    JobVersion version,
    Map<String, Boolean> clockJumpDecisions,
    Set<String> droppedNames,
    Output output,
    boolean isInputReplaced,
    boolean isFinished,
    Map<String, SourceStart> startsBySource) {
  /** How the job's output relates to the checkpoint. */
  public enum Output {
    /** The checkpoint is that of another job. */
    NEW,
    PUBLISHED,
    /** Staged rows of the checkpoint remain to be published. */
    STAGED
  }

  /** {@code continuesSaved} is whether {@code positions} extend those of the checkpoint. */
  public record SourceStart(List<PartitionPosition> positions, boolean continuesSaved) {}

  public RestoreSpec withStarts(Map<String, SourceStart> starts) {
    return new RestoreSpec(
        version, clockJumpDecisions, droppedNames, output, isInputReplaced, isFinished, starts);
  }
}
