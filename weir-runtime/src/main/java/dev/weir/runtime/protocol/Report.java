package dev.weir.runtime.protocol;

import dev.weir.api.source.RereadHistory;
import dev.weir.runtime.backup.TableCopy;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.collection.ObjectChanges;
import dev.weir.runtime.collection.TableCheck;
import dev.weir.runtime.control.ClusterStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message to the leader. */
public sealed interface Report {
  /**
   * A worker's first message, to the leader of {@code term}.
   *
   * @param firstTerm that of the first leader that this process has heard, or {@link
   *     Long#MAX_VALUE}
   */
  record WorkerHello(
      long term,
      long firstTerm,
      WorkerAddress worker,
      long pid,
      int coreCount,
      long heapBytes,
      Map<String, List<CachedRange>> cachedRangesByJobId,
      Map<String, LastDeployment> deploymentsByJobId,
      String readUrl)
      implements Report {}

  /** A standby's first message. It serves only the status. */
  record StandbyHello(long term, ClusterStatus.CoordinatorStatus coordinator) implements Report {}

  /** The first message on a worker's spare connection to a standby. */
  record AwaitTerm() implements Report {}

  /**
   * A standby stops. A worker stops as soon as it has no tasks, and in any case after a few
   * seconds.
   */
  record Leaving() implements Report {}

  /** Answers a ping, from the thread of the connection. */
  record Pong() implements Report {}

  /**
   * Follows every second ping, from the worker's event loop. {@code isDraining} tells whether any
   * leader has sent a drain command. {@code clockMillis} is its monotonic clock. {@code stalls} are
   * those of {@code attempts}.
   */
  record Heartbeat(
      List<AttemptMetrics> attempts,
      Map<String, Long> staleWriteCounts,
      boolean isDraining,
      Readiness readiness,
      ProcessorTime processorTime,
      ClusterStatus.WorkerUsage usage,
      @Nullable Long clockMillis,
      List<ServerStall> stalls)
      implements Report {}

  /**
   * The {@code millis} since a worker's previous heartbeat.
   *
   * @param usedShare the fraction of the machine's processor time that the process has used
   * @param pausedShare the fraction of the time for which its host has kept it from running
   */
  record ProcessorTime(long millis, double usedShare, double pausedShare) {}

  /**
   * What a worker could start without delay.
   *
   * @param unreachablePeers the names of peers to which no link is up, or whose acknowledgements
   *     are overdue, at most {@link #MAX_PEER_COUNT}
   * @param loadFailuresByJobId the messages of those {@code loadedJobs} whose failure would halt a
   *     job
   */
  record Readiness(
      List<String> unreachablePeers,
      List<Command.LoadJob> loadedJobs,
      Map<String, String> loadFailuresByJobId) {
    public static final int MAX_PEER_COUNT = 8;
  }

  /**
   * Asks for a job's published checkpoints, at each tick while clients read it. {@code
   * renewalNanos} is on the worker's clock.
   */
  record SubscribeReads(String jobName, long subscriptionId, long renewalNanos) implements Report {}

  /**
   * Accepts a {@link Command.Prepare}. The new version cannot publish the staged rows of {@code
   * changedSinks}. If the origin is not shared, {@code restorePoint} still has the origin's
   * handles.
   */
  record Prepared(String requestId, CheckpointRef restorePoint, List<String> changedSinks)
      implements Report {}

  /** Refuses a {@link Command.Prepare}. */
  record PrepareFailed(String requestId, Failure failure, boolean isOutage) implements Report {}

  /**
   * A {@link Command.ProbeMachine} has passed.
   *
   * @param padding the payload of a probe of the link
   */
  record ProbePassed(String jobName, Resource resource, long roundNumber, String padding)
      implements Report {}

  /** A {@link Command.ProbeStore} has passed. */
  record StoreProbePassed(long roundNumber) implements Report {}

  /** The result of a {@link Command.Probe} for one server. */
  record ServerProbed(String jobName, ServerId server, long roundNumber, boolean hasPassed)
      implements Report {}

  /** Answers a {@link Command.StoreCommand}. */
  sealed interface StoreReport extends Report {
    String requestId();
  }

  record TablesChecked(String requestId, TableCheck.Result result) implements StoreReport {}

  /** {@code failuresBySource} tells why all fingerprints of a source are empty. */
  record BackupPrepared(
      String requestId,
      Map<String, List<String>> fingerprintsBySource,
      Map<String, String> failuresBySource)
      implements StoreReport {}

  record TablesCopied(String requestId, TableCopy.Result result) implements StoreReport {}

  record ObjectsCopied(String requestId, List<String> copyNames) implements StoreReport {}

  record StoreRequestFailed(String requestId, String message, boolean isOutage)
      implements StoreReport {}

  /** The worker has completed a {@link Command.WarmUp}, or has failed to. */
  record WarmedUp(AttemptId attempt, long planNumber) implements AttemptReport {}

  /** A report that counts only while its epoch is the job's current one. */
  sealed interface AttemptReport extends Report {
    AttemptId attempt();
  }

  /**
   * The worker's tasks are restored and its links are up.
   *
   * @param windowBytesPerTaskByStage its send windows in the job's last attempt that ran there
   */
  record Restored(
      AttemptId attempt, RestoreTimings timings, Map<String, Long> windowBytesPerTaskByStage)
      implements AttemptReport {}

