package dev.weir.runtime.checkpoint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that a job still needs.
 *
 * @param nextCheckpoint the number of the next checkpoint; a running attempt uses at most this
 *     number and its successor
 * @param saved what every recovery starts from; null until the first submission is accepted
 * @param unpublished the latest saved checkpoints that some sink may not have yet, oldest first.
 *     The manifest of the first lists any earlier ones ({@link CheckpointManifest#backlog}).
 * @param published the latest checkpoint that any sink is known to have, or null
 * @param sinks by name, those of the job's last checkpoint
 */
public record CheckpointLog(
    long nextCheckpoint,
    @Nullable CheckpointRef saved,
    List<CheckpointRef> unpublished,
    @Nullable CheckpointRef published,
    List<CheckpointRef> savepoints,
    Map<String, SinkPosition> sinks) {
  public static final CheckpointLog EMPTY =
      new CheckpointLog(1, null, List.of(), null, List.of(), Map.of());

  /** At this length, {@link #unpublished} moves into the next manifest. */
  private static final int MAX_UNPUBLISHED_COUNT = 32;

  public long getPublishedNumber() {
    return published == null ? 0 : published.checkpoint();
  }

  /** Returns a number up to which no sink needs the staged output of any checkpoint. */
  public long getCompletedNumber() {
    return Math.min(getPublishedNumber(), findFirstUnpublished(sinks) - 1);
  }

  public SinkPosition getPosition(String sink) {
    return sinks.getOrDefault(sink, SinkPosition.EMPTY);
  }

  /** Returns the sinks that may lack rows of {@code checkpoint} or of an earlier one. */
  public List<String> listSinksBefore(long checkpoint) {
    return sinks.keySet().stream()
        .filter(sink -> getPosition(sink).isBehind())
        .filter(sink -> getPosition(sink).firstUnpublished() <= checkpoint)
        .sorted()
        .toList();
  }

  /** Returns how many checkpoint numbers {@code sink} is behind. Each recovery skips two. */
  public long countBacklog(String sink) {
    SinkPosition position = getPosition(sink);
    return position.isBehind()
        ? unpublished.getLast().checkpoint() - position.firstUnpublished() + 1
        : 0;
  }

  /** Returns the {@link CheckpointManifest#backlog} of the next checkpoint. */
  List<CheckpointRef> listOverflow() {
    return unpublished.size() < MAX_UNPUBLISHED_COUNT ? List.of() : unpublished;
  }

  /** Returns the {@link CheckpointManifest#predecessors} of the next checkpoint. */
  Map<String, CheckpointRef> getLastSavedBySink() {
    Map<String, CheckpointRef> refs = new TreeMap<>();
    sinks.forEach(
        (sink, position) -> {
          CheckpointRef last = position.isBehind() ? unpublished.getLast() : position.published();
          if (last != null) refs.put(sink, last);
        });
    return refs;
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

  /**
   * Adds {@code checkpoint} to the backlog of each of its manifest's sinks, and forgets all others.
   */
  public CheckpointLog withSaved(CheckpointRef checkpoint, CheckpointManifest manifest) {
    if (checkpoint.checkpoint() != nextCheckpoint) {
      throw new IllegalStateException(
          "Saving checkpoint=%d, expected %d".formatted(checkpoint.checkpoint(), nextCheckpoint));
    }
    Map<String, SinkPosition> positions = new TreeMap<>();
    for (String sink : manifest.shape().getOutput().listSinkNames())
      positions.put(sink, getPosition(sink).withSaved(checkpoint));
    List<CheckpointRef> refs =
        appendRef(manifest.backlog().isEmpty() ? unpublished : List.of(), checkpoint);
    return new CheckpointLog(nextCheckpoint + 1, checkpoint, refs, published, savepoints, sinks)
        .withPositions(positions);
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
        savepoints,
        sinks);
  }

  /** Extends the next transaction of {@code sink} to {@code last}. */
  public CheckpointLog withRange(String sink, CheckpointRef last) {
    SinkPosition position = getPosition(sink);
    return withPosition(
        sink, new SinkPosition(position.published(), position.firstUnpublished(), last));
  }

  /**
   * Records that {@code sink} has committed its next transaction.
   *
   * @param successor the saved checkpoint that follows it; may be null if {@link #unpublished} has
   *     it
   */
  public CheckpointLog withPublished(String sink, @Nullable CheckpointRef successor) {
    CheckpointRef committed = Objects.requireNonNull(getPosition(sink).next());
    SinkPosition position = new SinkPosition(committed, 0, null);
    return new CheckpointLog(
            nextCheckpoint,
            saved,
            unpublished,
            selectLater(published, committed),
            savepoints,
            sinks)
        .withPosition(
            sink,
            Stream.concat(Stream.ofNullable(successor), unpublished.stream())
                .filter(ref -> ref.checkpoint() > committed.checkpoint())
                .findFirst()
                .map(position::withSaved)
                .orElse(position));
  }

  /** Abandons the backlog of each sink that is not in {@code names}. */
  public CheckpointLog withOnlySinks(List<String> names) {
    Map<String, SinkPosition> positions = new TreeMap<>(sinks);
    positions.keySet().retainAll(names);
    return withPositions(positions);
  }

  private CheckpointLog withPosition(String sink, SinkPosition position) {
    Map<String, SinkPosition> positions = new TreeMap<>(sinks);
    positions.put(sink, position);
    return withPositions(positions);
  }

  /** A checkpoint that no sink awaits counts as published. */
  private CheckpointLog withPositions(Map<String, SinkPosition> positions) {
    long first = findFirstUnpublished(positions);
    CheckpointRef latest = published;
    List<CheckpointRef> remaining = new ArrayList<>();
    for (CheckpointRef ref : unpublished) {
      if (ref.checkpoint() < first) latest = selectLater(latest, ref);
      else remaining.add(ref);
    }
    return new CheckpointLog(
        nextCheckpoint, saved, List.copyOf(remaining), latest, savepoints, positions);
  }

  private static long findFirstUnpublished(Map<String, SinkPosition> positions) {
    return positions.values().stream()
        .filter(SinkPosition::isBehind)
        .mapToLong(SinkPosition::firstUnpublished)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static CheckpointRef selectLater(@Nullable CheckpointRef first, CheckpointRef second) {
    return first != null && first.checkpoint() >= second.checkpoint() ? first : second;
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
    return new CheckpointLog(nextCheckpoint, saved, unpublished, published, sorted, sinks);
  }

  /** Returns the collector's view, in which {@code retained} count as savepoints. */
  public CheckpointLog withRetained(List<CheckpointRef> retained) {
    List<CheckpointRef> all =
        Stream.concat(savepoints.stream(), retained.stream()).distinct().toList();
    return new CheckpointLog(nextCheckpoint, saved, unpublished, published, all, sinks);
  }

  public CheckpointLog withoutSavepoint(long checkpoint) {
    List<CheckpointRef> remaining =
        savepoints.stream().filter(other -> other.checkpoint() != checkpoint).toList();
    return new CheckpointLog(nextCheckpoint, saved, unpublished, published, remaining, sinks);
  }

  CheckpointLog withUsedNumbersSkipped() {
    return new CheckpointLog(nextCheckpoint + 2, saved, unpublished, published, savepoints, sinks);
  }

  private static List<CheckpointRef> appendRef(List<CheckpointRef> refs, CheckpointRef last) {
    return Stream.concat(refs.stream(), Stream.of(last)).toList();
  }
}
