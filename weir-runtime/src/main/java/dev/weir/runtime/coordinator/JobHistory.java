package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.control.JobStatus.CheckpointStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A job's recent checkpoints and recoveries, for the status and the log. */
final class JobHistory {
  private static final Logger LOG = LoggerFactory.getLogger(JobHistory.class);
  private static final int MAX_ENTRY_COUNT = 200;
  private static final int LATENCY_SAMPLE_COUNT = 5;

  private final String jobName;
  private final LeaderContext leader;
  private final List<CheckpointStatus> checkpoints = new ArrayList<>();
  private final List<RecoveryStatus> recoveries = new ArrayList<>();
  private final Map<Long, Long> saveNanosByCheckpoint = new HashMap<>();
  private final Map<String, Long> savedRowCounts = new HashMap<>();
  private long recoveryStartNanos;

  JobHistory(String jobName, LeaderContext leader) {
    this.jobName = jobName;
    this.leader = leader;
  }

  List<CheckpointStatus> listCheckpoints() {
    return List.copyOf(checkpoints);
  }

  List<RecoveryStatus> listRecoveries() {
    return List.copyOf(recoveries);
  }

  /** Returns the recovery that is in progress. */
  Optional<RecoveryStatus> findOpenRecovery() {
    return recoveries.isEmpty() || recoveries.getLast().durationMillis() >= 0
        ? Optional.empty()
        : Optional.of(recoveries.getLast());
  }

  /** Returns the median time from trigger to publication of recent checkpoints, or zero. */
  Duration estimateCheckpointLatency() {
    long[] millis =
        checkpoints.reversed().stream()
            .filter(status -> status.publishMillis() >= 0)
            .limit(LATENCY_SAMPLE_COUNT)
            .mapToLong(status -> status.triggerToSaveMillis() + status.publishMillis())
            .sorted()
            .toArray();
    return Duration.ofMillis(millis.length == 0 ? 0 : millis[(millis.length - 1) / 2]);
  }

  Map<String, Long> getSavedRowCounts() {
    return new TreeMap<>(savedRowCounts);
  }

  void recordSave(CheckpointStatus status, List<StagedPart> output) {
    output.forEach(part -> savedRowCounts.merge(part.shard().stream(), part.rowCount(), Long::sum));
    appendEntry(checkpoints, status);
    saveNanosByCheckpoint.put(status.checkpoint(), leader.getNanos());
  }

  void recordPublication(long checkpoint) {
    Long saveNanos = saveNanosByCheckpoint.remove(checkpoint);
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
   * Opens a recovery. A further failure before tasks run again, such as the worker loss behind a
   * broken link, replaces its cause.
   */
  void recordRestart(String cause, boolean isPlanned) {
    LOG.info("Job {} restarts from its latest saved checkpoint: {}", jobName, cause);
    long epochMillis =
        findOpenRecovery()
            .map(RecoveryStatus::epochMillis)
            .orElseGet(leader.platform().scheduler()::getEpochMillis);
    if (findOpenRecovery().isPresent()) {
      recoveries.removeLast();
    } else {
      recoveryStartNanos = leader.getNanos();
    }
    appendEntry(recoveries, new RecoveryStatus(epochMillis, cause, isPlanned, -1));
  }

  void recordRunning() {
    LOG.info("Job {} is running", jobName);
    closeRecovery();
  }

  void closeRecovery() {
    findOpenRecovery()
        .ifPresent(
            open ->
                recoveries.set(
                    recoveries.size() - 1,
                    new RecoveryStatus(
                        open.epochMillis(),
                        open.cause(),
                        open.isPlanned(),
                        leader.getMillisSince(recoveryStartNanos))));
  }

  private static <T> void appendEntry(List<T> entries, T entry) {
    if (entries.size() == MAX_ENTRY_COUNT) entries.removeFirst();
    entries.add(entry);
  }
}
