package dev.weir.runtime.coordinator.attempt;

import dev.weir.api.sink.Erasure;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.protocol.ErasureStep;
import org.jspecify.annotations.Nullable;

/**
 * The step of an erasure, if any, that the trigger of the checkpoint in flight has carried.
 *
 * <p>Invariant: the write that saves the checkpoint also ends the spec. Until then each attempt
 * repeats the erasure, so exactly one saved checkpoint has it.
 */
final class TriggeredErasure {
  private final JobSpec spec;
  private final @Nullable ErasureStep step;
  private boolean isDelayed;
  private @Nullable String refusal;

  /** {@code spec} is the job's at the trigger. */
  TriggeredErasure(JobSpec spec, @Nullable ErasureStep step) {
    this.spec = spec;
    this.step = step;
  }

  void recordDelay() {
    isDelayed = true;
  }

  /** Returns whether all workers have completed a step of the erasure of {@code generation}. */
  boolean hasCompletedStep(long generation) {
    return step != null && !isDelayed && refusal == null && spec.generation() == generation;
  }

  void recordRefusal(String message) {
    refusal = message;
  }

  /** Returns null if the checkpoint erases nothing. */
  @Nullable Erasure getErasure() {
    return refusal == null && step != null && step.phase() == ErasureStep.Phase.APPLY
        ? step.erasure()
        : null;
  }

  JobRecord completeSave(JobRecord saved, long checkpoint) {
    if ((refusal == null && getErasure() == null) || !saved.spec().isStillPending(spec))
      return saved;
    return saved.withOutcome(
        refusal == null
            ? JobSpec.Outcome.createApplied(checkpoint)
            : JobSpec.Outcome.createFailure(RequestException.Reason.REFUSED, refusal));
  }
}
