package dev.weir.runtime.coordinator.status;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.coordinator.status.OffsetTimeline.Point;
import dev.weir.runtime.protocol.AttemptMetrics.InputSample;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the age of a job's oldest unpublished input, from the end offsets that readers learn in
 * their fetches (journal/true-lag.md).
 *
 * <p>Invariant: all times are on the job clock, which is the leader's clock plus a skew. A new
 * leader chooses its skew so that the job clock continues, by the monotonic clock of a worker that
 * both leaders know. Only if no such worker is left are the two leaders' clocks compared.
 */
final class LagTracker {
  private static final int MAX_STORED_POINT_COUNT = 4096;
  private static final int MAX_STORED_CLOCK_COUNT = 16;
  private static final long MIN_CLOCK_STEP_MILLIS = 500;

  /**
   * What the next leader needs.
   *
   * @param skewsByFirstCheckpoint the skew of each term, by the first checkpoint that it may
   *     trigger
   * @param clockOffsets the job clock minus the clock of a worker, by its instance id
   * @param timelines by source and partition; empty unless the job has a backlog
   * @param oldestMillisByCheckpoint for the checkpoints of slower sinks; null before version 4
   */
  record State(
      Map<Long, Long> skewsByFirstCheckpoint,
      Map<String, Long> clockOffsets,
      Map<String, List<Point>> timelines,
      @Nullable Map<Long, Long> oldestMillisByCheckpoint) {}

  private record WorkerClock(long clockMillis, long offsetMillis) {}

  private final LongSupplier leaderClock;
  private final long firstCheckpoint;
  private final NavigableMap<Long, Long> skewsByFirstCheckpoint = new TreeMap<>(Map.of(0L, 0L));
  private final Map<String, OffsetTimeline> timelines = new TreeMap<>();
  private final Map<String, Long> publishedOffsets = new HashMap<>();

  /** The partitions whose last reported end was not current, so that later records may exist. */
  private final Set<String> unobservedNames = new HashSet<>();

  /** For earlier published checkpoints, the time of the oldest input that each did not cover. */
  private final NavigableMap<Long, Long> oldestMillisByCheckpoint = new TreeMap<>();

  /** Single entries of an earlier leader, which say nothing about the checkpoints after them. */
  private Map<Long, Long> restoredOldestMillis = Map.of();

  private @Nullable CheckpointRef latestPublished;
  private List<InputSample> latestSamples = List.of();
  private Map<String, Long> earlierClockOffsets = Map.of();
  private Map<String, WorkerClock> workerClocks = Map.of();
  private boolean hasSamples;
  private boolean isAlignmentFinal;
  private long offsetCheckpoint;
  private @Nullable Long leaderOffsetMillis;
  private long maxSkewMillis = Long.MIN_VALUE;

  /** {@code firstCheckpoint} is the first one that this leader may trigger. */
  LagTracker(LongSupplier leaderClock, long firstCheckpoint) {
    this.leaderClock = leaderClock;
    this.firstCheckpoint = firstCheckpoint;
  }

  /** Continues from an earlier leader. It must precede all samples. */
  void restoreState(State state) {
    skewsByFirstCheckpoint.putAll(state.skewsByFirstCheckpoint());
    earlierClockOffsets = state.clockOffsets();
    restoredOldestMillis = Objects.requireNonNullElse(state.oldestMillisByCheckpoint(), Map.of());
    state.timelines().forEach((name, points) -> timelines.put(name, new OffsetTimeline(points)));
    unobservedNames.addAll(timelines.keySet());
  }

  /**
   * Adds a backward step of the leader's clock to the skew, unless it undoes a forward step since
   * the last checkpoint. That one counts as lag, because a suspended machine has the same effect.
   */
  void checkClock(long monotonicMillis, long nextCheckpoint) {
    long offsetMillis = leaderClock.getAsLong() - monotonicMillis;
    if (leaderOffsetMillis != null && leaderOffsetMillis - offsetMillis >= MIN_CLOCK_STEP_MILLIS) {
      long stepMillis = leaderOffsetMillis - offsetMillis;
      isAlignmentFinal = maxSkewMillis != Long.MIN_VALUE;
      skewsByFirstCheckpoint.put(
          Math.max(nextCheckpoint, skewsByFirstCheckpoint.lastKey()),
          findSkew(Long.MAX_VALUE).getValue() + stepMillis);
    } else if (leaderOffsetMillis != null && nextCheckpoint == offsetCheckpoint) {
      return;
    }
    leaderOffsetMillis = offsetMillis;
    offsetCheckpoint = nextCheckpoint;
  }

