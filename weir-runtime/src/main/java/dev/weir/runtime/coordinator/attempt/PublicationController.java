package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.checkpoint.SinkPosition;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes a job's saved checkpoints to one sink, in order, through the workers of one attempt.
 *
 * <p>Invariant: rows are written only for the range that the durable record names as the sink's
 * next, and it is committed only after every writer of the same try has succeeded.
 */
final class PublicationController {
  private static final Logger LOG = LoggerFactory.getLogger(PublicationController.class);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

  private static final Duration SLOW_PUBLICATION_TIME = Duration.ofSeconds(1);

  /** A single refusal of the current epoch may be the result of a race with a stale session. */
  private static final int MAX_REFUSAL_COUNT = 5;

  /** A combined transaction is planned to take this part of the sink's timeout. */
  private static final int TIMEOUT_DIVISOR = 4;

  /** A batch that was too large is followed by one with this part of its rows. */
  private static final int RETRY_DIVISOR = 4;

  private enum Phase {
    IDLE,
    /** A retry's delay, or the record of a publication, is pending. */
    WAITING,
    LOADING,
    /** Workers keep the last row of each upsert key. */
    COMBINING,
    BEGINNING,
    /** The transaction is open, and its checkpoint may not be saved yet. */
    BEGUN,
    WRITING,
    COMMITTING
  }

  private final JobContext job;
  private final OutputShape output;
  private final OutputShape.SinkShape sink;
  private final CheckpointBacklog backlog;
  private final BatchSelector selector;
  private final AttemptId attempt;
  private final Placement placement;
  private final List<WorkerSession> workers;
  private final EventLoop loop;
  private final AttemptListener listener;
  private final RecoveryTrace trace;
  private final BitSet busyWriters = new BitSet();

  /** By worker. Each follows the report on its predecessor. */
  private final Map<Integer, Iterator<Command>> unsentCommands = new HashMap<>();

  private final PublicationEstimate estimate = new PublicationEstimate();
  private final List<Report.ShardsCombined> combinations = new ArrayList<>();
  private Phase phase = Phase.IDLE;
  private int primaryIndex;

  /** No commit of a range that starts after this checkpoint has been tried, in any attempt. */
  private long lastUncertainCheckpoint;

  private long tryNumber;

  /** The staged rows of the latest batch, which predict those of one that is being loaded. */
  private long rowCount;

  /** Limits the batches after one was too large. Each publication raises it to twice its rows. */
  private long retryRowCount = Long.MAX_VALUE;

  private Duration sinkTimeout = Duration.ZERO;
  private long beginNanos;
  private long writeNanos;
  private long commitNanos;
  private int lastWriterIndex;
  private int failureCount;
  private int refusalCount;
  private boolean hasPublished;
  private byte @Nullable [] sharedHandle;

  /** Is kept through the retries of one transaction. */
  private @Nullable PublicationBatch batch;

  private @Nullable String outage;
  private @Nullable String slowServer;
  private @Nullable String longestStep;

  PublicationController(
      JobContext job,
      OutputShape output,
      OutputShape.SinkShape sink,
      CheckpointBacklog backlog,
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
    this.output = output;
    this.sink = sink;
    this.backlog = backlog;
    this.listener = listener;
    this.trace = trace;
    selector =
        new BatchSelector(
            job, sink.name(), attempt.epoch(), backlog, loop, retrier, listener::handleFailure);
    primaryIndex = output.getFirstPrimary(sink.name(), workers.size());
    lastUncertainCheckpoint = job.getRecord().checkpoints().nextCheckpoint() - 1;
  }