  /** The primary has opened its sink session ahead of the first publication. */
  record SinkOpened(AttemptId attempt) implements AttemptReport {}

  /**
   * The worker has read its partitions of all tables to their ends. Only for a job with tables.
   *
   * @param generations those of the worker's partitions, by {@code TABLE/PARTITION}
   */
  record TablesLoaded(AttemptId attempt, Map<String, RereadHistory> generations)
      implements AttemptReport {}

  /** A {@link Command.CheckOutput} has passed. */
  record OutputChecked(AttemptId attempt) implements AttemptReport {}

  /**
   * The progress of the worker's sources.
   *
   * @param hasReachedReplayTarget whether they have read {@link Command.Start#backlogFraction}
   * @param requestedCheckpoint a checkpoint that should be triggered without waiting for the
   *     interval, or 0
   */
  record IntakeChanged(
      AttemptId attempt,
      boolean hasReachedReplayTarget,
      boolean isCaughtUp,
      boolean isFinished,
      long requestedCheckpoint)
      implements AttemptReport {}

  /**
   * All of the worker's source tasks have sent the barrier. It precedes {@link Acknowledged}.
   *
   * @param watermarkAgeNanosBySource the time since the checkpoint's last advance of a partition's
   *     watermark, for each unbounded stream that has had one in this attempt
   */
  record BarrierInjected(
      AttemptId attempt, long checkpoint, Map<String, Long> watermarkAgeNanosBySource)
      implements AttemptReport {}

  /**
   * The snapshots and staged output of all of the worker's tasks are durable.
   *
   * @param storeRequestCounts by method, since the previous acknowledgement
   * @param haltMessage why a partition cannot be read further, or null
   */
  record Acknowledged(
      AttemptId attempt,
      long checkpoint,
      List<SourceSnapshot> sources,
      List<OperatorSnapshot> operators,
      List<StagedPart> output,
      List<UpsertKeyColumns> keyColumns,
      ObjectChanges objects,
      Map<String, Long> storeRequestCounts,
      CheckpointTimings timings,
      @Nullable String haltMessage)
      implements AttemptReport {}

  /** The worker has ended its part of the attempt. */
  record Failed(AttemptId attempt, Failure failure) implements AttemptReport {}

  /** The link to the worker at {@code peerIndex} broke, so frames may be lost. */
  record LinkFailed(AttemptId attempt, int peerIndex, String cause) implements AttemptReport {}

  /** One source has passed the {@link Command.CheckInput} with {@code requestNanos}. */
  record InputChecked(AttemptId attempt, String sourceName, long requestNanos)
      implements AttemptReport {}

  /**
   * Like {@link InputChecked}, for a check that needs ends.
   *
   * @param endOffsets by partition, or null if the source tells no ends
   */
  record EndsFetched(
      AttemptId attempt,
      String sourceName,
      long requestNanos,
      @Nullable Map<Integer, Long> endOffsets)
      implements AttemptReport {}

  /** A source has a new partition, or a saved one that needs a preparation. */
  record InputGrew(AttemptId attempt) implements AttemptReport {}

  /** The checkpoint in flight continues without the erasure of its trigger. */
  record ErasureRefused(AttemptId attempt, String message) implements AttemptReport {}

  /** The next checkpoint must repeat the {@link ErasureStep} of the one in flight. */
  record ErasureDelayed(AttemptId attempt) implements AttemptReport {}

  /** A step of one try to publish a checkpoint. */
  sealed interface PublicationReport extends AttemptReport {
    String sink();

    long tryNumber();
  }

  /**
   * The result of a {@link Command.CombineShards} is stored as {@code parts}, except that of {@code
   * unstoredShards}, which the store has refused. With {@code needsShorterRange}, there is no
   * result.
   */
  record ShardsCombined(
      AttemptId attempt,
      String sink,
      long tryNumber,
      List<StagedPart> parts,
      List<Command.ShardRows> unstoredShards,
      boolean needsShorterRange)
      implements PublicationReport {}

  /**
   * The transaction is open. With {@code sharedHandle}, other workers can write to it.
   *
   * @param timeoutMillis the time after which the sink aborts it, or {@link Long#MAX_VALUE}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record PublicationBegun(
      AttemptId attempt,
      String sink,
      long tryNumber,
      byte @Nullable [] sharedHandle,
      long timeoutMillis)
      implements PublicationReport {}

  /**
   * The sink has accepted all shards of a {@link Command.WriteShards}.
   *
   * @param slowServer the server for which the write has mostly waited, or null
   */
  record ShardsWritten(AttemptId attempt, String sink, long tryNumber, @Nullable String slowServer)
      implements PublicationReport {}

  /** The sink has the checkpoint, from this try or an earlier one. */
  record Published(AttemptId attempt, String sink, long tryNumber) implements PublicationReport {}

  /**
   * The try has failed, with an unknown outcome.
   *
   * @param isEpochRefused whether the sink has refused a session to the job's current epoch
   */
  record PublicationFailed(
      AttemptId attempt, String sink, long tryNumber, Failure failure, boolean isEpochRefused)
      implements PublicationReport {}
}
