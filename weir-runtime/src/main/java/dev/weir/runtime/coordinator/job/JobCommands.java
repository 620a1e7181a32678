package dev.weir.runtime.coordinator.job;

import static dev.weir.runtime.control.RequestException.createRefusal;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobRecord.Configuration;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.JobSpec.Action;
import dev.weir.runtime.checkpoint.JobSpec.Outcome;
import dev.weir.runtime.checkpoint.JobSpec.Target;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.restore.DroppedNames;
import dev.weir.state.storage.ContentObjects;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides one request on a job. Runs in the leader's event loop. Each future gives the savepoint of
 * a stop, or 0, and a refusal is a {@link RequestException}.
 *
 * <p>Invariant: a command is decided against the record that its one write replaces. While a spec
 * is pending, an equal request joins it, a stop or cancel may replace it, and others are refused.
 */
public final class JobCommands {
  private final JobController controller;
  private final JobContext job;
  private final RequestTag tag;
  private final String jobId;

  public JobCommands(JobController controller, RequestTag tag) {
    this.controller = controller;
    this.tag = tag;
    job = controller.getContext();
    jobId = job.getRecord().id();
  }

  /** Returns the result of an earlier attempt of this request, if the record has one. */
  public Optional<CompletableFuture<Long>> findEarlierResult() {
    JobRecord record = job.getRecord();
    JobSpec spec = record.spec();
    boolean isLatest = spec.hasRequestId(tag.id());
    if (isLatest && spec.isPending()) return Optional.of(controller.getReconciler().awaitOutcome());
    if (!record.requests().isRefused(tag.id()))
      return record
          .requests()
          .findAccepted(tag.id())
          .map(request -> CompletableFuture.completedFuture(request.savepoint()));
    String message =
        isLatest
            ? Objects.requireNonNull(spec.outcome()).message()
            : "An earlier attempt of this request was refused, or a cancel or stop has withdrawn it. Run the command again, or use a new request_id.";
    return Optional.of(CompletableFuture.failedFuture(createRefusal(message)));
  }

  /** Makes every leader refuse the repetitions of this request. */
  public CompletableFuture<Void> recordRefusal() {
    if (tag.id() == null || findEarlierResult().isPresent())
      return CompletableFuture.completedFuture(null);
    Outcome refusal = Outcome.createFailure(RequestException.Reason.REFUSED, "");
    return job.store().updateRecord(record -> record.withRequest(tag.id(), refusal));
  }

  /** {@code startPoint} is null if the submission has no origin, or the job has started from it. */
  public CompletableFuture<Long> submitJob(
      JobSubmission submission, @Nullable StartPoint startPoint) {
    return runWithConfiguration(
        submission,
        (record, configuration) -> decideSubmission(record, configuration, submission, startPoint));
  }

  private JobRecord decideSubmission(
      JobRecord record,
      Configuration configuration,
      JobSubmission submission,
      @Nullable StartPoint startPoint) {
    boolean hasState = record.configuration() != null;
    if (hasState && startPoint != null && !startPoint.toOrigin().equals(record.origin()))
      throw createOriginRefusal(record);
    if (isTargetPending(record, configuration, submission, startPoint))
      return record.withJoinedRequest(tag.id());
    JobState state = record.goal().state();
    if (controller.isActive()
        && (state.isActive() || state == JobState.FINISHED)
        && isApplied(record, configuration, submission))
      return record.withRequest(tag.id(), Outcome.APPLIED);
    checkNotWithdrawn(record.spec());
    if (controller.isActive() || record.spec().isPending(Action.SUBMIT)) {
      throw createRefusal(
          "The job %s is already running. Stop it first, or choose another --name."
              .formatted(record.name()));
    }
    if (hasState && submission.origin() != null) throw createOriginRefusal(record);
    checkNothingPending(record.spec());
    checkBaseDigest(record, configuration, submission);
    boolean allowsNewParameters =
        startPoint != null
            || (submission.isUpgrade() && state == JobState.STOPPED && !record.needsAttempt());
    return replaceSpec(
        record,
        Action.SUBMIT,
        new Target(
            configuration,
            allowsNewParameters,
            startPoint,
            submission.droppedNames(),
            submission.areFunctionsUnchanged()));
  }