  /** Takes the latest sample of each worker. One that was passed before is ignored. */
  void recordSamples(List<InputSample> samples) {
    if (samples.isEmpty()) return;
    latestSamples = samples;
    alignClock(samples);
    long nowMillis = getJobMillis();
    Map<String, WorkerClock> previousClocks = workerClocks;
    workerClocks = new TreeMap<>();
    for (InputSample sample : samples) {
      WorkerClock previous = previousClocks.get(sample.instanceId());
      boolean isRepeated = previous != null && previous.clockMillis() == sample.clockMillis();
      workerClocks.put(
          sample.instanceId(),
          isRepeated
              ? Objects.requireNonNull(previous)
              : new WorkerClock(sample.clockMillis(), nowMillis - sample.clockMillis()));
      if (!isRepeated)
        sample
            .endOffsetsBySource()
            .forEach((source, ends) -> ends.forEach(end -> recordEnd(source, end, nowMillis)));
    }
  }

  /**
   * Takes only the clocks of {@code samples}. A sample is read some time after it was taken, so the
   * largest skew is the most exact.
   */
  void alignClock(List<InputSample> samples) {
    if (hasSamples || isAlignmentFinal) return;
    samples.stream()
        .filter(sample -> earlierClockOffsets.containsKey(sample.instanceId()))
        .mapToLong(
            sample ->
                sample.clockMillis()
                    + earlierClockOffsets.getOrDefault(sample.instanceId(), 0L)
                    - leaderClock.getAsLong())
        .max()
        .ifPresent(
            skewMillis -> {
              maxSkewMillis = Math.max(maxSkewMillis, skewMillis);
              skewsByFirstCheckpoint.put(firstCheckpoint, maxSkewMillis);
            });
  }

  /**
   * Returns whether no worker's clock was known, in which case those of {@code samples} are kept.
   */
  boolean recordFirstClocks(List<InputSample> samples) {
    if (!workerClocks.isEmpty() || !earlierClockOffsets.isEmpty()) return false;
    workerClocks = new TreeMap<>();
    for (InputSample sample : samples)
      workerClocks.put(
          sample.instanceId(),
          new WorkerClock(sample.clockMillis(), getJobMillis() - sample.clockMillis()));
    return !samples.isEmpty();
  }

  private void recordEnd(String source, EndOffset end, long nowMillis) {
    hasSamples = true;
    String name = formatName(source, end.partition());
    boolean isUnknown = end.offset() == EndOffset.UNKNOWN_OFFSET;
    if (isUnknown || end.ageMillis() > 0 || end.awaitsTransaction()) unobservedNames.add(name);
    else unobservedNames.remove(name);
    if (isUnknown) return;
    Point point = new Point(nowMillis - end.ageMillis(), end.offset());
    OffsetTimeline timeline =
        timelines.computeIfAbsent(name, _ -> new OffsetTimeline(List.of(point)));
    // After a recovery, the new reader does not know how long the transaction has been open.
    if (!end.awaitsTransaction() || !timeline.hasReachedEarlier(point)) timeline.addPoint(point);
  }

  /**
   * Records the offsets of the latest published checkpoint. A partition without a timeline had no
   * known backlog, so it ended at its offset at the trigger.
   */
  void recordPublished(CheckpointRef published, List<SourceSnapshot> sources) {
    if (latestPublished != null)
      oldestMillisByCheckpoint.put(
          latestPublished.checkpoint(),
          getTriggerMillis(latestPublished) - computeBacklogMillis(latestPublished));
    latestPublished = published;
    skewsByFirstCheckpoint.headMap(findSkew(published.checkpoint()).getKey(), false).clear();
    Map<String, Long> previousOffsets = new HashMap<>(publishedOffsets);
    publishedOffsets.clear();
    for (SourceSnapshot source : sources) {
      for (PartitionPosition position : source.listPositions()) {
        if (position.isFinished()) continue;
        String name = formatName(source.name(), position.partition());
        publishedOffsets.put(name, position.offset());
        // Only another location of the source has a lower offset, and it may report no ends.
        if (position.offset() < previousOffsets.getOrDefault(name, Long.MIN_VALUE))
          timelines.remove(name);
        timelines
            .computeIfAbsent(
                name,
                _ ->
                    new OffsetTimeline(
                        List.of(new Point(getTriggerMillis(published), position.offset()))))
            .dropPointsBefore(position.offset());
      }
    }
    timelines.keySet().retainAll(publishedOffsets.keySet());
    if (!latestSamples.isEmpty()) unobservedNames.retainAll(collectSampledNames());
  }

