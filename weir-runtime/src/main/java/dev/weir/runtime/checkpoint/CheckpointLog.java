package dev.weir.runtime.checkpoint;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that a job still needs.
 *
 * @param nextCheckpoint the number of the next checkpoint; a running attempt uses at most this
 *     number and its successor
 * @param saved what every recovery starts from; null until the first submission is accepted
 * @param unpublished saved checkpoints that the sink may not have yet, oldest first
 * @param published the last checkpoint that the sink is known to have, or null
 */
public record CheckpointLog(
    long nextCheckpoint,
    @Nullable CheckpointRef saved,
    List<CheckpointRef> unpublished,
    @Nullable CheckpointRef published,
    List<CheckpointRef> savepoints) {
  public static final CheckpointLog EMPTY = new CheckpointLog(1, null, List.of(), null, List.of());

  public long getPublishedNumber() {
    return published == null ? 0 : published.checkpoint();
  }

  /**
   * Returns the checkpoint with this number if the output may end at it: the published or the
   * oldest unpublished one.
   */
  public Optional<CheckpointRef> findOutputEnd(long checkpoint) {
    return Stream.concat(Stream.ofNullable(published), unpublished.stream().limit(1))
        .filter(ref -> ref.checkpoint() == checkpoint)
        .findFirst();
  }

  /**
   * Returns {@link #saved} as its tasks took it, without the restore points that have replaced it.
   * It is empty until the job has taken a checkpoint.
   */
  public Optional<CheckpointRef> findLastCheckpoint() {
    return Optional.ofNullable(unpublished.isEmpty() ? published : unpublished.getLast())
        .filter(last -> saved != null && last.checkpoint() == saved.checkpoint());
  }

  public Optional<CheckpointRef> findSavepoint(long checkpoint) {
    return savepoints.stream()
        .filter(savepoint -> savepoint.checkpoint() == checkpoint)
        .findFirst();
  }

  public CheckpointLog withSaved(CheckpointRef checkpoint) {
    if (checkpoint.checkpoint() != nextCheckpoint) {
      throw new IllegalStateException(
          "Saving checkpoint=%d, expected %d".formatted(checkpoint.checkpoint(), nextCheckpoint));
    }
    return new CheckpointLog(
        nextCheckpoint + 1, checkpoint, appendRef(unpublished, checkpoint), published, savepoints);
  }

  /**
   * Replaces the saved checkpoint's manifest by one that has the same state and describes a new
   * submission or partition.
   */
  public CheckpointLog withRestorePoint(CheckpointRef checkpoint) {
    return new CheckpointLog(
        Math.max(nextCheckpoint, checkpoint.checkpoint() + 1),
        checkpoint,
        unpublished,
        published,
        savepoints);
  }

  public CheckpointLog withPublished(CheckpointRef checkpoint) {
    List<CheckpointRef> remaining =
        unpublished.stream().filter(other -> other.checkpoint() > checkpoint.checkpoint()).toList();
    return new CheckpointLog(nextCheckpoint, saved, remaining, checkpoint, savepoints);
  }

  /** Returns the savepoint that {@link #withSavepoint()} adds, or that exists in its place. */
  public CheckpointRef getSavepointCandidate() {
    CheckpointRef latest = findLastCheckpoint().orElse(Objects.requireNonNull(saved));
    return findSavepoint(latest.checkpoint()).orElse(latest);
  }

  /** Keeps the saved checkpoint as a savepoint. */
  public CheckpointLog withSavepoint() {
    return withSavepoint(getSavepointCandidate());
  }

  /** Adds {@code savepoint}. A savepoint with its number is never replaced. */
  public CheckpointLog withSavepoint(CheckpointRef savepoint) {
    if (findSavepoint(savepoint.checkpoint()).isPresent()) return this;
    List<CheckpointRef> sorted =
        appendRef(savepoints, savepoint).stream()
            .sorted(Comparator.comparingLong(CheckpointRef::checkpoint))
            .toList();
    return new CheckpointLog(nextCheckpoint, saved, unpublished, published, sorted);
  }

  /** Returns the collector's view, in which {@code retained} count as savepoints. */
  public CheckpointLog withRetained(List<CheckpointRef> retained) {
    List<CheckpointRef> all =
        Stream.concat(savepoints.stream(), retained.stream()).distinct().toList();
    return new CheckpointLog(nextCheckpoint, saved, unpublished, published, all);
  }

  public CheckpointLog withoutSavepoint(long checkpoint) {
    List<CheckpointRef> remaining =
        savepoints.stream().filter(other -> other.checkpoint() != checkpoint).toList();
    return new CheckpointLog(nextCheckpoint, saved, unpublished, published, remaining);
  }

  CheckpointLog withUsedNumbersSkipped() {
    return new CheckpointLog(nextCheckpoint + 2, saved, unpublished, published, savepoints);
  }

  private static List<CheckpointRef> appendRef(List<CheckpointRef> refs, CheckpointRef last) {
    return Stream.concat(refs.stream(), Stream.of(last)).toList();
  }
}
