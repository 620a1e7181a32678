package dev.weir.runtime.checkpoint;

import dev.weir.api.sink.Erasure;
import dev.weir.runtime.control.CheckpointLocation;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.migration.JobRecordMigration;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the metadata store holds about one job. Each change is one compare-and-swap.
 *
 * @param term the leader term that last claimed the record
 * @param workerCount the most workers of an attempt since the latest saved checkpoint; a new leader
 *     waits briefly for as many
 * @param spec the latest command. The other components are what has taken effect.
 * @param configuration null until the first submission is accepted
 * @param origin null unless the job has started from a savepoint
 * @param isDeleted whether the job is deleted, and the snapshot store may still have objects of it
 * @param submissionNumber orders the heap reservations of the cluster's jobs
 */
public record JobRecord(
    String name,
    String id,
    long term,
    long epoch,
    int workerCount,
    JobSpec spec,
    @Nullable Configuration configuration,
    Goal goal,
    CheckpointLog checkpoints,
    List<Share> shares,
    @Nullable Origin origin,
    RequestLog requests,
    long submissionNumber,
    boolean isDeleted,
    ScheduledSavepoints scheduled,
    SavepointLog savepointLog,
    ColdStartLog coldStarts) {
  /** A record with a pending spec has two configurations, which may fit only when compressed. */
  public static final DocumentFormat<JobRecord> FORMAT =
      new DocumentFormat<>(
          "job",
          6,
          JobRecord.class,
          MetadataStore.MAX_VALUE_BYTES / 10 * 9,
          new JobRecordMigration());

  public static final DocumentFormat<JobDefinition> DEFINITION_FORMAT =
      new DocumentFormat<>("definition", 1, JobDefinition.class);
  public static final String PARENT_KEY = "jobs";

  /** The prefix of all jobs in the snapshot store. */
  public static final String JOBS_PREFIX = "jobs/";

  /** The prefix of a job's definitions, below the job's own. */
  public static final String DEFINITION_PREFIX = "definitions/";

  /**
   * What the job runs. {@code definitionObject} names a {@link JobDefinition} below the job's
   * prefix.
   */
  public record Configuration(String definitionObject, JobSettings settings) {}

  /**
   * The state that the job is to be in.
   *
   * @param publishesFirst whether an inactive state begins only when all saved checkpoints are
   *     published
   */
  public record Goal(JobState state, String message, boolean publishesFirst) {
    public static final Goal RUN = new Goal(JobState.RUNNING, "", true);
    public static final Goal CANCELLED =
        new Goal(JobState.CANCELLED, "Cancelled by an operator.", false);

    public static Goal createStopped(long savepoint) {
      return new Goal(JobState.STOPPED, "Stopped with savepoint %d.".formatted(savepoint), true);
    }
  }

  /**
   * A savepoint that is kept, even after its deletion, because the job {@code jobName} reads it.
   */
  public record Share(String jobName, CheckpointRef savepoint) {}

  /** The checkpoint of another job from which this one has started. */
  public record Origin(
      String jobId, long checkpoint, boolean isInputReplaced, List<Ancestor> ancestors) {
    public Origin {
      ancestors = Objects.requireNonNullElse(ancestors, List.of()); // Absent before version 6.
    }

    public Origin(String jobId, long checkpoint, boolean isInputReplaced) {
      this(jobId, checkpoint, isInputReplaced, List.of());
    }

    /** Returns the known checkpoints from which the state descends, nearest first. */
    public Stream<Ancestor> streamLineage() {
      return Stream.concat(Stream.of(new Ancestor(jobId, checkpoint)), ancestors.stream());
    }
  }

  /** A checkpoint behind an {@link Origin}: that of a backup's job, or of an earlier parent. */
  public record Ancestor(String jobId, long checkpoint) {}

  public JobRecord {
    scheduled = Objects.requireNonNullElse(scheduled, ScheduledSavepoints.NONE);
    savepointLog = Objects.requireNonNullElse(savepointLog, SavepointLog.EMPTY);
    coldStarts = Objects.requireNonNullElse(coldStarts, ColdStartLog.EMPTY);
  }

  public static JobRecord createEmpty(String name, String id, long term) {
    return new JobRecord(
        name,
        id,
        term,
        0,
        0,
        JobSpec.INITIAL,
        null,
        new Goal(JobState.CANCELLED, "No submission was accepted.", false),
        CheckpointLog.EMPTY,
        List.of(),
        null,
        RequestLog.EMPTY,
        0,
        false,
        ScheduledSavepoints.NONE,
        SavepointLog.EMPTY,
        ColdStartLog.EMPTY);
  }

  public static String getKey(String jobName) {
    return PARENT_KEY + "/" + jobName;
  }

  public static List<JobRecord> readRecords(MetadataStore metadata) throws IOException {
    List<JobRecord> records = new ArrayList<>();
    for (String name : metadata.listChildren(PARENT_KEY)) {
      String key = getKey(name);
      records.add(FORMAT.decodeDocument(key, metadata.readEntry(key).orElseThrow().value()));
    }
    return records;
  }

  public static JobDefinition readDefinition(ObjectStore objects, String name) throws IOException {
    byte[] content = ContentObjects.readContent(objects, name, JobDefinition::checkEncodedBytes);
    return DEFINITION_FORMAT.decodeDocument(name, content);
  }

  /** Returns the prefix of the job's objects in the snapshot store. */
  public static String getPrefix(String jobId) {
    return JOBS_PREFIX + jobId + "/";
  }

  /** Requires an accepted job, which has a saved manifest. */
  public CheckpointLocation locateLatestCheckpoint() {
    CheckpointRef saved = Objects.requireNonNull(checkpoints.saved());
    Map<Long, String> savepointManifests = new TreeMap<>();
    checkpoints
        .savepoints()
        .forEach(ref -> savepointManifests.put(ref.checkpoint(), ref.manifestObject()));
    return new CheckpointLocation(
        getPrefix(id),
        saved.checkpoint(),
        saved.manifestObject(),
        checkpoints.unpublished().stream().map(CheckpointRef::manifestObject).toList(),
        savepointManifests);
  }

  /** Returns whether tasks must run, to process input or to publish. */
  public boolean needsAttempt() {
    return goal.state().isActive()
        || (goal.publishesFirst() && !checkpoints.unpublished().isEmpty());
  }

  /**
   * Returns {@link #checkpoints}, with the shared savepoints and those of cold starts among its
   * savepoints.
   */
  public CheckpointLog getRetainedCheckpoints() {
    return checkpoints.withRetained(
        Stream.concat(
                shares.stream().map(Share::savepoint),
                coldStarts.startCheckpoints().stream()
                    .map(ColdStartLog.StartCheckpoint::checkpoint))
            .toList());
  }

  /** Adds {@code share}, unless its savepoint has been deleted. */
  public JobRecord withShare(Share share) {
    return checkpoints.savepoints().contains(share.savepoint())
        ? withShares(Stream.concat(shares.stream(), Stream.of(share)).distinct().toList())
        : this;
  }

  public JobRecord withoutShares(String jobName) {
    return withShares(shares.stream().filter(share -> !share.jobName().equals(jobName)).toList());
  }

  /** Begins the next generation, which is pending. A spec that is still pending is refused. */
  public JobRecord withSpec(
      JobSpec.Action action, JobSpec.@Nullable Target target, @Nullable String requestId) {
    JobSpec next =
        new JobSpec(spec.generation() + 1, action, List.of(), target, null, false, null)
            .withRequestId(requestId);
    return withOutcome(JobSpec.Outcome.createFailure(RequestException.Reason.REFUSED, ""))
        .copyRecord(copy -> copy.spec = next);
  }

  /** Completes the description of a new spec with the action {@code ERASE}. */
  public JobRecord withErasure(Erasure erasure, boolean allowsEarlierInput) {
    // No hidden checkpoint may keep the key.
    return copyRecord(copy -> copy.spec = spec.withErasure(erasure, allowsEarlierInput))
        .withColdStarts(coldStarts.withStartCheckpoints(List.of()));
  }

  /** Lets a request share the outcome of the pending spec. */
  public JobRecord withJoinedRequest(@Nullable String requestId) {
    return copyRecord(copy -> copy.spec = spec.withRequestId(requestId));
  }

  /** Ends the pending spec, if there is one. */
  public JobRecord withOutcome(JobSpec.Outcome outcome) {
    if (!spec.isPending()) return this;
    JobRecord result = copyRecord(copy -> copy.spec = spec.withOutcome(outcome));
    for (String requestId : spec.requestIds()) result = result.withRequest(requestId, outcome);
    return result;
  }

  /** Logs the outcome of a request, if it has an id. */
  public JobRecord withRequest(@Nullable String requestId, JobSpec.Outcome outcome) {
    return requestId == null
        ? this
        : copyRecord(copy -> copy.requests = requests.withOutcome(requestId, outcome));
  }

  /** The last publication of the savepoint with which the job ends completes a pending stop. */
  public JobRecord withPublished(CheckpointLog newCheckpoints) {
    JobRecord published = withCheckpoints(newCheckpoints);
    long checkpoint = newCheckpoints.getPublishedNumber();
    return spec.isPending(JobSpec.Action.STOP)
            && !published.needsAttempt()
            && checkpoints.findSavepoint(checkpoint).isPresent()
        ? published.withOutcome(JobSpec.Outcome.createApplied(checkpoint))
        : published;
  }

  /** Keeps only the shares, and what makes the repetitions of requests harmless. */
  public JobRecord markDeleted() {
    return createEmpty(name, id, term)
        .copyRecord(
            copy -> {
              copy.epoch = epoch;
              copy.spec = spec;
              copy.shares = shares;
              copy.requests = requests;
              copy.isDeleted = true;
            });
  }

  /** Frees the name of a deleted job, whose objects are gone. */
  public JobRecord withNewId(String newId) {
    return copyRecord(
        copy -> {
          copy.id = newId;
          copy.epoch = 0;
          copy.isDeleted = false;
        });
  }

  /** Starts a new attempt, which shares no checkpoint number with an earlier one. */
  public JobRecord withNextEpoch(int epochStep, int newWorkerCount) {
    return copyRecord(
        copy -> {
          copy.epoch += epochStep;
          copy.workerCount = Math.max(workerCount, newWorkerCount);
          if (epoch > 0) copy.checkpoints = checkpoints.withUsedNumbersSkipped();
        });
  }

  private JobRecord withShares(List<Share> newShares) {
    return copyRecord(copy -> copy.shares = newShares);
  }

  public JobRecord withOrigin(Origin newOrigin) {
    return copyRecord(copy -> copy.origin = newOrigin);
  }

  public JobRecord withTerm(long newTerm) {
    return copyRecord(copy -> copy.term = newTerm);
  }

  public JobRecord withWorkerCount(int newWorkerCount) {
    return copyRecord(copy -> copy.workerCount = newWorkerCount);
  }

  public JobRecord withConfiguration(Configuration newConfiguration) {
    return copyRecord(copy -> copy.configuration = newConfiguration);
  }

  public JobRecord withSubmissionNumber(long newSubmissionNumber) {
    return copyRecord(copy -> copy.submissionNumber = newSubmissionNumber);
  }

  public JobRecord withScheduled(ScheduledSavepoints newScheduled) {
    return copyRecord(copy -> copy.scheduled = newScheduled);
  }

  public JobRecord withSavepointLog(SavepointLog newLog) {
    return copyRecord(copy -> copy.savepointLog = newLog);
  }

  public JobRecord withColdStarts(ColdStartLog newLog) {
    return copyRecord(copy -> copy.coldStarts = newLog);
  }

  public JobRecord withGoal(Goal newGoal) {
    return copyRecord(copy -> copy.goal = newGoal);
  }

  public JobRecord withCheckpoints(CheckpointLog newCheckpoints) {
    return copyRecord(copy -> copy.checkpoints = newCheckpoints);
  }

  private JobRecord copyRecord(Consumer<Copy> editor) {
    Copy copy = new Copy();
    editor.accept(copy);
    return copy.buildRecord();
  }

  /** The components that change. */
  private final class Copy {
    String id = id();
    long term = term();
    long epoch = epoch();
    int workerCount = workerCount();
    JobSpec spec = spec();
    @Nullable Configuration configuration = configuration();
    Goal goal = goal();
    CheckpointLog checkpoints = checkpoints();
    List<Share> shares = shares();
    @Nullable Origin origin = origin();
    RequestLog requests = requests();
    long submissionNumber = submissionNumber();
    boolean isDeleted = isDeleted();
    ScheduledSavepoints scheduled = scheduled();
    SavepointLog savepointLog = savepointLog();
    ColdStartLog coldStarts = coldStarts();

    JobRecord buildRecord() {
      return new JobRecord(
          name,
          id,
          term,
          epoch,
          workerCount,
          spec,
          configuration,
          goal,
          checkpoints,
          shares,
          origin,
          requests,
          submissionNumber,
          isDeleted,
          scheduled,
          savepointLog,
          coldStarts);
    }
  }
}
