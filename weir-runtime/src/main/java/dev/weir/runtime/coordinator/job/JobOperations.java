package dev.weir.runtime.coordinator.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.collection.ShareMarkers;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.CheckpointLocation;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.job.CheckpointRequests.Kind;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks and carries out an operator's requests on one job. Runs in the leader's event loop. A
 * refusal is a {@link RequestException}.
 */
public record JobOperations(JobController controller) {
  public static final String CANCEL_MESSAGE = "Cancelled by an operator.";

  private static final int MAX_SAVEPOINT_COUNT = 100;

  /** Allows one checkpoint to store lost roots again, one to store tables, and false reports. */
  private static final int MAX_SAVEPOINT_ATTEMPT_COUNT = 5;

  /** {@code origin} is null if the submission has none, or if the job has started from it. */
  public CompletableFuture<Void> submitJob(
      PendingSubmission pending, Command.@Nullable Origin origin) {
    JobSubmission submission = pending.getSubmission();
    return controller
        .getDefinitions()
        .runSubmission(
            () ->
                checkStoreNotAhead()
                    .thenCompose(_ -> storeConfiguration(submission))
                    .thenCompose(configuration -> prepareJob(configuration, pending, origin)))
        .thenCompose(_ -> recordRequestId(pending.getRequestId()));
  }

  /**
   * A change is written together with its request's id. A request that succeeded without a change
   * of its own must not take effect in a repetition either.
   */
  public CompletableFuture<Void> recordRequestId(@Nullable String requestId) {
    return requestId == null || getRecord().hasRequestId(requestId)
        ? CompletableFuture.completedFuture(null)
        : updateRecord(record -> record.withRequestId(requestId));
  }

  /** Like {@link #recordRequestId}, for a stop whose result is {@code savepoint}. */
  public CompletableFuture<Void> recordStop(@Nullable String requestId, long savepoint) {
    return requestId == null || getRecord().findPublishedStop(requestId).isPresent()
        ? CompletableFuture.completedFuture(null)
        : updateRecord(record -> record.withStopRequestId(requestId, savepoint));
  }

  /** Makes every leader refuse the repetitions of these requests, unless they were accepted. */
  public CompletableFuture<Void> recordWithdrawals(List<String> requestIds) {
    return updateRecord(record -> record.withWithdrawnRequestIds(requestIds));
  }

  /** Makes every leader refuse the repetitions of this request. A full record must not grow. */
  CompletableFuture<Void> recordRefusal(String requestId) {
    JobRecord current = getRecord();
    return current.hasWithdrawnRequestId(requestId)
            || current.hasRefusedRequestId(requestId)
            || !RecordLimit.fitsRequestLimit(current.withRefusedRequestId(requestId))
        ? CompletableFuture.completedFuture(null)
        : updateRecord(record -> record.withRefusedRequestId(requestId));
  }

  /**
   * A copy of the metadata that continued in another output would delete the original's objects.
   * The write of the record fences a replaced leader, whose record is behind too.
   */
  private CompletableFuture<Void> checkStoreNotAhead() {
    if (controller.isActive() || getRecord().configuration() == null)
      return CompletableFuture.completedFuture(null);
    return runBlocking(() -> new ObjectAudit(getObjects()).listNames())
        .thenCompose(names -> updateRecord(record -> record).thenApply(_ -> names))
        .thenAccept(
            names -> {
              Optional<String> problem = ObjectAudit.findLaterManifest(names, getRecord());
              if (problem.isPresent()) throw refuseRequest(problem.get());
            });
  }

  public CompletableFuture<Void> upgradeJob(PendingSubmission pending) {
    String requestId = pending.getRequestId();
    if (getRecord().hasRequestId(requestId)) return CompletableFuture.completedFuture(null);
    return controller
        .getDefinitions()
        .runSubmission(
            () ->
                storeConfiguration(pending.getSubmission())
                    .thenCompose(configuration -> startUpgrade(configuration, pending)))
        .thenCompose(_ -> recordRequestId(requestId));
  }

