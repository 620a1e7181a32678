package dev.weir.runtime.coordinator.attempt;

import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Backoff;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ShardAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes a job's saved checkpoints, one at a time and in order, through the workers of one
 * attempt.
 *
 * <p>Invariant: rows are written only for the oldest checkpoint that the durable record lists as
 * unpublished, and it is committed only after every writer of the same try has succeeded.
 */
final class PublicationController {
  private static final Logger LOG = LoggerFactory.getLogger(PublicationController.class);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

  private static final Duration SLOW_PUBLICATION_TIME = Duration.ofSeconds(1);

  /** A single refusal of the current epoch may be the result of a race with a stale session. */
  private static final int MAX_REFUSAL_COUNT = 5;

  private enum Phase {
    IDLE,
    /** A retry's delay, or the record of a publication, is pending. */
    WAITING,
    LOADING,
    BEGINNING,
    /** The transaction is open, and its checkpoint may not be saved yet. */
    BEGUN,
    WRITING,
    COMMITTING
  }

  private final JobContext job;
  private final AttemptId attempt;
  private final Placement placement;
  private final List<WorkerSession> workers;
  private final EventLoop loop;
  private final Retrier retrier;
  private final AttemptListener listener;
  private final RecoveryTrace trace;
  private final BitSet busyWriters = new BitSet();
  private final PublicationEstimate estimate = new PublicationEstimate();
  private Phase phase = Phase.IDLE;
  private long tryNumber;
  private long rowCount;
  private Duration sinkTimeout = Duration.ZERO;
  private long beginNanos;
  private long writeNanos;
  private long commitNanos;
  private int lastWriterIndex;
  private int failureCount;
  private int refusalCount;
  private boolean hasPublished;
  private byte @Nullable [] sharedHandle;
  private @Nullable CheckpointManifest manifest;
  private @Nullable String outage;
  private @Nullable String slowServer;
  private @Nullable String longestStep;

  PublicationController(
      JobContext job,
      AttemptId attempt,
      Placement placement,
      List<WorkerSession> workers,
      EventLoop loop,
      Retrier retrier,
      AttemptListener listener,
      RecoveryTrace trace) {
    this.job = job;
    this.attempt = attempt;
    this.placement = placement;
    this.workers = workers;
    this.loop = loop;
    this.retrier = retrier;
    this.listener = listener;
    this.trace = trace;
  }

  Optional<String> findOutage() {
    return Optional.ofNullable(outage);
  }

  /** Returns the timeout of the sink's transactions, or zero until one has begun. */
  Duration getSinkTimeout() {
    return sinkTimeout;
  }

  /** Predicts for how long the current publication continues. It is 0 once that is overdue. */
  long estimateRemainingNanos() {
    long nowNanos = job.leader().getNanos();
    long writeDurationNanos = estimate.estimateWriteNanos(rowCount);
    long remainingNanos =
        switch (phase) {
          case IDLE, WAITING -> 0;
          case LOADING, BEGINNING, BEGUN -> writeDurationNanos + estimate.estimateCommitNanos();
          case WRITING ->
              writeNanos - nowNanos + writeDurationNanos + estimate.estimateCommitNanos();
          case COMMITTING -> commitNanos - nowNanos + estimate.estimateCommitNanos();
        };
    return Math.max(0, remainingNanos);
  }

  /** Returns a sentence on the longest step of the latest publication. */
  Optional<String> findLongestStep() {
    return Optional.ofNullable(longestStep);
  }

  /** Returns a sentence on the step that the current publication waits for. */
  Optional<String> findCurrentStep() {
    return switch (phase) {
      case IDLE, WAITING, LOADING, BEGUN -> Optional.empty();
      case BEGINNING ->
          Optional.of("Worker %s begins its transaction.".formatted(getWorkerName(0)));
      case WRITING ->
          Optional.of(
              busyWriters.cardinality() == 1
                  ? "Only worker %s has rows left."
                      .formatted(getWorkerName(busyWriters.nextSetBit(0)))
                  : "Several workers have rows left.");
      case COMMITTING -> Optional.of("Worker %s commits it.".formatted(getWorkerName(0)));
    };
  }

  private String getWorkerName(int workerIndex) {
    return workers.get(workerIndex).getName();
  }

  private String describeLastWriter() {
    return "worker "
        + getWorkerName(lastWriterIndex)
        + (slowServer == null ? "" : ", which mostly waited for " + slowServer);
  }

  /**
   * Begins the transaction of the next checkpoint while it is being saved, if all earlier ones are
   * published. An attempt's first publication waits for the save, because it examines the output.
   */
  void beginEarly(CheckpointManifest acknowledged) {
    CheckpointLog log = job.getRecord().checkpoints();
    if (phase == Phase.IDLE
        && hasPublished
        && log.unpublished().isEmpty()
        && log.nextCheckpoint() == acknowledged.checkpoint()) {
      beginTransaction(acknowledged, log);
    }
  }

  /** Begins or continues the publication of the oldest unpublished checkpoint, if there is one. */
  void publishNext() {
    CheckpointLog log = job.getRecord().checkpoints();
    if (log.unpublished().isEmpty()) return;
    if (phase == Phase.BEGUN) assignShards();
    if (phase != Phase.IDLE) return;
    phase = Phase.LOADING;
    job.manifests()
        .loadManifest(
            log.unpublished().getFirst(),
            loop,
            retrier,
            loaded -> beginTransaction(loaded, log),
            listener::handleFailure);
  }

