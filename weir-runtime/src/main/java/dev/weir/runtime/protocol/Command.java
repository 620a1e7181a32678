package dev.weir.runtime.protocol;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Shard;
import dev.weir.api.source.RereadHistory;
import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.backup.BackupTarget;
import dev.weir.runtime.backup.TableCopy;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.checkpoint.SinkPosition;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.collection.TableCheck;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.state.storage.ObjectInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from the leader to a worker. */
public sealed interface Command {
  /** Asks for a {@link Report.Pong}, so that liveness covers both directions. */
  record Ping() implements Command {}

  /** Has the worker open a spare connection, on which {@code standby} can announce its term. */
  record WatchStandby(ClusterStatus.CoordinatorStatus standby) implements Command {}

  /** A new leader's first message on a spare connection. */
  record AnnounceTerm(LeaderRecord leader) implements Command {}

  /** Tells a standby that the leader of {@code term} is stopping, and has ceased to renew it. */
  record TakeOver(long term) implements Command {}

  /** Makes the worker process tell every later leader that it should get no tasks. */
  record Drain() implements Command {}

  /**
   * Checks a definition against the saved checkpoint, the input and the output, and stores the
   * manifest to start from.
   *
   * @param origin another job's savepoint to copy, or null
   * @param trialManifest if not null, the job is running, and this is a recent checkpoint of it.
   *     The worker then only checks, and changes nothing.
   * @param savedManifest the leader's copy of the saved manifest, or null. With it, a running job
   *     continues although the store has lost that object.
   */
  record Prepare(
      String requestId,
      JobRecord job,
      JobRecord.Configuration configuration,
      boolean isSubmission,
      boolean allowsNewParameters,
      List<String> droppedNames,
      @Nullable StartPoint origin,
      @Nullable CheckpointManifest trialManifest,
      @Nullable CheckpointManifest savedManifest)
      implements Command {}

  /**
   * Restores the worker's tasks. {@code sources} and {@code operators} hold only what those tasks
   * need.
   *
   * @param partitionCounts by source
   */
  record Deploy(
      AttemptId attempt,
      String jobName,
      JobRecord.Configuration configuration,
      Placement placement,
      int workerIndex,
      long firstCheckpoint,
      String startId,
      List<SourceSnapshot> sources,
      Map<String, Integer> partitionCounts,
      List<OperatorSnapshot> operators,
      JobShape shape)
      implements Command {
    public Map<String, JobShape.OperatorShape> operatorShapes() {
      return shape.operators();
    }

    public Map<String, Integer> shardCounts() {
      return shape.shardCounts();
    }
  }

  /** Asks for a {@link Report.ServerProbed} of each of a job's {@code servers}. */
  record Probe(
      String jobId,
      String jobName,
      String definitionObject,
      List<SourceSnapshot> sources,
      Placement placement,
      OutputShape output,
      List<ServerId> servers,
      long roundNumber)
      implements Command {}

  /** Has the worker do a fixed amount of work on {@code resource}, which the leader times. */
  record ProbeMachine(String jobName, Resource resource, long roundNumber) implements Command {}

  /**
   * Changes the workers to which the receiver keeps links, so that no attempt waits for them. If
   * {@code isComplete}, all others have left.
   */
  record UpdatePeers(boolean isComplete, List<WorkerAddress> joined, List<WorkerAddress> left)
      implements Command {}

  /**
   * Loads a job's code ahead of a deployment.
   *
   * @param savedParameterNames given for an upgrade, whose load must fail only if its deployment
   *     would
   */
  record LoadJob(String jobId, String definitionObject, @Nullable List<String> savedParameterNames)
      implements Command {
    public LoadJob(String jobId, String definitionObject) {
      this(jobId, definitionObject, null);
    }

    /** Returns whether this load makes {@code other} unnecessary. */
    public boolean coversLoad(LoadJob other) {
      return other.equals(this) || other.equals(new LoadJob(jobId, definitionObject));
    }
  }

