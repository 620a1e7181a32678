package dev.weir.runtime.checkpoint;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A resolved {@link dev.weir.runtime.control.SavepointOrigin}.
 *
 * @param manifests the savepoint; or, for a job id, all stored manifests of the checkpoint's
 *     number, in the order of their names
 * @param continuesOutput whether the other job's output must end exactly at the checkpoint
 * @param isShared whether the other job keeps the savepoint for the new one, which therefore needs
 *     no copy
 */
public record StartPoint(
    String jobId,
    List<CheckpointRef> manifests,
    boolean isInputReplaced,
    boolean continuesOutput,
    boolean isShared,
    List<JobRecord.Ancestor> ancestors) {
  private static final int MAX_ANCESTOR_COUNT = 100;

  public StartPoint {
    ancestors = Objects.requireNonNullElse(ancestors, List.of());
  }

  public StartPoint(
      String jobId,
      List<CheckpointRef> manifests,
      boolean isInputReplaced,
      boolean continuesOutput,
      boolean isShared) {
    this(jobId, manifests, isInputReplaced, continuesOutput, isShared, List.of());
  }

  public StartPoint addAncestors(Stream<JobRecord.Ancestor> earlier) {
    return new StartPoint(
        jobId,
        manifests,
        isInputReplaced,
        continuesOutput,
        isShared,
        Stream.concat(ancestors.stream(), earlier).distinct().limit(MAX_ANCESTOR_COUNT).toList());
  }

  public long getCheckpoint() {
    return manifests.getFirst().checkpoint();
  }

  public JobRecord.Origin toOrigin() {
    return new JobRecord.Origin(jobId, getCheckpoint(), isInputReplaced, ancestors);
  }
}
