package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One submission, or one change of the input's partitions, from the request until a worker has
 * accepted or refused it.
 */
public final class Preparation {
  private static final Duration FIRST_HEDGE_DELAY = Duration.ofSeconds(5);
  private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(2);

  enum Kind {
    SUBMISSION,
    /** A submission that replaces the configuration of a running job. */
    UPGRADE,
    NEW_PARTITION
  }

  private final JobRecord.Configuration configuration;
  private final Kind kind;
  private final boolean allowsNewParameters;
  private final Command.@Nullable Origin origin;
  private final @Nullable String operatorRequestId;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** The unanswered requests, oldest first. The first acceptance of any of them counts. */
  private final SequencedMap<WorkerSession, String> requestIdsByWorker = new LinkedHashMap<>();

  private int requestCount;
  private long nextRequestNanos;
  private @Nullable CheckpointManifest trialManifest;

  private Preparation(
      JobRecord.Configuration configuration,
      Kind kind,
      boolean allowsNewParameters,
      Command.@Nullable Origin origin,
      @Nullable String operatorRequestId) {
    this.operatorRequestId = operatorRequestId;
    this.configuration = configuration;
    this.kind = kind;
    this.allowsNewParameters = allowsNewParameters;
    this.origin = origin;
  }

  static Preparation createForSubmission(
      JobRecord.Configuration configuration,
      boolean allowsNewParameters,
      Command.@Nullable Origin origin,
      @Nullable String operatorRequestId) {
    return new Preparation(
        configuration, Kind.SUBMISSION, allowsNewParameters, origin, operatorRequestId);
  }

  static Preparation createForNewPartition(JobRecord.Configuration configuration) {
    return new Preparation(configuration, Kind.NEW_PARTITION, false, null, null);
  }

  static Preparation createForUpgrade(
      JobRecord.Configuration configuration, @Nullable String operatorRequestId) {
    return new Preparation(configuration, Kind.UPGRADE, true, null, operatorRequestId);
  }

  /**
   * Returns the record after acceptance. Only a submission changes the configuration and the goal:
   * a rescale or a stop may have overtaken the preparation for a new partition.
   */
  JobRecord applyTo(JobRecord record, CheckpointRef restorePoint) {
    JobRecord prepared =
        record.withCheckpoints(record.checkpoints().withRestorePoint(restorePoint));
    if (kind == Kind.NEW_PARTITION) return prepared;
    boolean isFinished = record.goal().state() == JobState.FINISHED;
    return (origin == null ? prepared : prepared.withOrigin(describeOrigin(origin)))
        .withConfiguration(configuration)
        .withRequestId(operatorRequestId)
        .withGoal(isFinished ? record.goal() : JobRecord.Goal.RUN);
  }

  static JobRecord.@Nullable Origin describeOrigin(Command.@Nullable Origin origin) {
    return origin == null
        ? null
        : new JobRecord.Origin(origin.jobId(), origin.getCheckpoint(), origin.isInputReplaced());
  }

  boolean hasOrigin(JobRecord.@Nullable Origin other) {
    return Objects.equals(describeOrigin(origin), other);
  }

  Kind getKind() {
    return kind;
  }

  JobRecord.Configuration getConfiguration() {
    return configuration;
  }

  CompletableFuture<Void> getResult() {
    return result;
  }

  /** Returns the id of the job whose savepoint this one starts from. */
  Optional<String> findOriginJobId() {
    return Optional.ofNullable(origin).map(Command.Origin::jobId);
  }

  public boolean copiesSavepoint(String jobId, long checkpoint) {
    return origin != null && origin.jobId().equals(jobId) && origin.getCheckpoint() == checkpoint;
  }

  /**
   * Sends the request, unless a responsive worker has got it within the timeout. A worker that is
   * only slow continues, and may still answer first. With {@code trialManifest}, it only checks.
   */
  void ensureSent(JobController controller, @Nullable CheckpointManifest trialManifest) {
    this.trialManifest = trialManifest;
    if (requestIdsByWorker.isEmpty()
        || controller.getContext().leader().getNanos() - nextRequestNanos >= 0)
      sendRequest(controller);
  }

  /**
   * Returns whether {@code report} ends the preparation. An I/O failure may affect only its worker,
   * so it counts only once a second worker, if any, was asked and no request is unanswered.
   */
  boolean recordFailure(JobController controller, Report.PrepareFailed report) {
    if (!hasRequestId(report.requestId())) return false;
    if (report.failure().haltCount() > 0) return true;
    if (requestCount == 1) sendRequest(controller);
    requestIdsByWorker.values().remove(report.requestId());
    // In an outage for all workers, further requests would postpone the refusal.
    nextRequestNanos = controller.getContext().leader().getNanos() + ANSWER_TIMEOUT.toNanos();
    return requestIdsByWorker.isEmpty();
  }

  /** A preparation with an origin copies a savepoint, which is too expensive to hedge early. */
  private Duration computeHedgeDelay() {
    return (origin == null ? FIRST_HEDGE_DELAY : ANSWER_TIMEOUT)
        .multipliedBy(1L << Math.min(requestIdsByWorker.size(), 10));
  }

  private void sendRequest(JobController controller) {
    JobContext job = controller.getContext();
    List<WorkerSession> candidates =
        job.leader().workers().listResponsive().stream()
            .filter(candidate -> !requestIdsByWorker.containsKey(candidate))
            .toList();
    if (candidates.isEmpty()) return;
    long nowNanos = job.leader().getNanos();
    requestCount++;
    nextRequestNanos = nowNanos + computeHedgeDelay().toNanos();
    requestIdsByWorker.keySet().forEach(late -> late.recordFailedPreparation(nowNanos));
    // A worker that is cut off from a server must not get two requests in a row. Only workers with
    // tasks are probed, so an idle one may be cut off unnoticed.
    WorkerSession worker =
        Collections.min(
            candidates,
            Comparator.comparing((WorkerSession candidate) -> !candidate.isPreferred())
                .thenComparingLong(WorkerSession::getFailedPreparationNanos)
                .thenComparing(candidate -> !controller.wasInLastAttempt(candidate))
                .thenComparingLong(candidate -> -candidate.getHeapBytes()));
    String requestId = job.leader().platform().scheduler().createUniqueId();
    requestIdsByWorker.put(worker, requestId);
    worker.sendCommand(
        new Command.Prepare(
            requestId,
            job.getRecord(),
            configuration,
            kind != Kind.NEW_PARTITION,
            allowsNewParameters,
            origin,
            trialManifest));
  }

  boolean hasRequestId(String id) {
    return requestIdsByWorker.containsValue(id);
  }

  String describeWait() {
    return requestIdsByWorker.isEmpty()
        ? "The job waits for a worker that checks its state, input and output."
        : "Worker %s is checking the job's state, input and output."
            .formatted(requestIdsByWorker.lastEntry().getKey().getName());
  }

  void handleWorkerLoss(WorkerSession lostWorker) {
    requestIdsByWorker.remove(lostWorker);
  }
}