  /** A definition is named by its content, so a repeated request is recognized. */
  private CompletableFuture<JobRecord.Configuration> storeConfiguration(JobSubmission submission) {
    byte[] definition = JobRecord.DEFINITION_FORMAT.encodeDocument(submission.definition());
    String name = controller.getDefinitions().selectName(definition);
    JobRecord.Configuration configuration =
        new JobRecord.Configuration(name, submission.settings());
    RecordLimit.checkRequest(getRecord().withConfiguration(configuration));
    String label = controller.getDefinitions().createCopyLabel();
    boolean isCurrent = controller.getDefinitions().isCurrent(name);
    return runBlocking(() -> storeDefinition(name, definition, label, isCurrent))
        .thenCompose(_ -> updateRecord(record -> record))
        .thenApply(_ -> configuration);
  }

  private CompletableFuture<Void> startUpgrade(
      JobRecord.Configuration configuration, PendingSubmission pending) {
    String requestId = pending.getRequestId();
    if (getRecord().hasRequestId(requestId)) return CompletableFuture.completedFuture(null);
    pending.checkNotWithdrawn(getRecord());
    if (controller.hasPendingRescale())
      return retryAfterTick(() -> startUpgrade(configuration, pending));
    Optional<Upgrade> current = controller.getUpgrade();
    if (current.filter(upgrade -> upgrade.getConfiguration().equals(configuration)).isPresent())
      return current.get().getResult();
    checkNoUpgrade();
    if (!controller.isActive() || !getRecord().goal().state().isActive())
      throw refuseRequest("The job is not running; pass the changes to weir resume");
    checkBaseDigest(configuration, pending.getSubmission());
    checkHeap(configuration.settings());
    return configuration.equals(getRecord().configuration())
        ? CompletableFuture.completedFuture(null)
        : controller.startUpgrade(configuration, requestId);
  }

  /** The unchanged parts of a submission must not revert a change that its client has not read. */
  private void checkBaseDigest(JobRecord.Configuration configuration, JobSubmission submission) {
    JobRecord.Configuration current = getRecord().configuration();
    String baseDigest = submission.baseDigest();
    if (baseDigest == null || current == null || current.equals(configuration)) return;
    if (!baseDigest.equals(computeDigest(current)))
      throw refuseRequest(JobSubmission.CONFLICT_MESSAGE);
  }

  private static String computeDigest(JobRecord.Configuration configuration) {
    return ContentObjects.computeDigest(configuration.toString().getBytes(UTF_8));
  }

  /** Does not wait by means of a write, for which two waiting requests would wait in turn. */
  private <T> CompletableFuture<T> retryAfterTick(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    getJob().leader().loop().scheduleEvent(Timeouts.TICK, () -> delay.complete(null));
    return delay.thenCompose(_ -> operation.get());
  }

  private void checkNoUpgrade() {
    if (controller.getUpgrade().isPresent())
      throw refuseRequest("The job is being upgraded; repeat the request when that has ended");
  }

  private CompletableFuture<Void> prepareJob(
      JobRecord.Configuration configuration,
      PendingSubmission pending,
      Command.@Nullable Origin origin) {
    if (getRecord().hasRequestId(pending.getRequestId()))
      return CompletableFuture.completedFuture(null);
    pending.checkNotWithdrawn(getRecord());
    JobSubmission submission = pending.getSubmission();
    JobRecord record = getRecord();
    Optional<Preparation> preparation = controller.getPreparation();
    JobRecord.Origin requested = Preparation.describeOrigin(origin);
    boolean hasState = record.configuration() != null;
    if (hasState && requested != null && !requested.equals(record.origin())) throw refuseOrigin();
    if (preparation
        .filter(other -> other.getConfiguration().equals(configuration))
        .filter(other -> hasState || other.hasOrigin(requested))
        .isPresent()) return preparation.get().getResult();
    if (controller.isActive()
        && configuration.equals(record.configuration())
        && (record.goal().state().isActive() || record.goal().state() == JobState.FINISHED))
      return CompletableFuture.completedFuture(null);
    if (controller.isActive() || preparation.isPresent()) {
      throw refuseRequest(
          "The job %s is already running. Stop it first, or choose another --name."
              .formatted(record.name()));
    }
    // A pending change may be the acceptance of an earlier attempt of this request.
    if (getJob().store().hasPendingChanges())
      return retryAfterTick(() -> prepareJob(configuration, pending, origin));
    if (hasState && submission.origin() != null) throw refuseOrigin();
    checkBaseDigest(configuration, submission);
    // A preparation creates topics and tables, so the check precedes it too.
    checkHeap(configuration.settings());
    boolean allowsNewParameters =
        origin != null
            || (submission.isUpgrade()
                && record.goal().state() == JobState.STOPPED
                && !record.needsAttempt());
    return controller.startPreparation(
        Preparation.createForSubmission(
            configuration, allowsNewParameters, origin, pending.getRequestId()));
  }

