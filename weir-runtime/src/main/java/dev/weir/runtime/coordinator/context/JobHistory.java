package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord.Goal;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus.CheckpointStatus;
import dev.weir.runtime.control.JobStatus.HaltStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A job's recent checkpoints, recoveries and halts, for the status and the log. */
public final class JobHistory {
  private static final Logger LOG = LoggerFactory.getLogger(JobHistory.class);
  private static final int MAX_ENTRY_COUNT = 200;
  private static final int LATENCY_SAMPLE_COUNT = 5;

  /** With causes of 2,000 characters, the stored history stays below a ZooKeeper entry's 1 MB. */
  private static final int MAX_STORED_COUNT = 50;

  private static final int MAX_CAUSE_LENGTH = 2000;
  private static final int MAX_LISTED_LOSS_COUNT = 3;

  /** What the next leader shows. {@code checkpoints} holds at most the latest one. */
  public record State(
      List<CheckpointStatus> checkpoints,
      List<RecoveryStatus> recoveries,
      List<HaltStatus> halts,
      List<HaltStatus> stops) {
    public State {
      stops = Objects.requireNonNullElse(stops, List.of()); // Absent before version 3.
    }
  }

  private final String jobName;
  private final LeaderContext leader;
  private final List<CheckpointStatus> checkpoints = new ArrayList<>();
  private final List<RecoveryStatus> recoveries = new ArrayList<>();
  private final Map<Long, Long> saveNanosByCheckpoint = new HashMap<>();
  private final Map<String, Long> savedRowCounts = new HashMap<>();
  private final List<HaltStatus> halts = new ArrayList<>();
  private final List<HaltStatus> stops = new ArrayList<>();

  /** The causes of the open recovery that are lost workers, by worker name. */
  private final Map<String, String> lossCauses = new TreeMap<>();

  private final Map<String, Long> earlierEventNanos = new LinkedHashMap<>();
  private long recoveryStartNanos;
  private boolean isChanged;

  public JobHistory(String jobName, LeaderContext leader) {
    this.jobName = jobName;
    this.leader = leader;
  }

  public List<CheckpointStatus> listCheckpoints() {
    return List.copyOf(checkpoints);
  }

  public List<RecoveryStatus> listRecoveries() {
    return List.copyOf(recoveries);
  }

  public List<HaltStatus> listHalts() {
    return List.copyOf(halts);
  }

  public List<HaltStatus> listStops() {
    return List.copyOf(stops);
  }

  /** Returns whether a recovery or the job's end has changed the history since the last call. */
  public boolean takeChange() {
    boolean wasChanged = isChanged;
    isChanged = false;
    return wasChanged;
  }

  public State captureState() {
    return new State(
        copyLast(checkpoints, 1),
        copyLast(recoveries, MAX_STORED_COUNT),
        copyLast(halts, MAX_STORED_COUNT),
        copyLast(stops, MAX_STORED_COUNT));
  }

  /** Puts an earlier leader's entries before this one's. A recovery that it left open ends now. */
  public void restoreState(State stored, @Nullable CheckpointRef saved) {
    long nowMillis = leader.platform().scheduler().getEpochMillis();
    recoveries.addAll(
        0,
        stored.recoveries().stream()
            .map(
                recovery ->
                    recovery.durationMillis() >= 0
                        ? recovery
                        : closeRecovery(recovery, Math.max(0, nowMillis - recovery.epochMillis())))
            .toList());
    halts.addAll(0, stored.halts());
    stops.addAll(0, stored.stops());
    if (checkpoints.isEmpty() && saved != null)
      stored.checkpoints().stream()
          .filter(
              status -> status.checkpoint() == saved.checkpoint() && status.publishMillis() >= 0)
          .forEach(checkpoints::add);
  }

  /** Returns the recovery that is in progress. */
  public Optional<RecoveryStatus> findOpenRecovery() {
    return recoveries.isEmpty() || recoveries.getLast().durationMillis() >= 0
        ? Optional.empty()
        : Optional.of(recoveries.getLast());
  }

  /** Returns the median time from trigger to publication of recent checkpoints, or zero. */
  public Duration estimateCheckpointLatency() {
    return computeRecentMedian(status -> status.triggerToSaveMillis() + status.publishMillis());
  }

  /** Like {@link #estimateCheckpointLatency}, for the longer of the save and the publication. */
  public Duration estimateLongerStep() {
    return computeRecentMedian(
        status -> Math.max(status.triggerToSaveMillis(), status.publishMillis()));
  }

  private Duration computeRecentMedian(ToLongFunction<CheckpointStatus> millisGetter) {
    long[] millis =
        checkpoints.reversed().stream()
            .filter(status -> status.publishMillis() >= 0)
            .limit(LATENCY_SAMPLE_COUNT)
            .mapToLong(millisGetter)
            .sorted()
            .toArray();
    return Duration.ofMillis(millis.length == 0 ? 0 : millis[(millis.length - 1) / 2]);
  }

  /** Returns how long an unpublished checkpoint has waited, or 0 if another leader saved it. */
  public long getMillisSinceSave(long checkpoint) {
    return leader.getMillisSince(saveNanosByCheckpoint.getOrDefault(checkpoint, leader.getNanos()));
  }

  public Map<String, Long> getSavedRowCounts() {
    return new TreeMap<>(savedRowCounts);
  }

