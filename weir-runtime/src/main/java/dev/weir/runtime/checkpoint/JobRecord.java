package dev.weir.runtime.checkpoint;

import dev.weir.runtime.control.CheckpointLocation;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the metadata store holds about one job. Each change is one compare-and-swap.
 *
 * @param term the leader term that last claimed the record
 * @param workerCount the most workers of an attempt since the latest saved checkpoint; a new leader
 *     waits briefly for as many
 * @param configuration null until the first submission is accepted
 * @param shares absent in records of version 1
 * @param origin null unless the job has started from a savepoint; absent before version 3
 * @param requestIds the ids of the latest accepted requests, and with the prefix {@code withdrawn:}
 *     or {@code refused:} of withdrawn or refused requests, oldest first; a stop is {@code
 *     stop:ID:SAVEPOINT}; absent before version 3
 * @param submissionNumber orders the heap reservations of the cluster's jobs; absent before version
 *     3
 */
public record JobRecord(
    String name,
    String id,
    long term,
    long epoch,
    int workerCount,
    @Nullable Configuration configuration,
    Goal goal,
    CheckpointLog checkpoints,
    List<Share> shares,
    @Nullable Origin origin,
    List<String> requestIds,
    long submissionNumber) {
  public static final DocumentFormat<JobRecord> FORMAT =
      new DocumentFormat<>("job", 4, JobRecord.class);
  public static final DocumentFormat<JobDefinition> DEFINITION_FORMAT =
      new DocumentFormat<>("definition", 1, JobDefinition.class);
  public static final String PARENT_KEY = "jobs";

  /** The prefix of all jobs in the snapshot store. */
  public static final String JOBS_PREFIX = "jobs/";

  /** The prefix of a job's definitions, below the job's own. */
  public static final String DEFINITION_PREFIX = "definitions/";

  private static final int MAX_REQUEST_ID_COUNT = 64;

  /** A request id has no colon, so this prefix is unambiguous. */
  private static final String WITHDRAWN_ID_PREFIX = "withdrawn:";

  private static final String REFUSED_ID_PREFIX = "refused:";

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
  }

  /**
   * A savepoint that is kept, even after its deletion, because the job {@code jobName} reads it.
   */
  public record Share(String jobName, CheckpointRef savepoint) {}

  /** The checkpoint of another job from which this one has started. */
  public record Origin(String jobId, long checkpoint, boolean isInputReplaced) {}

  public JobRecord {
    shares = Objects.requireNonNullElse(shares, List.of());
    requestIds = Objects.requireNonNullElse(requestIds, List.of());
  }

  public static JobRecord createEmpty(String name, String id, long term) {
    return new JobRecord(
        name,
        id,
        term,
        0,
        0,
        null,
        new Goal(JobState.CANCELLED, "No submission was accepted.", false),
        CheckpointLog.EMPTY,
        List.of(),
        null,
        List.of(),
        0);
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
    return new CheckpointLocation(
        getPrefix(id),
        saved.checkpoint(),
        saved.manifestObject(),
        checkpoints.unpublished().stream().map(CheckpointRef::manifestObject).toList());
  }

  /** Returns whether tasks must run, to process input or to publish. */
  public boolean needsAttempt() {
    return goal.state().isActive()
        || (goal.publishesFirst() && !checkpoints.unpublished().isEmpty());
  }

  /** Returns {@link #checkpoints}, with the shared savepoints among its savepoints. */
  public CheckpointLog getRetainedCheckpoints() {
    return checkpoints.withRetained(shares.stream().map(Share::savepoint).toList());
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

  private JobRecord withShares(List<Share> newShares) {
    return new JobRecord(
        name,
        id,
        term,
        epoch,
        workerCount,
        configuration,
        goal,
        checkpoints,
        newShares,
        origin,
        requestIds,
        submissionNumber);
  }

  public JobRecord withOrigin(@Nullable Origin newOrigin) {
    return new JobRecord(
        name,
        id,
        term,
        epoch,
        workerCount,
        configuration,
        goal,
        checkpoints,
        shares,
        newOrigin,
        requestIds,
        submissionNumber);
  }

  /** Returns whether the request has taken effect. One without an id is always new. */
  public boolean hasRequestId(@Nullable String requestId) {
    return requestId != null && requestIds.contains(requestId);
  }

  public boolean hasWithdrawnRequestId(@Nullable String requestId) {
    return requestId != null && hasRequestId(WITHDRAWN_ID_PREFIX + requestId);
  }

  public boolean hasRefusedRequestId(@Nullable String requestId) {
    return requestId != null && hasRequestId(REFUSED_ID_PREFIX + requestId);
  }

  public JobRecord withRefusedRequestId(String requestId) {
    return withRequestId(REFUSED_ID_PREFIX + requestId);
  }

  public JobRecord withWithdrawnRequestIds(List<String> withdrawnIds) {
    JobRecord result = this;
    for (String requestId : withdrawnIds)
      result = result.withRequestId(WITHDRAWN_ID_PREFIX + requestId);
    return result;
  }

  /** Adds the id of a stop, if any, with the savepoint that is its result. */
  public JobRecord withStopRequestId(@Nullable String requestId, long savepoint) {
    return requestId == null ? this : withRequestId(formatStopPrefix(requestId) + savepoint);
  }

  /** Returns the savepoint of the stop {@code requestId}, once that savepoint is published. */
  public Optional<Long> findPublishedStop(@Nullable String requestId) {
    if (requestId == null) return Optional.empty();
    String prefix = formatStopPrefix(requestId);
    return requestIds.reversed().stream()
        .filter(entry -> entry.startsWith(prefix))
        .findFirst()
        .map(entry -> Long.parseLong(entry.substring(prefix.length())))
        .filter(
            savepoint ->
                checkpoints.unpublished().stream().allMatch(ref -> ref.checkpoint() > savepoint));
  }

  private static String formatStopPrefix(String requestId) {
    return "stop:" + requestId + ":";
  }

  /**
   * Adds {@code requestId}, if any, and evicts the oldest id above the limit. Refused ids are
   * counted separately, so they evict no id of a request that took effect.
   */
  public JobRecord withRequestId(@Nullable String requestId) {
    if (requestId == null || hasRequestId(requestId)) return this;
    boolean isRefused = requestId.startsWith(REFUSED_ID_PREFIX);
    List<String> countedIds =
        requestIds.stream()
            .filter(entry -> entry.startsWith(REFUSED_ID_PREFIX) == isRefused)
            .toList();
    List<String> evictedIds =
        countedIds.subList(0, Math.max(0, countedIds.size() + 1 - MAX_REQUEST_ID_COUNT));
    List<String> newIds =
        Stream.concat(requestIds.stream(), Stream.of(requestId))
            .filter(entry -> !evictedIds.contains(entry))
            .toList();
    return new JobRecord(
        name,
        id,
        term,
        epoch,
        workerCount,
        configuration,
        goal,
        checkpoints,
        shares,
        origin,
        newIds,
        submissionNumber);
  }

  public JobRecord withTerm(long newTerm) {
    return new JobRecord(
        name,
        id,
        newTerm,
        epoch,
        workerCount,
        configuration,
        goal,
        checkpoints,
        shares,
        origin,
        requestIds,
        submissionNumber);
  }

  /** Starts a new attempt, which shares no checkpoint number with an earlier one. */
  public JobRecord withNextEpoch(int newWorkerCount) {
    return new JobRecord(
        name,
        id,
        term,
        epoch + 1,
        Math.max(workerCount, newWorkerCount),
        configuration,
        goal,
        epoch == 0 ? checkpoints : checkpoints.withUsedNumbersSkipped(),
        shares,
        origin,
        requestIds,
        submissionNumber);
  }

  public JobRecord withEpochsSkipped(int count) {
    return new JobRecord(
        name,
        id,
        term,
        epoch + count,
        workerCount,
        configuration,
        goal,
        checkpoints,
        shares,
        origin,
        requestIds,
        submissionNumber);
  }

  public JobRecord withWorkerCount(int newWorkerCount) {
    return new JobRecord(
        name,
        id,
        term,
        epoch,
        newWorkerCount,
        configuration,
        goal,
        checkpoints,
        shares,
        origin,
        requestIds,
        submissionNumber);
  }

  public JobRecord withConfiguration(Configuration newConfiguration) {
    return new JobRecord(
        name,
        id,
        term,
        epoch,
        workerCount,
        newConfiguration,
        goal,
        checkpoints,
        shares,
        origin,
        requestIds,
        submissionNumber);
  }

  public JobRecord withSubmissionNumber(long newSubmissionNumber) {
    return new JobRecord(
        name,
        id,
        term,
        epoch,
        workerCount,
        configuration,
        goal,
        checkpoints,
        shares,
        origin,
        requestIds,
        newSubmissionNumber);
  }

  public JobRecord withGoal(Goal newGoal) {
    return new JobRecord(
        name,
        id,
        term,
        epoch,
        workerCount,
        configuration,
        newGoal,
        checkpoints,
        shares,
        origin,
        requestIds,
        submissionNumber);
  }

  public JobRecord withCheckpoints(CheckpointLog newCheckpoints) {
    return new JobRecord(
        name,
        id,
        term,
        epoch,
        workerCount,
        configuration,
        goal,
        newCheckpoints,
        shares,
        origin,
        requestIds,
        submissionNumber);
  }
}
