package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.StoreRequests;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a worker check a target against a job's state, input and output. The result is the checkpoint
 * to restore, or a {@link RequestException}. Runs in the leader's event loop.
 */
public final class Preparation {
  private static final Duration FIRST_HEDGE_DELAY = Duration.ofSeconds(5);
  private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(2);

  private final JobController controller;
  private final JobSpec.Target target;
  private final boolean isSubmission;
  private final CompletableFuture<CheckpointRef> result = new CompletableFuture<>();

  /** The unanswered requests, oldest first. The first acceptance of any of them counts. */
  private final SequencedMap<WorkerSession, String> requestIdsByWorker = new LinkedHashMap<>();

  private @Nullable Failure failure;
  private List<String> changedSinks = List.of();

  /** Describes the progress, once an accepted target waits for the copy of its origin. */
  private @Nullable Supplier<String> copyStep;

  private @Nullable WorkerSession primary;
  private int requestCount;
  private long nextRequestNanos;
  private @Nullable CheckpointManifest trialManifest;

  /** {@code isSubmission} is false if only the input's partitions have changed. */
  Preparation(JobController controller, JobSpec.Target target, boolean isSubmission) {
    this.controller = controller;
    this.target = target;
    this.isSubmission = isSubmission;
  }

  JobRecord.Configuration getConfiguration() {
    return target.configuration();
  }

  CompletableFuture<CheckpointRef> getResult() {
    return result;
  }

  /** Prefers the primary worker of {@code attempt}, which has connections to the job's servers. */
  void preferPrimary(AttemptController attempt) {
    primary = attempt.getWorkers().getFirst();
  }

  /** Returns the worker's failure that has ended the preparation. */
  Optional<Failure> findFailure() {
    return Optional.ofNullable(failure);
  }

  /**
   * Sends the request, unless a responsive worker has got it within the timeout. A worker that is
   * only slow continues, and may still answer first. With {@code trialManifest}, it only checks.
   */
  void ensureSent(@Nullable CheckpointManifest trialManifest) {
    this.trialManifest = trialManifest;
    if (copyStep != null) return;
    if (requestIdsByWorker.isEmpty()
        || controller.getContext().leader().getNanos() - nextRequestNanos >= 0) sendRequest();
  }

  public void handlePrepared(Report.Prepared report) {
    if (!requestIdsByWorker.containsValue(report.requestId())) return;
    changedSinks = report.changedSinks();
    StartPoint startPoint = target.startPoint();
    if (startPoint == null || startPoint.isShared()) result.complete(report.restorePoint());
    else copyOrigin(startPoint, report.restorePoint());
  }

  private void copyOrigin(StartPoint origin, CheckpointRef plan) {
    requestIdsByWorker.clear();
    OriginCopy copy =
        new OriginCopy(
            controller.getContext(), origin, plan, createRequests(StoreRequests.Priority.BULK));
    copyStep = copy::describeProgress;
    var _ =
        copy.copyState()
            .thenCompose(this::verifyCopy)
            .whenComplete(
                (restorePoint, thrown) -> {
                  if (thrown == null) result.complete(restorePoint);
                  else
                    result.completeExceptionally(
                        Objects.requireNonNullElse(thrown.getCause(), thrown));
                });
  }

  /** A store copies damage too, and the origin may be deleted as soon as the job is accepted. */
  private CompletableFuture<CheckpointRef> verifyCopy(CheckpointRef restorePoint) {
    copyStep = () -> "The job waits until the copy of its state is verified.";
    return controller
        .getVerifier()
        .verifyRestorePoint(restorePoint, createRequests(StoreRequests.Priority.FOREGROUND))
        .thenApply(
            losses -> {
              if (losses.isEmpty()) return restorePoint;
              throw RequestException.createRefusal(
                  "The copy of the saved state is damaged: %s. Repeat the command. If it fails again, start from another backup, checkpoint or import."
                      .formatted(losses.iterator().next()));
            });
  }

  /** The requests end with the preparation. */
  private StoreRequests.Group createRequests(StoreRequests.Priority priority) {
    StoreRequests.Group requests =
        controller.getContext().leader().storeRequests().createGroup(priority);
    var _ =
        result.whenComplete(
            (_, _) ->
                requests.failRequests(RequestException.createRefusal("The submission has ended")));
    return requests;
  }

  /** Returns the sinks whose staged rows the accepted target cannot publish. */
  List<String> listChangedSinks() {
    return changedSinks;
  }

  public void handlePrepareFailed(Report.PrepareFailed report) {
    if (result.isDone()
        || !requestIdsByWorker.containsValue(report.requestId())
        || !isFinal(report)) return;
    failure = report.failure();
    result.completeExceptionally(
        RequestException.createFailure(report.isOutage(), failure.message()));
  }

  /**
   * An I/O failure or a missing path may affect only its worker, so it counts only once a second
   * worker, if any, was asked and no request is unanswered.
   */
  private boolean isFinal(Report.PrepareFailed report) {
    if (report.failure().haltCount() > 0 && !report.failure().mayBeLocal()) return true;
    if (requestCount == 1) sendRequest();
    requestIdsByWorker.values().remove(report.requestId());
    // In an outage for all workers, further requests would postpone the refusal.
    nextRequestNanos = controller.getContext().leader().getNanos() + ANSWER_TIMEOUT.toNanos();
    return requestIdsByWorker.isEmpty();
  }

  /** A preparation with an origin may copy all roots, which is too expensive to hedge early. */
  private Duration computeHedgeDelay() {
    return (target.startPoint() == null ? FIRST_HEDGE_DELAY : ANSWER_TIMEOUT)
        .multipliedBy(1L << Math.min(requestIdsByWorker.size(), 10));
  }

  private void sendRequest() {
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
                .thenComparing(candidate -> !controller.getPlacements().wasUsed(candidate))
                .thenComparingLong(candidate -> -candidate.getHeapBytes())
                .thenComparing(candidate -> !candidate.equals(primary)));
    String requestId = job.leader().platform().scheduler().createUniqueId();
    requestIdsByWorker.put(worker, requestId);
    worker.sendCommand(
        new Command.Prepare(
            requestId,
            job.getRecord(),
            target.configuration(),
            isSubmission,
            target.allowsNewParameters(),
            target.droppedNames(),
            target.startPoint(),
            trialManifest,
            isSubmission
                ? null
                : job.manifests()
                    .findManifest(job.getRecord().checkpoints().saved())
                    .orElse(null)));
  }

  public String describeWait() {
    if (copyStep != null) return copyStep.get();
    return requestIdsByWorker.isEmpty()
        ? "The job waits for a worker that checks its state, input and output."
        : "Worker %s is checking the job's state, input and output."
            .formatted(requestIdsByWorker.lastEntry().getKey().getName());
  }

  void handleWorkerLoss(WorkerSession lostWorker) {
    requestIdsByWorker.remove(lostWorker);
  }
}
