package dev.weir.runtime.checkpoint;

import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * All that the metadata store holds about one job. Each change is one compare-and-swap.
 *
 * @param term the leader term that last claimed the record
 * @param workerCount the workers of the latest attempt; a new leader waits briefly for as many
 * @param configuration null until the first submission is accepted
 */
public record JobRecord(
    String name,
    String id,
    long term,
    long epoch,
    int workerCount,
    @Nullable Configuration configuration,
    Goal goal,
    CheckpointLog checkpoints) {
  public static final DocumentFormat<JobRecord> FORMAT =
      new DocumentFormat<>("job", 2, JobRecord.class);
  public static final DocumentFormat<JobDefinition> DEFINITION_FORMAT =
      new DocumentFormat<>("definition", 1, JobDefinition.class);
  public static final String PARENT_KEY = "jobs";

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
        CheckpointLog.EMPTY);
  }

  public static String getKey(String jobName) {
    return PARENT_KEY + "/" + jobName;
  }

  /** Returns the prefix of the job's objects in the snapshot store. */
  public static JobDefinition readDefinition(ObjectStore objects, String name) throws IOException {
    return DEFINITION_FORMAT.decodeDocument(name, ContentObjects.readContent(objects, name));
  }

  public static String getPrefix(String jobId) {
    return "jobs/" + jobId + "/";
  }

  /** Returns whether tasks must run, to process input or to publish. */
  public boolean needsAttempt() {
    return goal.state().isActive()
        || (goal.publishesFirst() && !checkpoints.unpublished().isEmpty());
  }

  public JobRecord withTerm(long newTerm) {
    return new JobRecord(name, id, newTerm, epoch, workerCount, configuration, goal, checkpoints);
  }

  /** Starts a new attempt, which shares no checkpoint number with an earlier one. */
  public JobRecord withNextEpoch(int newWorkerCount) {
    return new JobRecord(
        name,
        id,
        term,
        epoch + 1,
        newWorkerCount,
        configuration,
        goal,
        epoch == 0 ? checkpoints : checkpoints.withUsedNumbersSkipped());
  }

  public JobRecord withConfiguration(Configuration newConfiguration) {
    return new JobRecord(name, id, term, epoch, workerCount, newConfiguration, goal, checkpoints);
  }

  public JobRecord withGoal(Goal newGoal) {
    return new JobRecord(name, id, term, epoch, workerCount, configuration, newGoal, checkpoints);
  }

  public JobRecord withCheckpoints(CheckpointLog newCheckpoints) {
    return new JobRecord(name, id, term, epoch, workerCount, configuration, goal, newCheckpoints);
  }
}