  public void recordSave(CheckpointStatus status, List<StagedPart> output) {
    output.forEach(part -> savedRowCounts.merge(part.shard().stream(), part.rowCount(), Long::sum));
    appendEntry(checkpoints, status);
    saveNanosByCheckpoint.put(status.checkpoint(), leader.getNanos());
  }

  public void recordPublication(long checkpoint) {
    Long saveNanos = saveNanosByCheckpoint.remove(checkpoint);
    saveNanosByCheckpoint.keySet().removeIf(earlier -> earlier < checkpoint);
    if (saveNanos == null) return;
    for (int index = 0; index < checkpoints.size(); index++) {
      if (checkpoints.get(index).checkpoint() != checkpoint) continue;
      CheckpointStatus status =
          checkpoints.get(index).withPublishMillis(leader.getMillisSince(saveNanos));
      checkpoints.set(index, status);
      LOG.info(
          "Job {}: checkpoint {} with {} rows was saved in {} ms and published in {} ms",
          jobName,
          checkpoint,
          status.rowCount(),
          status.triggerToSaveMillis(),
          status.publishMillis());
    }
  }

  /**
   * Opens a recovery. A further failure before tasks run again replaces its cause, except for the
   * workers that were lost.
   */
  public void recordRestart(String cause, boolean isPlanned) {
    LOG.info("Job {} restarts from its latest saved checkpoint: {}", jobName, cause);
    if (findOpenRecovery().isEmpty()) {
      recoveryStartNanos = leader.getNanos();
      lossCauses.clear();
      appendEntry(
          recoveries,
          new RecoveryStatus(leader.platform().scheduler().getEpochMillis(), cause, isPlanned, -1));
    }
    replaceCause(
        Stream.concat(describeLosses(), Stream.of(cause)), isPlanned && lossCauses.isEmpty());
  }

  /**
   * Opens the recovery of a new term, which began with the previous leader's last renewal, {@code
   * outageMillis} ago. It becomes a planned one when {@code plannedShutdown} completes.
   */
  public void recordTakeover(
      String cause, long outageMillis, CompletableFuture<Void> plannedShutdown) {
    long startMillis = leader.platform().scheduler().getEpochMillis() - outageMillis;
    recoveryStartNanos = leader.getNanos() - Duration.ofMillis(outageMillis).toNanos();
    appendEntry(recoveries, new RecoveryStatus(startMillis, cause, false, -1));
    recordRestart(cause, false);
    var _ = plannedShutdown.thenRun(() -> markPlanned(startMillis, cause));
  }

  private void markPlanned(long startMillis, String cause) {
    recoveries.replaceAll(
        recovery ->
            recovery.epochMillis() == startMillis && recovery.cause().equals(cause)
                ? new RecoveryStatus(startMillis, cause, true, recovery.durationMillis())
                : recovery);
    isChanged = true;
  }

  /** Adds a worker to the cause of the open recovery. The loss explains an earlier broken link. */
  public void recordWorkerLoss(String workerName, String cause) {
    if (findOpenRecovery().isEmpty()) return;
    lossCauses.put(workerName, cause);
    replaceCause(describeLosses(), false);
  }

  private Stream<String> describeLosses() {
    return lossCauses.size() <= MAX_LISTED_LOSS_COUNT
        ? lossCauses.values().stream()
        : Stream.of(
            "%d workers were lost, among them %s"
                .formatted(
                    lossCauses.size(),
                    lossCauses.keySet().stream()
                        .limit(MAX_LISTED_LOSS_COUNT)
                        .collect(Collectors.joining(", "))));
  }

  private void replaceCause(Stream<String> causes, boolean isPlanned) {
    String cause = causes.collect(Collectors.joining(". "));
    recoveries.add(
        new RecoveryStatus(
            recoveries.removeLast().epochMillis(),
            cause.substring(0, Math.min(cause.length(), MAX_CAUSE_LENGTH)),
            isPlanned,
            -1));
    isChanged = true;
  }

  /** Records a step that has led to the open recovery, for its line in the log. */
  public void recordEarlierEvent(String name, long nanos) {
    if (findOpenRecovery().isPresent()) earlierEventNanos.put(name, nanos);
  }

  public Map<String, Long> takeEarlierEvents() {
    Map<String, Long> events = new LinkedHashMap<>(earlierEventNanos);
    earlierEventNanos.clear();
    return events;
  }

  public void recordRunning() {
    LOG.info("Job {} is running", jobName);
    closeOpenRecovery();
  }

  public void recordEnd(Goal goal) {
    closeOpenRecovery();
    if (goal.state() == JobState.FINISHED) return;
    appendEntry(
        goal.state() == JobState.HALTED ? halts : stops,
        new HaltStatus(leader.platform().scheduler().getEpochMillis(), goal.message()));
  }

  private void closeOpenRecovery() {
    isChanged = true;
    if (findOpenRecovery().isPresent())
      recoveries.add(
          closeRecovery(recoveries.removeLast(), leader.getMillisSince(recoveryStartNanos)));
  }

  private static RecoveryStatus closeRecovery(RecoveryStatus open, long durationMillis) {
    return new RecoveryStatus(open.epochMillis(), open.cause(), open.isPlanned(), durationMillis);
  }

  private static <T> List<T> copyLast(List<T> entries, int maxCount) {
    return List.copyOf(entries.subList(Math.max(0, entries.size() - maxCount), entries.size()));
  }

  public static <T> void appendEntry(List<T> entries, T entry) {
    while (entries.size() >= MAX_ENTRY_COUNT) entries.removeFirst();
    entries.add(entry);
  }
}