  private RequestException refuseOrigin() {
    return refuseRequest(
        "The job %s has its own state, so it cannot start from another job's savepoint. Choose another --name."
            .formatted(getRecord().name()));
  }

  public CompletableFuture<JobSubmission> getSubmission() {
    JobRecord.Configuration configuration = getJob().getConfiguration();
    String name = getRecord().name();
    JobRecord.Origin origin = getRecord().origin();
    JobSubmission.Stored stored =
        new JobSubmission.Stored(
            computeDigest(configuration),
            origin == null
                ? null
                : new SavepointOrigin(
                    origin.jobId(), origin.checkpoint(), origin.isInputReplaced(), false));
    return runBlocking(
        () ->
            new JobSubmission(
                name,
                JobRecord.readDefinition(getObjects(), configuration.definitionObject()),
                configuration.settings(),
                false,
                null,
                null,
                stored));
  }

  /** Creates a savepoint. A job that is not running keeps its latest saved checkpoint as one. */
  public CompletableFuture<Long> createSavepoint() {
    return createSavepoint(null, null);
  }

  /** Creates a savepoint like {@link #createSavepoint()}, and stops the job with it. */
  public CompletableFuture<Long> stopJob(StopRequest stop) {
    return controller.hasPendingCancel() ? stopAfterCancel(stop) : createSavepoint(stop, null);
  }

  /**
   * Runs {@code nextStep}, unless the savepoint of an earlier attempt of {@code stop} was published
   * during a wait.
   */
  private CompletableFuture<Long> continueStop(
      @Nullable StopRequest stop, Supplier<CompletableFuture<Long>> nextStep) {
    if (stop == null) return nextStep.get();
    Optional<Long> earlierResult = getRecord().findPublishedStop(stop.getRequestId());
    return earlierResult.map(CompletableFuture::completedFuture).orElseGet(nextStep);
  }

  /** A cancel withdraws only earlier stops, so a later one applies to the cancelled job. */
  private CompletableFuture<Long> stopAfterCancel(StopRequest stop) {
    if (controller.hasPendingCancel())
      return retryAfterTick(() -> continueStop(stop, () -> stopAfterCancel(stop)));
    if (controller.isActive()) throw refuseStopOfResumedJob();
    return createSavepoint(stop, null);
  }

  /**
   * The objects of {@code verified} are known to be intact. The job may change during that check.
   */
  private CompletableFuture<Long> createSavepoint(
      @Nullable StopRequest stop, @Nullable CheckpointRef verified) {
    if (stop != null) stop.checkNotWithdrawn();
    boolean stopsJob = stop != null;
    checkSavepointLimits(stopsJob);
    if (stopsJob && verified != null && controller.isActive()) throw refuseStopOfResumedJob();
    if (controller.isActive())
      return stop != null ? stopActiveJob(stop) : takeSavepoint(ConcurrentHashMap.newKeySet(), 1);
    if (controller.isStarting() || !getRecord().checkpoints().unpublished().isEmpty()) {
      throw refuseRequest(
          "The job has unpublished output or is starting; let it run before taking a savepoint");
    }
    if (getJob().store().hasPendingChanges()) {
      return retryAfterTick(
          () ->
              continueStop(
                  stop,
                  () -> {
                    if (stopsJob && controller.isActive()) throw refuseStopOfResumedJob();
                    return createSavepoint(stop, verified);
                  }));
    }
    CheckpointRef savepoint = getRecord().checkpoints().getSavepointCandidate();
    long checkpoint = savepoint.checkpoint();
    if (!savepoint.equals(verified)) {
      return controller
          .getVerifier()
          .verifyCheckpoint(
              savepoint,
              ConcurrentHashMap.newKeySet(),
              losses -> {
                checkNoLoss(losses);
                return continueStop(stop, () -> createSavepoint(stop, savepoint));
              });
    }
    return updateRecord(
            record ->
                (stop == null ? record : stop.addRequestIds(record, checkpoint))
                    .withCheckpoints(record.checkpoints().withSavepoint())
                    .withGoal(
                        stopsJob && record.goal().state() != JobState.FINISHED
                            ? JobController.createStoppedGoal(checkpoint)
                            : record.goal()))
        .thenApply(_ -> checkpoint);
  }