  OutputShape.SinkShape getSink() {
    return sink;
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
          case LOADING, COMBINING, BEGINNING, BEGUN ->
              writeDurationNanos + estimate.estimateCommitNanos();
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
      case COMBINING -> Optional.of("Workers combine its upserts.");
      case BEGINNING ->
          Optional.of("Worker %s begins its transaction.".formatted(getWorkerName(primaryIndex)));
      case WRITING ->
          Optional.of(
              busyWriters.cardinality() == 1
                  ? "Only worker %s has rows left."
                      .formatted(getWorkerName(busyWriters.nextSetBit(0)))
                  : "Several workers have rows left.");
      case COMMITTING ->
          Optional.of("Worker %s commits it.".formatted(getWorkerName(primaryIndex)));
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
        && sink.commitIntervalMillis() == 0
        && !getPosition().isBehind()
        && log.nextCheckpoint() == acknowledged.checkpoint()) {
      startTry(new PublicationBatch(sink.name(), attempt.epoch(), acknowledged));
    }
  }

  private SinkPosition getPosition() {
    return job.getRecord().checkpoints().getPosition(sink.name());
  }

  /**
   * Begins or continues the next transaction, if one is due. {@code isFlushing} overrides the
   * commit interval.
   */
  void publishNext(boolean isFlushing) {
    SinkPosition position = getPosition();
    if (!position.isBehind()) return;
    if (phase == Phase.BEGUN) assignShards();
    if (phase != Phase.IDLE) return;
    if (batch != null) {
      startTry(batch);
    } else if (isFlushing || isDue(position)) {
      phase = Phase.LOADING;
      selector.selectBatch(
          mayBeCommitted() ? OptionalLong.empty() : OptionalLong.of(computeMaxRowCount()),
          this::startTry);
    }
  }

  /** The trigger times are durable, so a restart does not begin the interval anew. */
  private boolean isDue(SinkPosition position) {
    CheckpointLog log = job.getRecord().checkpoints();
    CheckpointRef published = position.published();
    return published == null
        || Math.abs(
                log.unpublished().getLast().triggerEpochMillis() - published.triggerEpochMillis())
            >= sink.commitIntervalMillis()
        || 2 * log.countBacklog(sink.name()) >= output.maxBacklog();
  }

  private boolean mayBeCommitted() {
    return getPosition().isBehind() && getPosition().firstUnpublished() <= lastUncertainCheckpoint;
  }

  private long computeMaxRowCount() {
    long maxRowCount = Math.min(output.maxCombinedRows(), retryRowCount);
    return sinkTimeout.toMillis() == Long.MAX_VALUE
        ? maxRowCount
        : Math.min(maxRowCount, estimate.estimateRowCount(sinkTimeout.dividedBy(TIMEOUT_DIVISOR)));
  }

  private void startTry(PublicationBatch next) {
    batch = next;
    rowCount = next.getStagedRowCount();
    tryNumber++;
    phase = Phase.COMBINING;
    combinations.clear();
    Map<Integer, List<Command>> commands = new TreeMap<>();
    next.assignCombinations(placement)
        .forEach(
            (workerIndex, parts) ->
                commands.put(
                    workerIndex,
                    List.of(
                        new Command.CombineShards(
                            attempt,
                            sink.name(),
                            tryNumber,
                            next.getCheckpoint(),
                            parts,
                            !mayBeCommitted()))));
    sendCommands(commands);
    if (busyWriters.isEmpty()) beginTransaction();
  }

  private void sendCommands(Map<Integer, List<Command>> commandsByWorker) {
    busyWriters.clear();
    unsentCommands.clear();
    commandsByWorker.forEach(
        (workerIndex, commands) -> {
          unsentCommands.put(workerIndex, commands.iterator());
          sendNextCommand(workerIndex);
        });
  }

  private void sendNextCommand(int workerIndex) {
    Iterator<Command> commands =
        unsentCommands.getOrDefault(workerIndex, Collections.emptyIterator());
    busyWriters.set(workerIndex, commands.hasNext());
    if (commands.hasNext()) workers.get(workerIndex).sendCommand(commands.next());
  }

  private PublicationBatch getBatch() {
    return Objects.requireNonNull(batch);
  }

  private void beginTransaction() {
    phase = Phase.BEGINNING;
    beginNanos = job.leader().getNanos();
    workers
        .get(primaryIndex)
        .sendCommand(
            new Command.BeginPublication(
                attempt,
                sink.name(),
                tryNumber,
                getBatch().getCommit(),
                getPosition(),
                getBatch().countShardRows(),
                mayBeCommitted(),
                getBatch().isInputFinished()));
  }

  void handleReport(int workerIndex, Report.PublicationReport report) {
    if (report.tryNumber() != tryNumber
        || phase == Phase.IDLE
        || phase == Phase.WAITING
        || phase == Phase.LOADING) return;
    switch (report) {
      case Report.ShardsCombined combined -> {
        combinations.add(combined);
        busyWriters.clear(workerIndex);
        if (busyWriters.isEmpty()) endCombination();
      }
      case Report.PublicationBegun begun -> {
        sharedHandle = begun.sharedHandle();
        sinkTimeout = Duration.ofMillis(begun.timeoutMillis());
        trace.recordTransactionBegun(getBatch().getCheckpoint());
        phase = Phase.BEGUN;
        publishNext(false);
      }
      case Report.ShardsWritten written -> {
        slowServer = written.slowServer();
        lastWriterIndex = workerIndex;
        sendNextCommand(workerIndex);
        commitIfWritten();
      }
      case Report.Published _ -> recordPublished();
      case Report.PublicationFailed failed -> {
        // Another worker shows whether the sink is down, or the primary is cut off from it.
        if (phase == Phase.BEGINNING && output.combinesCheckpoints())
          primaryIndex = (primaryIndex + 1) % workers.size();
        if (phase == Phase.WRITING) recordFailedWrite();
        refusalCount = failed.isEpochRefused() ? refusalCount + 1 : 0;
        if (refusalCount == MAX_REFUSAL_COUNT) listener.handleRefusedEpoch(failed.failure());
        else scheduleRetry(failed.failure());
      }
    }
  }

  private void endCombination() {
    if (combinations.stream().anyMatch(Report.ShardsCombined::needsShorterRange)) {
      retryRowCount = rowCount / RETRY_DIVISOR;
      batch = null;
      phase = Phase.IDLE;
      publishNext(/* isFlushing= */ true);
    } else {
      getBatch().replaceUpserts(combinations);
      beginTransaction();
    }
  }

  /** The next try gets a smaller or faster batch, if this one may have exceeded the timeout. */
  private void recordFailedWrite() {
    if (job.leader().getMillisSince(beginNanos) < sinkTimeout.toMillis() / 2) return;
    retryRowCount = rowCount / RETRY_DIVISOR;
    if (!mayBeCommitted() || getBatch().hasUncombinedParts()) batch = null;
  }

  private void assignShards() {
    PublicationBatch current = getBatch();
    phase = Phase.WRITING;
    writeNanos = job.leader().getNanos();
    lastWriterIndex = primaryIndex;
    slowServer = null;
    Map<Integer, List<Command>> commands = new TreeMap<>();
    current
        .assignWrites(placement, sharedHandle != null, primaryIndex)
        .forEach(
            (workerIndex, writerParts) ->
                commands.put(
                    workerIndex,
                    current.splitWrites(writerParts).stream()
                        .map(parts -> createWrite(workerIndex, parts))
                        .toList()));
    sendCommands(commands);
    commitIfWritten();
  }

  private Command createWrite(int workerIndex, List<StagedPart> parts) {
    PublicationBatch current = getBatch();
    return new Command.WriteShards(
        attempt,
        sink.name(),
        tryNumber,
        workerIndex == primaryIndex ? null : sharedHandle,
        current.needsEncoding() ? current.getCheckpoint() : null,
        current.listCopiedParts(parts),
        current.listUncombinedParts(parts));
  }

  private void commitIfWritten() {
    if (!busyWriters.isEmpty()) return;
    trace.recordRowsWritten(getBatch().getCheckpoint(), workers.get(lastWriterIndex).getName());
    phase = Phase.COMMITTING;
    commitNanos = job.leader().getNanos();
    lastUncertainCheckpoint = Math.max(lastUncertainCheckpoint, getBatch().getCheckpoint());
    workers
        .get(primaryIndex)
        .sendCommand(new Command.CommitPublication(attempt, sink.name(), tryNumber));
  }

  private void recordStepDurations() {
    estimate.recordPublication(
        rowCount, commitNanos - writeNanos, job.leader().getNanos() - commitNanos);
    longestStep =
        commitNanos - writeNanos >= job.leader().getNanos() - commitNanos
            ? "The last writer was %s.".formatted(describeLastWriter())
            : "The commit, on worker %s, took longer than the writes."
                .formatted(getWorkerName(primaryIndex));
    if (job.leader().getMillisSince(beginNanos) < SLOW_PUBLICATION_TIME.toMillis()) return;
    LOG.info(
        "Job {}: checkpoint {} took {} ms to begin and be saved, {} ms to write, last on {}, and {} ms to commit on {}",
        job.getRecord().name(),
        getBatch().getCheckpoint(),
        (writeNanos - beginNanos) / 1_000_000,
        (commitNanos - writeNanos) / 1_000_000,
        describeLastWriter(),
        job.leader().getMillisSince(commitNanos),
        workers.get(primaryIndex).getName());
  }

  private void recordPublished() {
    if (phase == Phase.COMMITTING) recordStepDurations();
    job.leader().observeStep(ProtocolStep.PUBLICATION_REPORTED);
    phase = Phase.WAITING;
    hasPublished = true;
    retryRowCount = Math.max(retryRowCount, 2 * rowCount);
    failureCount = 0;
    refusalCount = 0;
    outage = null;
    lastUncertainCheckpoint = 0; // No attempt begins a range before its predecessor is recorded.
    long checkpoint = getBatch().getCheckpoint();
    batch = null;
    unsentCommands.clear();
    job.history().recordPublication(checkpoint);
    trace.recordPublication(checkpoint);
    job.store()
        .updateRecord(
            record ->
                record.withPublished(
                    record
                        .checkpoints()
                        .withPublished(sink.name(), backlog.findSuccessor(checkpoint))),
            () -> {
              phase = Phase.IDLE;
              listener.handlePublished();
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
          publishNext(false);
        });
  }
}
