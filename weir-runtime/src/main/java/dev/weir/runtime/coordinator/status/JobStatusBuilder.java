package dev.weir.runtime.coordinator.status;

import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.SinkPosition;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import dev.weir.runtime.control.JobStatus.SinkStatus;
import dev.weir.runtime.control.JobStatus.StageStatus;
import dev.weir.runtime.control.JobStatus.WatermarkStatus;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.attempt.GarbageCollector;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.protocol.AttemptMetrics;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a job's status, with one sentence on what holds the job up. */
public record JobStatusBuilder(
    JobContext job,
    @Nullable AttemptController attempt,
    GarbageCollector collector,
    Optional<String> savepointFailure,
    Optional<String> savepointProgress,
    JobMonitor monitor) {
  private static final long SLOW_PHASE_MILLIS = 5000;
  private static final long RECOVERY_WINDOW_MILLIS = 60_000;
  private static final int REPEATED_RECOVERY_COUNT = 3;
  private static final double SATURATED_FRACTION = 0.8;

  /**
   * Builds the status of a job that has a configuration. {@code waitingReason} is why the job has
   * no attempt, or else an outage of the metadata store.
   */
  public JobStatus buildStatus(JobState state, Optional<String> waitingReason) {
    JobRecord record = job.getRecord();
    CheckpointLog log = record.checkpoints();
    Optional<CheckpointManifest> manifest = job.manifests().findManifest(log.saved());
    List<StageStatus> stages = attempt == null ? List.of() : mergeStages(attempt);
    List<WatermarkStatus> watermarks =
        StageWatermarks.listWatermarks(
            stages, manifest.map(CheckpointManifest::sources).orElse(List.of()));
    long lagMillis = state.isActive() ? monitor.computeLagMillis() : 0;
    Optional<String> warning =
        waitingReason.or(
            () -> Optional.ofNullable(attempt).flatMap(current -> findWarning(current, lagMillis)));
    String message =
        warning
                .or(() -> Optional.ofNullable(attempt).map(_ -> describeHealthyJob()))
                .orElseGet(() -> describeEnd(record.goal()))
            + savepointProgress.map(" "::concat).orElse("")
            + findImportUse().map(" "::concat).orElse("");
    long latestCheckpoint =
        log.unpublished().isEmpty()
            ? log.getPublishedNumber()
            : log.unpublished().getLast().checkpoint();
    return new JobStatus(
        record.name(),
        record.id(),
        state,
        message,
        state == JobState.RUNNING && warning.isPresent(),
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
        record.savepointLog().unconfirmed(),
        listSinks(lagMillis),
        stages,
        watermarks,
        job.history().listCheckpoints(),
        monitor.listLags(),
        job.history().listRecoveries(),
        job.history().listHalts(),
        job.history().listStops(),
        monitor
            .getCapacity()
            .findEstimate(job.getConfiguration().settings().parallelism())
            .filter(_ -> state == JobState.RUNNING)
            .orElse(null),
        collector.findFailure().orElse(""),
        manifest.map(saved -> saved.shape().listExpiredStates()).orElse(null));
  }

  /** A job also inherits the imports of the savepoint from which it has started. */
  private Optional<String> findImportUse() {
    if (job.getRecord().origin() == null) return Optional.empty();
    Optional<List<String>> importIds = collector.findImportIds();
    if (importIds.isEmpty())
      return Optional.of(
          "It is not known yet whether the job reads a shared import, so delete none.");
    return importIds
        .filter(ids -> !ids.isEmpty())
        .map(
            ids ->
                "Keep %s, which the job or a savepoint still reads."
                    .formatted(
                        String.join(" and ", ids.stream().map(JobRecord::getPrefix).toList())));
  }

  private List<SinkStatus> listSinks(long lagMillis) {
    CheckpointLog log = job.getRecord().checkpoints();

    return job.findOutput().stream()
        .flatMap(
            output ->
                output.sinks().stream()
                    .map(
                        sink ->
                            new SinkStatus(
                                sink.name(),
                                sink.location(),
                                sink.streams(),
                                log.getPosition(sink.name()).getPublishedNumber(),
                                log.countBacklog(sink.name()),
                                output.maxBacklog(),
                                monitor
                                    .findSinkLagMillis(sink.name())
                                    .filter(_ -> attempt != null)
                                    .map(sinkLagMillis -> Math.max(sinkLagMillis, lagMillis))
                                    .orElseGet(
                                        () -> lagMillis + computeDelayMillis(log, sink.name())),
                                sink.commitIntervalMillis(),
                                Optional.ofNullable(attempt)
                                    .flatMap(current -> current.findSinkOutage(sink.name()))
                                    .orElse(""))))
        .toList();
  }

  /**
   * Returns by how much the checkpoint of {@code sink} is older than the latest published one. If
   * the leaders' clocks disagree on their order, it counts checkpoint intervals.
   */
  private long computeDelayMillis(CheckpointLog log, String sink) {
    SinkPosition position = log.getPosition(sink);
    CheckpointRef origin = position.published() == null ? position.next() : position.published();
    CheckpointRef latest = log.published();
    if (origin == null || latest == null) return 0;
    long elapsedMillis = latest.triggerEpochMillis() - origin.triggerEpochMillis();
    return elapsedMillis >= 0
        ? elapsedMillis
        : Math.max(0, latest.checkpoint() - origin.checkpoint())
            * job.getConfiguration().settings().checkpointIntervalMillis();
  }

  private static String describeEnd(JobRecord.Goal goal) {
    return goal.state() == JobState.STOPPED || goal.state() == JobState.CANCELLED
        ? goal.message() + " To continue, run weir resume, or repeat weir run."
        : goal.message();
  }

  static List<StageStatus> mergeStages(AttemptController attempt) {
    Map<String, StageStatus> stagesByName = new LinkedHashMap<>();
    attempt
        .listMetrics()
        .forEach(
            metrics ->
                metrics
                    .stages()
                    .forEach(
                        stage -> stagesByName.merge(stage.name(), stage, StageStatus::mergeWith)));
    return List.copyOf(stagesByName.values());
  }

  /** Returns why the job is not healthy, with the most specific cause first. */
  private Optional<String> findWarning(AttemptController current, long lagMillis) {
    if (!current.isDeployed()) {
      return current
          .findOutage()
          .or(
              () ->
                  Optional.of(
                      "The leader is reading the saved checkpoint's manifest from the snapshot store."));
    }
    if (!current.isRunning()) {
      String workerName = current.listRestoringWorkers().getFirst().getName();
      return current
          .findOutage()
          .map(outage -> "%s (the restore waits for worker %s)".formatted(outage, workerName))
          .or(
              () ->
                  Optional.of(
                      "Tasks are restoring their state on worker %s.".formatted(workerName)));
    }
    return current
        .findOutage()
        .or(this::findSlowMetadataStore)
        .or(() -> findSlowSink(current))
        .or(() -> current.findSlowCheckpoint(SLOW_PHASE_MILLIS))
        .or(
            () ->
                Optional.of("The streams wait until the tables are read to their ends.")
                    .filter(_ -> current.isLoadingTables())
                    .map(cause -> cause + findOpenTransaction(current).map(" "::concat).orElse("")))
        .or(() -> findHighLag(current, lagMillis))
        .or(monitor.getInput()::findLaggingPartition)
        .or(collector::findWarning)
        .or(() -> savepointFailure)
        .or(this::findRepeatedRecovery)
        .or(
            () ->
                current.listMetrics().stream()
                    .flatMap(metrics -> Stream.ofNullable(metrics.warning()))
                    .findFirst());
  }

  /** Between its restarts, such a job shows no other symptom. */
  private Optional<String> findRepeatedRecovery() {
    long startMillis =
        job.leader().platform().scheduler().getEpochMillis() - RECOVERY_WINDOW_MILLIS;
    List<RecoveryStatus> recent =
        job.history().listRecoveries().stream()
            .filter(recovery -> !recovery.isPlanned() && recovery.epochMillis() >= startMillis)
            .toList();
    return recent.size() < REPEATED_RECOVERY_COUNT
        ? Optional.empty()
        : Optional.of("The job restarts repeatedly. " + recent.getLast().cause());
  }

  private String describeHealthyJob() {
    if (job.getRecord().spec().erasure() != null)
      return "An erasure waits until the input that preceded it is processed, and its tables are rewritten.";
    return monitor
        .findLimit()
        .or(monitor.getInput()::findSilence)
        .orElse("Nothing holds the job up.");
  }

  private Optional<String> findSlowMetadataStore() {
    return monitor.getPendingWriteDuration().toMillis() > SLOW_PHASE_MILLIS
        ? Optional.of("The metadata store does not confirm a write, so no checkpoint is saved.")
        : Optional.empty();
  }

  private Optional<String> findSlowSink(AttemptController current) {
    List<SinkStatus> sinks = listSinks(0);
    return sinks.stream()
        .flatMap(
            sink ->
                describeDelay(sink, sinks.size() == 1 ? "The sink" : "The sink " + sink.name())
                    .stream()
                    .map(
                        delay ->
                            delay
                                + current
                                    .findPublications()
                                    .flatMap(
                                        publications -> publications.findCurrentStep(sink.name()))
                                    .map(" "::concat)
                                    .orElse("")))
        .findFirst()
        .map(delay -> delay + monitor.findBottleneck().map(" "::concat).orElse(""));
  }

  private Optional<String> describeDelay(SinkStatus sink, String subject) {
    CheckpointRef next = job.getRecord().checkpoints().getPosition(sink.name()).next();
    if (next == null) return Optional.empty();
    long toleranceMillis = 2 * sink.commitIntervalMillis() + SLOW_PHASE_MILLIS;
    if (job.history().getMillisSinceSave(next.checkpoint()) > toleranceMillis)
      return Optional.of(
          "%s is still writing checkpoint %d.".formatted(subject, next.checkpoint()));
    return sink.lagMillis()
                > toleranceMillis + job.getConfiguration().settings().checkpointIntervalMillis()
            && sink.backlog() > 1
        ? Optional.of("%s is %d checkpoints behind.".formatted(subject, sink.backlog()))
        : Optional.empty();
  }

  /** A job that keeps up lags by at most about two intervals. */
  private Optional<String> findHighLag(AttemptController current, long lagMillis) {
    if (lagMillis - job.getMinCommitIntervalMillis()
        <= 2 * job.getConfiguration().settings().checkpointIntervalMillis() + SLOW_PHASE_MILLIS)
      return Optional.empty();
    Optional<String> transaction = findOpenTransaction(current);
    String cause;
    if (transaction.isPresent() && !monitor.hasReadableBacklog()) cause = "Output lags.";
    else if (monitor.hasBacklog()) cause = "Output lags, because the input has a backlog.";
    else cause = "Output lags, because no recent checkpoint is published.";
    return Optional.of(
        cause
            + monitor.findLimit().map(" "::concat).orElse("")
            + transaction.map(" "::concat).orElse(""));
  }

  private static Optional<String> findOpenTransaction(AttemptController current) {
    return current.getInputEnds().samples().stream()
        .flatMap(sample -> sample.endOffsetsBySource().entrySet().stream())
        .flatMap(
            source ->
                source.getValue().stream()
                    .filter(end -> end.awaitsTransaction() && end.ageMillis() > SLOW_PHASE_MILLIS)
                    .map(
                        end ->
                            "An open transaction holds partition %d of the source %s back at offset %d. Its producer must commit or abort it."
                                .formatted(end.partition(), source.getKey(), end.offset())))
        .findFirst();
  }

  /**
   * Returns what limits the rate at this moment. The last saturated stage is the cause; stages
   * before it are only back-pressured by it. Tasks that wait for a trigger return no credit either.
   */
  static Optional<String> findBottleneck(AttemptController current) {
    return mergeStages(current).reversed().stream()
        .filter(stage -> stage.busyFraction() > SATURATED_FRACTION)
        .findFirst()
        .map(
            stage ->
                "Task %d of %s, on worker %s, is saturated and limits the rate.%s"
                    .formatted(
                        stage.busiestTask(),
                        stage.name(),
                        current
                            .getWorkers()
                            .get(current.getPlacement().taskOwners().get(stage.busiestTask()))
                            .getName(),
                        stage.hotKey().isEmpty()
                            ? ""
                            : " Most of its records have the key %s.".formatted(stage.hotKey())))
        .or(
            () ->
                current
                    .findCheckpointLimit(Duration.ZERO)
                    .filter(
                        _ ->
                            current.listMetrics().stream()
                                .anyMatch(AttemptMetrics::awaitsCheckpoint))
                    .map(
                        "The next checkpoint limits the rate, because a worker's buffers are filling up. "
                            ::concat))
        .or(
            () ->
                current.listMetrics().stream()
                    .map(AttemptMetrics::blockedChannel)
                    .filter(channel -> !channel.isEmpty())
                    .findFirst()
                    .map(channel -> "The channel from " + channel + " is out of credit."));
  }
}