  private void checkSavepointLimits(boolean stopsJob) {
    if (getRecord().checkpoints().savepoints().size() >= MAX_SAVEPOINT_COUNT && !stopsJob) {
      throw refuseRequest(
          "The job has %d savepoints, which is the limit; delete one first"
              .formatted(MAX_SAVEPOINT_COUNT));
    }
    RecordLimit.checkRequest(getRecord());
  }

  private CompletableFuture<Long> stopActiveJob(StopRequest stop) {
    long endCount = controller.getEndCount();
    return controller
        .getVerifier()
        .preverifyTables()
        .thenCompose(
            _ ->
                continueStop(
                    stop,
                    () -> {
                      if (!controller.isActive()) return createSavepoint(stop, null);
                      if (controller.getEndCount() != endCount) throw refuseStopOfResumedJob();
                      return controller.requestStop(stop);
                    }));
  }

  /** A stop never ends a run that was requested after it. */
  private RequestException refuseStopOfResumedJob() {
    return refuseRequest(
        "The job was resumed while this stop read its state. Repeat the request to stop it.");
  }

  /** Keeps a new checkpoint once it is verified. After a loss, the next one has the repairs. */
  private CompletableFuture<Long> takeSavepoint(Set<String> verifiedTables, int attemptCount) {
    return controller
        .requestCheckpoint(Kind.SAVEPOINT, "")
        .thenCompose(
            _ -> {
              CheckpointRef savepoint = getRecord().checkpoints().getSavepointCandidate();
              return controller
                  .getVerifier()
                  .verifyCheckpoint(
                      savepoint,
                      verifiedTables,
                      losses -> {
                        if (!losses.isEmpty()
                            && controller.isActive()
                            && attemptCount < MAX_SAVEPOINT_ATTEMPT_COUNT)
                          return takeSavepoint(verifiedTables, attemptCount + 1);
                        checkNoLoss(losses);
                        return addSavepoint(savepoint);
                      });
            });
  }

  private CompletableFuture<Long> addSavepoint(CheckpointRef savepoint) {
    checkSavepointLimits(false);
    return updateRecord(
            record -> record.withCheckpoints(record.checkpoints().withSavepoint(savepoint)))
        .thenApply(_ -> savepoint.checkpoint());
  }

  private static void checkNoLoss(SortedMap<String, IOException> losses) {
    if (!losses.isEmpty())
      throw SavepointVerifier.createStoreRefusal(losses.firstEntry().getValue());
  }

  public CompletableFuture<Void> deleteSavepoint(long checkpoint) {
    CheckpointRef savepoint = findSavepoint(checkpoint);
    ShareMarkers markers = new ShareMarkers(getJob().leader().platform(), getRecord().id());
    return runBlocking(
            () -> {
              markers.markUnknownForks(savepoint);
              return true;
            })
        .thenCompose(
            _ ->
                updateRecord(
                    record ->
                        record.withCheckpoints(record.checkpoints().withoutSavepoint(checkpoint))));
  }

  /** Also finds a deleted savepoint that an earlier attempt to submit {@code forkName} retains. */
  public CheckpointRef findSavepointForFork(long checkpoint, String forkName) {
    return getRecord().shares().stream()
        .filter(share -> share.jobName().equals(forkName))
        .map(JobRecord.Share::savepoint)
        .filter(savepoint -> savepoint.checkpoint() == checkpoint)
        .findFirst()
        .orElseGet(() -> findSavepoint(checkpoint));
  }

  public CompletableFuture<String> storeShareMarker(JobRecord fork, CheckpointRef savepoint) {
    ShareMarkers markers = new ShareMarkers(getJob().leader().platform(), getRecord().id());
    return runBlocking(() -> markers.storeMarker(fork, savepoint));
  }