  public CompletableFuture<Long> upgradeJob(JobSubmission submission) {
    return runWithConfiguration(
        submission,
        (record, configuration) -> {
          if (isTargetPending(record, configuration, submission, null))
            return record.withJoinedRequest(tag.id());
          checkNotWithdrawn(record.spec());
          if (!controller.isActive()) throw createRefusal(Upgrade.NOT_RUNNING_MESSAGE);
          if (!record.goal().state().isActive())
            throw createRefusal(
                "The job has saved its last checkpoint, and only waits for its sinks. To change it now, run weir cancel, and pass the changes to weir resume.");
          checkNothingPending(record.spec());
          checkBaseDigest(record, configuration, submission);
          return isApplied(record, configuration, submission)
              ? record.withRequest(tag.id(), Outcome.APPLIED)
              : replaceSpec(
                  record,
                  Action.UPGRADE,
                  new Target(
                      configuration,
                      true,
                      null,
                      submission.droppedNames(),
                      submission.areFunctionsUnchanged()));
        });
  }

  /** The write applies the parallelism, so the job keeps it even if it ends before the restart. */
  public CompletableFuture<Long> rescaleJob(int parallelism) {
    // Without a worker, any reservation fits.
    WorkerRegistry workers = job.leader().workers();
    if (controller.isActive()
        && workers.listResponsive().isEmpty()
        && workers.hasGrownWithin(Timeouts.RECONNECTION)) {
      CompletableFuture<Void> delay = new CompletableFuture<>();
      job.leader().loop().scheduleEvent(Timeouts.TICK, () -> delay.complete(null));
      return delay.thenCompose(_ -> rescaleJob(parallelism));
    }
    return runCommand(
            record -> {
              if (!controller.isActive())
                throw createRefusal(
                    "The job is not running; pass --parallelism when you resume it");
              checkNothingPending(record.spec());
              Configuration current = job.getConfiguration();
              JobSettings settings = current.settings().withParallelism(parallelism);
              JobRecord next =
                  replaceSpec(record, Action.RESCALE, null)
                      .withConfiguration(new Configuration(current.definitionObject(), settings))
                      .withOutcome(Outcome.APPLIED);
              return controller.getReservations().reserveHeap(controller, next, settings);
            })
        .thenCompose(_ -> restartJob("The parallelism changes to " + parallelism));
  }

  private CompletableFuture<Long> restartJob(String reason) {
    return controller.isActive()
        ? controller.getSwitchPlanner().requestRestart(reason).thenApply(_ -> 0L)
        : CompletableFuture.completedFuture(0L);
  }

  /**
   * The future gives the saved checkpoint whose barrier has erased the key. It does not join an
   * equal erasure, which waits only for the input that preceded its own command.
   */
  public CompletableFuture<Long> eraseKey(ErasureRequest request) {
    return runCommand(
        record -> {
          if (!controller.isActive() || !record.goal().state().isActive())
            throw createRefusal(JobErasures.NOT_RUNNING_MESSAGE);
          checkNothingPending(record.spec());
          JobRecord next =
              replaceSpec(record, Action.ERASE, null)
                  .withErasure(
                      request.createErasure(), Boolean.TRUE.equals(request.allowsEarlierInput()));
          RecordLimit.checkRequest(next);
          return next;
        });
  }

  public CompletableFuture<Long> stopJob() {
    return runCommand(
        record -> {
          if (record.spec().isPending(Action.STOP)) return record.withJoinedRequest(tag.id());
          // A checkpoint in flight may have the erasure, which the stop could then not withdraw.
          if (record.spec().isPending(Action.ERASE)) checkNothingPending(record.spec());
          if (!controller.isActive()) JobSavepoints.checkEndedJob(record);
          RecordLimit.checkRequest(record);
          return replaceSpec(record, Action.STOP, null);
        });
  }