  private Set<String> collectSampledNames() {
    Set<String> names = new HashSet<>();
    for (InputSample sample : latestSamples)
      sample
          .endOffsetsBySource()
          .forEach(
              (source, ends) ->
                  ends.forEach(end -> names.add(formatName(source, end.partition()))));
    return names;
  }

  /**
   * Returns the lag, given the checkpoint of the latest {@link #recordPublished} or a later one.
   */
  long computeLagMillis(CheckpointRef published) {
    return Math.max(
        0, getJobMillis() - getTriggerMillis(published) + computeBacklogMillis(published));
  }

  /**
   * Returns the lag of a sink that has only {@code checkpoint}, which precedes the latest published
   * one. It is unknown if an earlier leader published that, and no sink stayed there.
   */
  Optional<Long> findEarlierLagMillis(long checkpoint) {
    return findOldestMillis(checkpoint).map(oldestMillis -> getJobMillis() - oldestMillis);
  }

  private Optional<Long> findOldestMillis(long checkpoint) {
    return Optional.ofNullable(oldestMillisByCheckpoint.floorEntry(checkpoint))
        .map(Map.Entry::getValue)
        .or(() -> Optional.ofNullable(restoredOldestMillis.get(checkpoint)));
  }

  /** Drops what only a sink before {@code checkpoint} would need. */
  void dropLagsBefore(long checkpoint) {
    Long first = oldestMillisByCheckpoint.floorKey(checkpoint);
    if (first != null) oldestMillisByCheckpoint.headMap(first, false).clear();
  }

  /** Returns the age, at its trigger, of the oldest input that {@code published} did not cover. */
  long computeBacklogMillis(CheckpointRef published) {
    return computeBacklogMillis(published, /* includesUnobserved= */ true);
  }

  /** Input is unobserved behind an open transaction, or while a reader does not learn its end. */
  long computeBacklogMillis(CheckpointRef published, boolean includesUnobserved) {
    long triggerMillis = getTriggerMillis(published);
    long oldestMillis = triggerMillis;
    for (Map.Entry<String, Long> entry : publishedOffsets.entrySet()) {
      OffsetTimeline timeline = Objects.requireNonNull(timelines.get(entry.getKey()));
      oldestMillis = Math.min(oldestMillis, timeline.findAppendMillis(entry.getValue()));
      if (includesUnobserved && unobservedNames.contains(entry.getKey()))
        oldestMillis = Math.min(oldestMillis, timeline.getLastMillis());
    }
    return triggerMillis - oldestMillis;
  }

  /** {@code sinkCheckpoints} are the last ones of the sinks that are behind the fastest. */
  State captureState(boolean hasBacklog, Collection<Long> sinkCheckpoints) {
    Map<Long, Long> oldestMillisBySinkCheckpoint = new TreeMap<>();
    for (long checkpoint : sinkCheckpoints)
      findOldestMillis(checkpoint)
          .ifPresent(millis -> oldestMillisBySinkCheckpoint.put(checkpoint, millis));
    Map<String, Long> clockOffsets = new TreeMap<>();
    workerClocks.entrySet().stream()
        .limit(MAX_STORED_CLOCK_COUNT)
        .forEach(entry -> clockOffsets.put(entry.getKey(), entry.getValue().offsetMillis()));
    Map<String, List<Point>> pointsByName = new TreeMap<>();
    int maxPointCount = Math.max(2, MAX_STORED_POINT_COUNT / Math.max(1, timelines.size()));
    timelines.entrySet().stream()
        .limit(hasBacklog ? MAX_STORED_POINT_COUNT / 2 : 0)
        .forEach(
            entry -> pointsByName.put(entry.getKey(), entry.getValue().listPoints(maxPointCount)));
    return new State(
        new TreeMap<>(skewsByFirstCheckpoint),
        hasSamples || earlierClockOffsets.isEmpty() ? clockOffsets : earlierClockOffsets,
        pointsByName,
        oldestMillisBySinkCheckpoint);
  }

  private long getJobMillis() {
    return leaderClock.getAsLong() + findSkew(Long.MAX_VALUE).getValue();
  }

  private long getTriggerMillis(CheckpointRef ref) {
    return ref.triggerEpochMillis() + findSkew(ref.checkpoint()).getValue();
  }

  private Map.Entry<Long, Long> findSkew(long checkpoint) {
    return Objects.requireNonNullElse(
        skewsByFirstCheckpoint.floorEntry(checkpoint), skewsByFirstCheckpoint.firstEntry());
  }

  private static String formatName(String source, int partition) {
    return source + "/" + partition;
  }
}