  private void beginTransaction(CheckpointManifest next, CheckpointLog log) {
    manifest = next;
    rowCount = next.output().stream().mapToLong(StagedPart::rowCount).sum();
    phase = Phase.BEGINNING;
    beginNanos = job.leader().getNanos();
    workers
        .getFirst()
        .sendCommand(
            new Command.BeginPublication(
                attempt,
                ++tryNumber,
                next.createCommitRecord(attempt.epoch()),
                log,
                countRows(next),
                next.isInputFinished()));
  }

  private static List<Command.ShardRows> countRows(CheckpointManifest manifest) {
    Map<Shard, Long> rowCounts = new LinkedHashMap<>();
    manifest.output().forEach(part -> rowCounts.merge(part.shard(), part.rowCount(), Long::sum));
    return rowCounts.entrySet().stream()
        .map(entry -> new Command.ShardRows(entry.getKey(), entry.getValue()))
        .toList();
  }

  void handleReport(int workerIndex, Report.PublicationReport report) {
    if (report.tryNumber() != tryNumber
        || phase == Phase.IDLE
        || phase == Phase.WAITING
        || phase == Phase.LOADING) return;
    switch (report) {
      case Report.PublicationBegun begun -> {
        sharedHandle = begun.sharedHandle();
        sinkTimeout = Duration.ofMillis(begun.timeoutMillis());
        trace.recordTransactionBegun(Objects.requireNonNull(manifest).checkpoint());
        phase = Phase.BEGUN;
        publishNext();
      }
      case Report.ShardsWritten written -> {
        slowServer = written.slowServer();
        lastWriterIndex = workerIndex;
        busyWriters.clear(workerIndex);
        commitIfWritten();
      }
      case Report.Published _ -> recordPublished();
      case Report.PublicationFailed failed -> {
        listener.recordFailedWorker(workers.get(workerIndex));
        refusalCount = failed.isEpochRefused() ? refusalCount + 1 : 0;
        if (refusalCount == MAX_REFUSAL_COUNT) listener.handleRefusedEpoch(failed.failure());
        else scheduleRetry(failed.failure());
      }
    }
  }

  private void assignShards() {
    CheckpointManifest current = Objects.requireNonNull(manifest);
    SortedMap<Integer, List<StagedPart>> partsByWorker = new TreeMap<>();
    ShardAssignment assignment = new ShardAssignment(placement, current.shape().shardCounts());
    for (StagedPart part : current.output()) {
      partsByWorker
          .computeIfAbsent(
              sharedHandle == null ? 0 : assignment.getWriter(part.shard()), _ -> new ArrayList<>())
          .add(part);
    }
    phase = Phase.WRITING;
    writeNanos = job.leader().getNanos();
    lastWriterIndex = 0;
    slowServer = null;
    busyWriters.clear();
    partsByWorker.forEach(
        (workerIndex, parts) -> {
          busyWriters.set(workerIndex);
          workers
              .get(workerIndex)
              .sendCommand(
                  new Command.WriteShards(
                      attempt, tryNumber, workerIndex == 0 ? null : sharedHandle, parts));
        });
    commitIfWritten();
  }

  private void commitIfWritten() {
    if (!busyWriters.isEmpty()) return;
    trace.recordRowsWritten(
        Objects.requireNonNull(manifest).checkpoint(), workers.get(lastWriterIndex).getName());
    phase = Phase.COMMITTING;
    commitNanos = job.leader().getNanos();
    workers.getFirst().sendCommand(new Command.CommitPublication(attempt, tryNumber));
  }

  private void recordStepDurations() {
    estimate.recordPublication(
        rowCount, commitNanos - writeNanos, job.leader().getNanos() - commitNanos);
    longestStep =
        commitNanos - writeNanos >= job.leader().getNanos() - commitNanos
            ? "The last writer was %s.".formatted(describeLastWriter())
            : "The commit, on worker %s, took longer than the writes.".formatted(getWorkerName(0));
    if (job.leader().getMillisSince(beginNanos) < SLOW_PUBLICATION_TIME.toMillis()) return;
    LOG.info(
        "Job {}: checkpoint {} took {} ms to begin and be saved, {} ms to write, last on {}, and {} ms to commit on {}",
        job.getRecord().name(),
        Objects.requireNonNull(manifest).checkpoint(),
        (writeNanos - beginNanos) / 1_000_000,
        (commitNanos - writeNanos) / 1_000_000,
        describeLastWriter(),
        job.leader().getMillisSince(commitNanos),
        workers.getFirst().getName());
  }

  private void recordPublished() {
    if (phase == Phase.COMMITTING) recordStepDurations();
    job.leader().observeStep(ProtocolStep.PUBLICATION_REPORTED);
    phase = Phase.WAITING;
    hasPublished = true;
    failureCount = 0;
    refusalCount = 0;
    outage = null;
    CheckpointRef published = job.getRecord().checkpoints().unpublished().getFirst();
    job.history().recordPublication(published.checkpoint());
    trace.recordPublication(published.checkpoint());
    job.store()
        .updateRecord(
            record -> record.withPublished(published),
            () -> {
              phase = Phase.IDLE;
              listener.handlePublished(published.checkpoint());
            });
  }

  private void scheduleRetry(Failure failure) {
    if (failure.haltCount() > 0) {
      listener.handleFailure(failure);
      return;
    }
    if (failureCount++ % 30 == 0)
      LOG.warn("Job {}: {}; retrying", job.getRecord().name(), failure.message());
    outage = failure.message();
    phase = Phase.WAITING;
    loop.scheduleEvent(
        Backoff.computeDelay(failureCount, MAX_RETRY_DELAY),
        () -> {
          phase = Phase.IDLE;
          publishNext();
        });
  }
}