  /**
   * Loads the state of {@code tasks}, which the worker is going to get in the attempt after {@code
   * attempt}. It is repeated for each saved checkpoint.
   *
   * @param operators the snapshots of {@code checkpoint} that those tasks need
   * @param probe given if the worker may not have used the job's connectors yet
   */
  record WarmUp(
      AttemptId attempt,
      long planNumber,
      long checkpoint,
      int parallelism,
      List<Integer> tasks,
      List<OperatorSnapshot> operators,
      Map<String, JobShape.OperatorShape> operatorShapes,
      @Nullable Probe probe)
      implements Command {
    /** The plan of an expected recovery, which needs only the rows, at once. */
    public static final long RECOVERY_PLAN_NUMBER = 0;
  }

  /**
   * Announces a planned switch. The tasks of {@code attempt} stop and keep their rows for the next
   * one, and it only publishes until its {@link Cancel}.
   *
   * @param keepsSession whether the next attempt has the same definition, and one sink with a fixed
   *     primary
   */
  record Retire(AttemptId attempt, boolean keepsSession) implements Command {}

  /**
   * Releases what a worker holds of other jobs.
   *
   * @param jobIds all others have ended or were refused, so their code is released
   * @param storedIds no job reads objects of any other id, so its cached files are deleted; null if
   *     the leader does not know all jobs
   */
  record RetainJobs(List<String> jobIds, @Nullable List<String> storedIds) implements Command {}

  /** Checks that the worker reaches the snapshot store. Only a success is reported. */
  record ProbeStore(long roundNumber) implements Command {}

  /** Names objects that the store may have lost, so that the next snapshots replace them. */
  record VerifyObjects(List<String> names) implements Command {}

  /** Answers a {@link Report.SubscribeReads}, or follows such an answer. */
  sealed interface ReadCommand extends Command {
    String jobName();

    long subscriptionId();
  }

  /**
   * Names the latest published checkpoint as of {@code renewalNanos} or later. A part is null if it
   * is that of the subscription's previous update. Changed routes come with a {@code checkpoint}.
   */
  record UpdateReads(
      String jobName,
      long subscriptionId,
      long renewalNanos,
      @Nullable ReadPlan plan,
      @Nullable ReadRoutes routes,
      @Nullable ReadCheckpoint checkpoint)
      implements ReadCommand {}

  /** Ends a subscription, because the job does not exist or has no published state. */
  record RefuseReads(String jobName, long subscriptionId, boolean isUnknownJob, String message)
      implements ReadCommand {}

  /** Ends an attempt. */
  record Cancel(AttemptId attempt, boolean deletesLocalFiles) implements Command {}

  /** Repeatable work on the snapshot store, which a {@link Report.StoreReport} answers. */
  sealed interface StoreCommand extends Command {
    String requestId();
  }

  record CheckTables(String requestId, String jobId, List<TableCheck> checks)
      implements StoreCommand {}

  /** Copies a job's jar to {@code target}, and takes the fingerprints of its positions. */
  record PrepareBackup(
      String requestId,
      String jobId,
      String definitionObject,
      List<SourceSnapshot> sources,
      BackupTarget target)
      implements StoreCommand {}

  record CopyTables(String requestId, TableCopy copy) implements StoreCommand {}

  /** Copies each of {@code sources} to a new full name that starts with its target prefix. */
  record CopyObjects(String requestId, List<ObjectInfo> sources, List<String> targetPrefixes)
      implements StoreCommand {}

  /** A command that only the attempt with exactly this epoch obeys. */
  sealed interface AttemptCommand extends Command {
    AttemptId attempt();
  }

  /**
   * Starts the sources. Every worker has restored, so every batch has a receiver.
   *
   * @param backlogFraction the part of each partition's backlog that the first checkpoint should
   *     cover
   * @param windowBytesPerTaskByStage the medians of all workers' {@link Report.Restored}
   */
  record Start(
      AttemptId attempt, double backlogFraction, Map<String, Long> windowBytesPerTaskByStage)
      implements AttemptCommand {}