  private CheckpointRef findSavepoint(long checkpoint) {
    return getRecord()
        .checkpoints()
        .findSavepoint(checkpoint)
        .orElseThrow(
            () ->
                new RequestException(
                    RequestException.Reason.NOT_FOUND,
                    "The job %s has no savepoint %d".formatted(getRecord().name(), checkpoint)));
  }

  /** If this ends the job, it also withdraws {@code pendingStops}. */
  public CompletableFuture<Void> cancelJob(
      @Nullable String requestId, List<StopRequest> pendingStops) {
    // A full record must not grow, and its job cannot run.
    String recordedId = RecordLimit.findAttemptExcess(getRecord()).isEmpty() ? requestId : null;
    if (!controller.isActive() && !controller.isStarting()) return recordRequestId(recordedId);
    pendingStops.forEach(StopRequest::withdrawStop);
    List<String> pendingStopIds =
        pendingStops.stream().flatMap(stop -> Stream.ofNullable(stop.getRequestId())).toList();
    CompletableFuture<Void> result = new CompletableFuture<>();
    controller.endJob(
        JobState.CANCELLED,
        CANCEL_MESSAGE,
        record -> record.withWithdrawnRequestIds(pendingStopIds).withRequestId(recordedId),
        () -> result.complete(null));
    return controller.trackCancel(result);
  }

  /**
   * A job whose attempt ends before the restart keeps the new parallelism, so that is no refusal.
   */
  public CompletableFuture<Void> rescaleJob(int parallelism, @Nullable String requestId) {
    if (getRecord().hasRequestId(requestId)) return CompletableFuture.completedFuture(null);
    JobSettings settings = getJob().getConfiguration().settings().withParallelism(parallelism);
    if (!controller.isActive())
      throw refuseRequest("The job is not running; pass --parallelism when you resume it");
    checkNoUpgrade();
    checkHeap(settings);
    HeapReservations.Reservation reservation =
        controller.getReservations().reserveHeap(controller, settings);
    return controller
        .trackRescale(
            updateRecord(
                record ->
                    record
                        .withSubmissionNumber(reservation.number())
                        .withRequestId(requestId)
                        .withConfiguration(
                            new JobRecord.Configuration(
                                getJob().getConfiguration().definitionObject(), settings))))
        .thenRun(() -> controller.getReservations().completeReservation(controller, reservation))
        .thenCompose(_ -> restartWithParallelism(parallelism));
  }

  private void checkHeap(JobSettings settings) {
    Optional<String> refusal = controller.getReservations().findRefusal(controller, settings);
    if (refusal.isPresent()) throw refuseRequest(refusal.get());
  }

  private CompletableFuture<Void> restartWithParallelism(int parallelism) {
    return controller.isActive()
        ? controller
            .requestCheckpoint(Kind.RESTART, "The parallelism changes to " + parallelism)
            .handle((_, _) -> null)
        : CompletableFuture.completedFuture(null);
  }

  public CompletableFuture<Void> collectDefinitions() {
    return controller.getDefinitions().finishCollection();
  }

  public CheckpointLocation locateLatestCheckpoint() {
    return getRecord().locateLatestCheckpoint();
  }

  private String storeDefinition(String name, byte[] definition, String label, boolean isCurrent)
      throws IOException {
    ContentObjects.storeContent(
        getObjects(),
        name,
        definition,
        () -> label + getScheduler().createUniqueId(),
        _ -> isCurrent);
    return name;
  }

  private ObjectStore getObjects() {
    return new RetryingObjectStore(getJob().objects(), getScheduler());
  }

  private Scheduler getScheduler() {
    return getJob().leader().platform().scheduler();
  }

  private CompletableFuture<Void> updateRecord(UnaryOperator<JobRecord> transition) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    getJob().store().updateRecord(transition, () -> result.complete(null));
    return result;
  }

  private <T> CompletableFuture<T> runBlocking(Callable<T> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    getJob()
        .leader()
        .loop()
        .runBlocking(
            action,
            result::complete,
            failure -> result.completeExceptionally(SavepointVerifier.createStoreRefusal(failure)));
    return result;
  }

  private JobContext getJob() {
    return controller.getContext();
  }

  private JobRecord getRecord() {
    return getJob().getRecord();
  }

  private static RequestException refuseRequest(String message) {
    return new RequestException(RequestException.Reason.REFUSED, message);
  }
}
