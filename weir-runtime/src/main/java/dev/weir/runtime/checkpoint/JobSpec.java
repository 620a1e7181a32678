package dev.weir.runtime.checkpoint;

import dev.weir.api.sink.Erasure;
import dev.weir.runtime.control.RequestException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the latest command asks of a job. A command replaces the spec in one compare-and-swap, and
 * whichever coordinator leads then reconciles the job with it.
 *
 * @param generation the number of commands that the job has had
 * @param requestIds the id of the command's request, and those of equal requests that have joined
 * @param target null unless a submission or an upgrade is pending
 * @param erasure null unless one is pending
 * @param allowsEarlierInput as in the erasure's request; from version 6
 * @param outcome null while the spec is pending; written together with the command's effect
 */
public record JobSpec(
    long generation,
    Action action,
    List<String> requestIds,
    @Nullable Target target,
    @Nullable Erasure erasure,
    boolean allowsEarlierInput,
    @Nullable Outcome outcome) {
  public static final JobSpec INITIAL =
      new JobSpec(0, Action.SUBMIT, List.of(), null, null, false, Outcome.APPLIED);

  /** The kinds of commands. */
  public enum Action {
    /** Starts a new job, or continues one that is not running. */
    SUBMIT,
    UPGRADE,
    RESCALE,
    STOP,
    CANCEL,
    DELETE,
    ERASE
  }

  /**
   * What the job is to run, once a worker has checked it.
   *
   * @param startPoint null unless a new job starts with existing state
   * @param droppedNames as in {@link dev.weir.runtime.control.JobSubmission}
   * @param areFunctionsUnchanged likewise; false before version 6 of the job record
   */
  public record Target(
      JobRecord.Configuration configuration,
      boolean allowsNewParameters,
      @Nullable StartPoint startPoint,
      List<String> droppedNames,
      boolean areFunctionsUnchanged) {
    public Target(
        JobRecord.Configuration configuration,
        boolean allowsNewParameters,
        @Nullable StartPoint startPoint,
        List<String> droppedNames) {
      this(configuration, allowsNewParameters, startPoint, droppedNames, false);
    }
  }

  /**
   * The end of a command.
   *
   * @param savepoint the savepoint of a stop or the checkpoint of an erasure that was applied,
   *     otherwise 0
   * @param failureReason null if the command was applied
   */
  public record Outcome(
      long savepoint, RequestException.@Nullable Reason failureReason, String message) {
    public static final Outcome APPLIED = createApplied(0);

    public static Outcome createApplied(long savepoint) {
      return new Outcome(savepoint, null, "");
    }

    public static Outcome createFailure(RequestException.Reason reason, String message) {
      return new Outcome(0, reason, message);
    }
  }

  public boolean isPending() {
    return outcome == null;
  }

  public boolean isPending(Action pendingAction) {
    return isPending() && action == pendingAction;
  }

  /** Returns whether this is still the command {@code earlier}, and has no outcome. */
  public boolean isStillPending(JobSpec earlier) {
    return isPending() && generation == earlier.generation;
  }

  public boolean hasRequestId(@Nullable String requestId) {
    return requestId != null && requestIds.contains(requestId);
  }

  JobSpec withRequestId(@Nullable String requestId) {
    return requestId == null
        ? this
        : new JobSpec(
            generation,
            action,
            RequestLog.appendEntry(requestIds, requestId),
            target,
            erasure,
            allowsEarlierInput,
            outcome);
  }

  JobSpec withErasure(Erasure newErasure, boolean allowsInput) {
    return new JobSpec(generation, action, requestIds, target, newErasure, allowsInput, outcome);
  }

  JobSpec withOutcome(Outcome newOutcome) {
    return new JobSpec(generation, action, requestIds, null, null, false, newOutcome);
  }
}