  /**
   * Starts the streams of a job with tables after the barrier of {@code checkpoint}.
   *
   * @param generations those of all workers' {@link Report.TablesLoaded}
   */
  record EndTableLoad(AttemptId attempt, long checkpoint, Map<String, RereadHistory> generations)
      implements AttemptCommand {}

  /** Has each primary open its sink session, because no earlier attempt is meant to publish. */
  record OpenSink(AttemptId attempt) implements AttemptCommand {}

  /**
   * Lets the restore end without the readers that cannot open. They then open in the background.
   */
  record DeferReaders(AttemptId attempt) implements AttemptCommand {}

  /** Checks that the output is not ahead of {@code checkpoints}. */
  record CheckOutput(AttemptId attempt, CheckpointLog checkpoints) implements AttemptCommand {}

  /**
   * Starts a checkpoint. Staged output up to {@code publishedCheckpoint} is no longer needed. If
   * {@code isLast}, the sources read nothing after the barrier. If {@code isScanComplete}, the
   * saved checkpoint has no pending keys.
   *
   * @param watermarkLimits those of the checkpoint after this one
   * @param idleClocksBySource the saved clocks of the sources with a partition that is not idle
   * @param erasure what the barrier does for a pending erasure, or null
   */
  record Trigger(
      AttemptId attempt,
      long checkpoint,
      long publishedCheckpoint,
      boolean isLast,
      boolean isScanComplete,
      List<Long> watermarkLimits,
      Map<String, Long> idleClocksBySource,
      @Nullable ErasureStep erasure)
      implements AttemptCommand {}

  /**
   * Checks that the input is still that of {@code sources}, and looks for new partitions. {@code
   * requestNanos} is on the leader's clock. With {@code needsEnds}, it also looks up their ends.
   * With {@code skipsUntimedStreams}, it omits the streams without event time.
   */
  record CheckInput(
      AttemptId attempt,
      List<SourceSnapshot> sources,
      long requestNanos,
      boolean needsEnds,
      boolean skipsUntimedStreams)
      implements AttemptCommand {}

  /** A step of one try to publish to one sink. {@code tryNumber} increases with each try. */
  sealed interface PublicationCommand extends AttemptCommand {
    String sink();

    long tryNumber();
  }

  /**
   * Stores the last row of each upsert key in {@code parts}, which are in the order of their
   * checkpoints, as output of {@code checkpoint}. {@code mayShorten} unless the range is fixed.
   */
  record CombineShards(
      AttemptId attempt,
      String sink,
      long tryNumber,
      long checkpoint,
      List<StagedPart> parts,
      boolean mayShorten)
      implements PublicationCommand {}

  /**
   * Begins the transaction that follows the published checkpoint of {@code position}.
   *
   * @param mayBeCommitted whether a commit of it may have been tried, in any attempt
   */
  record BeginPublication(
      AttemptId attempt,
      String sink,
      long tryNumber,
      CommitRecord commit,
      SinkPosition position,
      List<ShardRows> shards,
      boolean mayBeCommitted,
      boolean isInputFinished)
      implements PublicationCommand {}

  /**
   * Writes whole shards. Without {@code sharedHandle} the receiver is the primary.
   *
   * @param encodedCheckpoint the checkpoint for which the writer encodes the rows, or null if they
   *     are staged in the sink's format
   * @param uncombinedParts lists of which the writer keeps the last row of each upsert key
   */
  @SuppressWarnings("ArrayRecordComponent")
  record WriteShards(
      AttemptId attempt,
      String sink,
      long tryNumber,
      byte @Nullable [] sharedHandle,
      @Nullable Long encodedCheckpoint,
      List<StagedPart> parts,
      List<List<StagedPart>> uncombinedParts)
      implements PublicationCommand {}

  /** Commits the transaction, after all of its shards were written. */
  record CommitPublication(AttemptId attempt, String sink, long tryNumber)
      implements PublicationCommand {}

  /** The number of a checkpoint's rows in one shard. */
  record ShardRows(Shard shard, long rowCount) {}
}