  /** A job that has ended stays as it is, but its new generation invalidates earlier requests. */
  public CompletableFuture<Long> cancelJob() {
    return runCommand(
        record -> {
          boolean endsJob = controller.isActive() || record.spec().isPending(Action.SUBMIT);
          return replaceSpec(record, Action.CANCEL, null)
              .withGoal(endsJob ? JobRecord.Goal.CANCELLED : record.goal())
              .withOutcome(Outcome.APPLIED);
        });
  }

  /** The job is gone with the write, and {@link JobPurger} then removes its objects. */
  public CompletableFuture<Long> deleteJob() {
    checkEnded(job.getRecord());
    return SpecReconciler.checkStoreNotAhead(job)
        .thenCompose(
            _ ->
                new JobSavepoints(controller)
                    .markUnknownForks(job.getRecord().checkpoints().savepoints()))
        .thenCompose(
            _ ->
                runCommand(
                    record -> {
                      checkEnded(record);
                      return replaceSpec(record, Action.DELETE, null).markDeleted();
                    }));
  }

  private static void checkEnded(JobRecord record) {
    if (record.needsAttempt() || record.spec().isPending())
      throw createRefusal(
          "The job %s has not ended. Stop or cancel it first.".formatted(record.name()));
  }

  private JobRecord checkNotDeleted(JobRecord record) {
    return checkNotDeleted(record, jobId);
  }

  /** Returns {@code record} if it still belongs to the job {@code jobId}. */
  static JobRecord checkNotDeleted(JobRecord record, String jobId) {
    if (!record.isDeleted() && record.id().equals(jobId)) return record;
    throw createRefusal(
        "The job %s is deleted, and its name is in use until its objects are gone. Jobs that started from its savepoints may still read them: %s. Choose another --name."
            .formatted(
                record.name(),
                record.shares().stream().map(JobRecord.Share::jobName).distinct().toList()));
  }

  private CompletableFuture<Long> runWithConfiguration(
      JobSubmission submission, BiFunction<JobRecord, Configuration, JobRecord> decision) {
    checkNotDeleted(job.getRecord());
    return controller
        .getDefinitions()
        .storeDefinition(
            submission.definition(),
            name ->
                runCommand(
                    record ->
                        decision.apply(record, new Configuration(name, submission.settings()))));
  }

  /** {@code decision} leaves the spec pending only if the request shares its outcome. */
  private CompletableFuture<Long> runCommand(UnaryOperator<JobRecord> decision) {
    return job.store()
        .updateRecord(record -> decision.apply(checkNotDeleted(record)))
        .thenCompose(
            _ ->
                job.getRecord().spec().isPending()
                    ? controller.getReconciler().awaitOutcome()
                    : CompletableFuture.completedFuture(0L));
  }

  private JobRecord replaceSpec(JobRecord record, Action action, @Nullable Target target) {
    if (!isGenerationCurrent(record.spec())) throw createRefusal(JobSubmission.CONFLICT_MESSAGE);
    JobRecord next = record.withSpec(action, target, tag.id());
    if (target != null) {
      RecordLimit.checkRequest(next);
      // A preparation creates topics and tables, so the check precedes it too.
      controller.getReservations().checkHeap(controller, target.configuration().settings());
    }
    return next;
  }

  /** An attempt that ended in an outage has raised the generation itself. */
  private boolean isGenerationCurrent(JobSpec spec) {
    Long expected = tag.expectedGeneration();
    return expected == null || expected == spec.generation() || spec.hasRequestId(tag.id());
  }

