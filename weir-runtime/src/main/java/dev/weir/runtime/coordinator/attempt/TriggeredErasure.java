package dev.weir.runtime.coordinator.attempt;

import dev.weir.api.sink.Erasure;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.control.RequestException;
import org.jspecify.annotations.Nullable;

/**
 * The erasure, if any, that the trigger of the checkpoint in flight has carried.
 *
 * <p>Invariant: the write that saves the checkpoint also ends the spec. Until then each attempt
 * repeats the erasure, so exactly one saved checkpoint has it.
 */
final class TriggeredErasure {
  private final JobSpec spec;
  private final @Nullable Erasure erasure;
  private @Nullable String refusal;

  /** {@code spec} is the job's at the trigger, which carries its erasure if {@code isDue}. */
  TriggeredErasure(JobSpec spec, boolean isDue) {
    this.spec = spec;
    erasure = isDue ? spec.erasure() : null;
  }

  void recordRefusal(String message) {
    refusal = message;
  }

  /** Returns null if the checkpoint erases nothing. */
  @Nullable Erasure getErasure() {
    return refusal == null ? erasure : null;
  }

  JobRecord completeSave(JobRecord saved, long checkpoint) {
    if (erasure == null || !saved.spec().isStillPending(spec)) return saved;
    return saved.withOutcome(
        refusal == null
            ? JobSpec.Outcome.createApplied(checkpoint)
            : JobSpec.Outcome.createFailure(RequestException.Reason.REFUSED, refusal));
  }
}
