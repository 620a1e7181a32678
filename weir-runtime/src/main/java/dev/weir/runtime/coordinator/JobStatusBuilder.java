package dev.weir.runtime.coordinator;

import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.StageStatus;
import dev.weir.runtime.control.JobStatus.WatermarkStatus;
import dev.weir.runtime.protocol.AttemptMetrics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Builds a job's status, with one sentence on what holds the job up. */
record JobStatusBuilder(
    JobContext job, @Nullable AttemptController attempt, GarbageCollector collector) {
  private static final long SLOW_PHASE_MILLIS = 5000;
  private static final double SATURATED_FRACTION = 0.8;

  /**
   * Builds the status of a job that has a configuration. {@code waitingReason} is why the job has
   * no attempt, or else an outage of the metadata store.
   */
  JobStatus buildStatus(JobState state, Optional<String> waitingReason) {
    JobRecord record = job.getRecord();
    CheckpointLog log = record.checkpoints();
    Optional<CheckpointManifest> manifest = job.manifests().findManifest(log.saved());
    List<StageStatus> stages = mergeStages();
    List<WatermarkStatus> watermarks =
        StageWatermarks.listWatermarks(
            stages, manifest.map(CheckpointManifest::sources).orElse(List.of()));
    String message =
        waitingReason
            .or(
                () ->
                    Optional.ofNullable(attempt)
                        .map(current -> describeAttempt(current, stages, watermarks)))
            .orElse(record.goal().message());
    long latestCheckpoint =
        log.unpublished().isEmpty()
            ? log.getPublishedNumber()
            : log.unpublished().getLast().checkpoint();
    CheckpointRef lagOrigin = log.published() == null ? log.saved() : log.published();
    long lagMillis =
        lagOrigin == null || !state.isActive()
            ? 0
            : Math.max(0, getEpochMillis() - lagOrigin.triggerEpochMillis());
    return new JobStatus(
        record.name(),
        record.id(),
        state,
        message,
        record.epoch(),
        job.getConfiguration().settings(),
        latestCheckpoint,
        log.getPublishedNumber(),
        lagMillis,
        manifest.map(CheckpointManifest::computeWatermark).orElse(Long.MIN_VALUE),
        manifest.stream()
            .flatMap(CheckpointManifest::streamPositions)
            .mapToLong(PartitionPosition::offset)
            .sum(),
        job.history().getSavedRowCounts(),
        log.savepoints().stream().map(CheckpointRef::checkpoint).toList(),
        stages,
        watermarks,
        job.history().listCheckpoints(),
        job.history().listRecoveries(),
        collector.findFailure().orElse(""));
  }

  private List<StageStatus> mergeStages() {
    Map<String, StageStatus> stagesByName = new LinkedHashMap<>();
    if (attempt != null)
      attempt
          .listMetrics()
          .forEach(
              metrics ->
                  metrics
                      .stages()
                      .forEach(
                          stage ->
                              stagesByName.merge(stage.name(), stage, StageStatus::mergeWith)));
    return List.copyOf(stagesByName.values());
  }

  private String describeAttempt(
      AttemptController current, List<StageStatus> stages, List<WatermarkStatus> watermarks) {
    if (!current.isRunning())
      return current.findOutage().orElse("Tasks are restoring their state.");
    return current
        .findOutage()
        .or(this::findSlowSink)
        .or(() -> current.findSlowCheckpoint(SLOW_PHASE_MILLIS))
        .or(() -> findBusyTask(current, stages))
        .or(
            () ->
                current.listMetrics().stream()
                    .map(AttemptMetrics::blockedChannel)
                    .filter(channel -> !channel.isEmpty())
                    .findFirst()
                    .map(channel -> "The channel from " + channel + " is out of credit."))
        .or(() -> StageWatermarks.findLaggingPartition(watermarks))
        .or(() -> StageWatermarks.findFunctionWithoutWatermark(stages, watermarks))
        .or(() -> collector.findFailure().map("The snapshot store is growing. "::concat))
        .orElse("Nothing holds the job up.");
  }

  private Optional<String> findSlowSink() {
    List<CheckpointRef> unpublished = job.getRecord().checkpoints().unpublished();
    return unpublished.stream()
        .findFirst()
        .filter(
            oldest ->
                unpublished.size() > 1
                    || getEpochMillis() - oldest.triggerEpochMillis() > 2 * SLOW_PHASE_MILLIS)
        .map(
            oldest ->
                "The sink is still writing checkpoint %d, which slows intake."
                    .formatted(oldest.checkpoint()));
  }

  /** The last saturated stage is the cause; stages before it are only back-pressured by it. */
  private static Optional<String> findBusyTask(
      AttemptController current, List<StageStatus> stages) {
    return stages.reversed().stream()
        .filter(stage -> stage.busyFraction() > SATURATED_FRACTION)
        .findFirst()
        .map(
            stage ->
                "Task %d of %s, on worker %s, is busy %d%% of the time and limits the rate."
                    .formatted(
                        stage.busiestTask(),
                        stage.name(),
                        current
                            .getWorkers()
                            .get(current.getPlacement().taskOwners().get(stage.busiestTask()))
                            .getName(),
                        Math.round(100 * stage.busyFraction())));
  }

  private long getEpochMillis() {
    return job.leader().platform().scheduler().getEpochMillis();
  }
}