  /**
   * A client may apply its change again after a conflict, but not if a stop or cancel may have come
   * between.
   */
  private void checkNotWithdrawn(JobSpec spec) {
    Long expected = tag.expectedGeneration();
    if (expected != null
        && !isGenerationCurrent(spec)
        && (Set.of(Action.STOP, Action.CANCEL, Action.DELETE).contains(spec.action())
            || spec.generation() != expected + 1)) throw SpecReconciler.createWithdrawal(spec);
  }

  private static void checkNothingPending(JobSpec spec) {
    if (spec.isPending())
      throw createRefusal(
          "The job is %s; repeat the request when that has ended"
              .formatted(
                  switch (spec.action()) {
                    case STOP -> "being stopped";
                    case ERASE -> "erasing a key";
                    default -> "being upgraded";
                  }));
  }

  /** A command that drops what the job still has must be checked, and is then refused. */
  private boolean isApplied(
      JobRecord record, Configuration configuration, JobSubmission submission) {
    if (record.spec().isPending() || !isSameConfiguration(configuration, record.configuration()))
      return false;
    DroppedNames dropped = new DroppedNames(submission.droppedNames());
    if (dropped.hasName(DroppedNames.OTHER_COPIES)) return false;
    return !dropped.mayDropState()
        || job.manifests()
            .findManifest(record.checkpoints().saved())
            .filter(manifest -> !dropped.namesStateOf(manifest))
            .isPresent();
  }

  /** A job of an earlier release has declared no memory, and a submission always does. */
  private static boolean isSameConfiguration(
      Configuration submitted, @Nullable Configuration current) {
    return current != null
        && submitted.equals(
            new Configuration(current.definitionObject(), current.settings().withMemoryDeclared()));
  }

  private static boolean isTargetPending(
      JobRecord record,
      Configuration configuration,
      JobSubmission submission,
      @Nullable StartPoint startPoint) {
    Target target = record.spec().target();
    return target != null
        && target.configuration().equals(configuration)
        && Set.copyOf(target.droppedNames()).equals(Set.copyOf(submission.droppedNames()))
        && target.areFunctionsUnchanged() == submission.areFunctionsUnchanged()
        && Optional.ofNullable(target.startPoint())
            .map(StartPoint::toOrigin)
            .equals(Optional.ofNullable(startPoint).map(StartPoint::toOrigin));
  }

  /** The unchanged parts of a submission must not revert a change that its client has not read. */
  private static void checkBaseDigest(
      JobRecord record, Configuration configuration, JobSubmission submission) {
    Configuration current = record.configuration();
    String baseDigest = submission.baseDigest();
    if (baseDigest == null || current == null || isSameConfiguration(configuration, current))
      return;
    if (!baseDigest.equals(computeDigest(current)))
      throw createRefusal(JobSubmission.CONFLICT_MESSAGE);
  }

  private static String computeDigest(Configuration configuration) {
    return ContentObjects.computeDigest(configuration.toString().getBytes(UTF_8));
  }

  private static RequestException createOriginRefusal(JobRecord record) {
    return createRefusal(
        "The job %s has its own state, so it cannot start from another job's savepoint or an import. Resume it without that flag, or choose another --name or --directory."
            .formatted(record.name()));
  }

  /** Returns the submission from which a resume or an upgrade of {@code job} is derived. */
  public static CompletableFuture<JobSubmission> readSubmission(JobContext job) {
    Configuration configuration = job.getConfiguration();
    String name = job.getRecord().name();
    JobRecord.Origin origin = job.getRecord().origin();
    JobSubmission.Stored stored =
        new JobSubmission.Stored(
            computeDigest(configuration),
            origin == null
                ? null
                : new SavepointOrigin(
                    origin.jobId(), origin.checkpoint(), origin.isInputReplaced(), false));
    return job.callSnapshotStore(
        () ->
            new JobSubmission(
                name,
                JobRecord.readDefinition(
                    job.createRetryingObjects(), configuration.definitionObject()),
                configuration.settings(),
                false,
                null,
                null,
                stored,
                List.of(),
                false));
  }
}
