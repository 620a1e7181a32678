package dev.weir.runtime.publish;

import dev.weir.api.graph.NamedSink;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.SinkPosition;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.StaleWriteCounter;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's side of publication to one sink on one worker. Commands run in order, on the
 * blocking executor.
 *
 * <p>Invariant: a transaction begins only if the sink's last commit is the job's previous
 * checkpoint, or a partial commit of the same one. After any failure the session is replaced, and
 * the new session's last commit settles the outcome.
 */
final class SinkPublisher implements SessionContext {
  private static final Logger LOG = LoggerFactory.getLogger(SinkPublisher.class);

  /** Tries are numbered from 1, so the leader ignores a failure with this number. */
  private static final long NO_TRY_NUMBER = 0;

  private final Platform platform;
  private final Command.Deploy deployment;
  private final NamedSink output;
  private final Sink sink;
  private final RowConverter converter;
  private final StagedOutput stagedOutput;
  private final StaleWriteCounter staleWrites;
  private final Consumer<Report> reporter;
  private final OffsetReporter offsetReporter;
  private final EventLoop loop;
  private final SessionSlot slot;
  private volatile boolean isClosed;
  private volatile boolean isSlotDetached;

  /** Null unless shards are being written. */
  private final AtomicReference<@Nullable DeliveryTimer> deliveryTimer = new AtomicReference<>();

  private final AtomicLong readChunkCount = new AtomicLong();
  private boolean isEpochRefused;

  /** Null while the session is in {@link #slot}. */
  private @Nullable SinkSession session;

  private MovableContext sessionContext = new MovableContext(this);
  private Optional<CommitRecord> lastCommit = Optional.empty();
  private @Nullable OpenTransaction open;

  /** The writer that has last written to a shared transaction, while it is not in use. */
  private @Nullable ShardWriter idleWriter;

  /** The last checkpoint of which a commit may have been tried, on any worker. */
  private long lastUncertainCheckpoint;

  private record OpenTransaction(
      long tryNumber, CommitRecord commit, boolean isInputFinished, SinkTransaction transaction) {}

  /** A blocking step of one try. */
  @FunctionalInterface
  private interface Step {
    void run() throws IOException;
  }

  /**
   * Creates a publisher that calls {@code reporter} from any thread. It tells {@code sources} the
   * published offsets.
   */
  SinkPublisher(
      Platform platform,
      Command.Deploy deployment,
      NamedSink output,
      List<SourceNode<?>> sources,
      StagedOutput stagedOutput,
      RowConverter converter,
      StaleWriteCounter staleWrites,
      Consumer<Report> reporter) {
    this.platform = platform;
    this.deployment = deployment;
    this.output = output;
    sink = output.withBindings(deployment.shape().getOutput().bindings()).sink();
    this.converter = converter;
    this.stagedOutput = stagedOutput;
    this.staleWrites = staleWrites;
    this.reporter = reporter;
    offsetReporter =
        new OffsetReporter(
            sources,
            deployment.firstCheckpoint(),
            platform.scheduler(),
            this::checkEpoch,
            this::isPublishedElsewhere,
            deployment.shape().getOutput().listSinkNames().getFirst().equals(output.name()));
    lastUncertainCheckpoint = deployment.firstCheckpoint() - 1;
    slot = new SessionSlot(deployment, platform.scheduler().getBlockingExecutor());
    loop = new EventLoop(platform.scheduler(), platform.scheduler().getBlockingExecutor());
  }

  /**
   * Takes work off the first publication, which retries a failure. The primary opens its session,
   * which fences the previous attempt, unless it can continue that of {@code previous}.
   */
  void preparePublication(@Nullable SessionSlot previous) {
    int workerCount = deployment.placement().workers().size();
    if (deployment.workerIndex()
        == deployment.shape().getOutput().getFirstPrimary(output.name(), workerCount)) {
      runStep(
          NO_TRY_NUMBER,
          () -> {
            if (previous != null && previous.isPredecessorOf(deployment)) resumeSession(previous);
            getOrOpenSession();
            reporter.accept(new Report.SinkOpened(deployment.attempt()));
          });
    } else {
      loop.runBlocking(
          () -> {
            if (sink.hasSharedTransactions()) sink.warmUpWriter();
            return true;
          },
          _ -> {},
          failure -> LOG.debug("Cannot warm up a writer of job {}", deployment.jobName(), failure));
    }
  }

  void handleCommand(Command.PublicationCommand command) {
    switch (command) {
      case Command.CombineShards combine -> combineShards(combine);
      case Command.BeginPublication begin -> beginPublication(begin);
      case Command.WriteShards write -> writeShards(write);
      case Command.CommitPublication commit -> commitPublication(commit);
    }
  }

  private void combineShards(Command.CombineShards command) {
    runStep(
        command.tryNumber(),
        () -> {
          Optional<RowConverter.Combination> result =
              converter.combineParts(command.parts(), command.checkpoint(), command.mayShorten());
          RowConverter.Combination combination = result.orElse(RowConverter.Combination.EMPTY);
          reporter.accept(
              new Report.ShardsCombined(
                  deployment.attempt(),
                  output.name(),
                  command.tryNumber(),
                  combination.parts(),
                  combination.unstoredRowCounts().entrySet().stream()
                      .map(entry -> new Command.ShardRows(entry.getKey(), entry.getValue()))
                      .toList(),
                  result.isEmpty()));
        });
  }

  private void beginPublication(Command.BeginPublication command) {
    runStep(
        command.tryNumber(),
        () -> {
          if (open != null) closeSession();
          SinkSession current = getOrOpenSession(command.position());
          long checkpoint = command.commit().checkpoint();
          if (command.mayBeCommitted())
            lastUncertainCheckpoint = Math.max(lastUncertainCheckpoint, checkpoint);
          if (OutputCheck.checkLastCommit(sink, lastCommit, getJobId(), command.position())
                  == checkpoint
              && !current.isLastCommitPartial()) {
            offsetReporter.recordPublication(command.commit(), command.isInputFinished());
            reporter.accept(
                new Report.Published(deployment.attempt(), output.name(), command.tryNumber()));
            return;
          }
          Map<Shard, Long> rowCounts = new LinkedHashMap<>();
          command.shards().forEach(rows -> rowCounts.put(rows.shard(), rows.rowCount()));
          SinkTransaction transaction = current.beginTransaction(command.commit(), rowCounts);
          open =
              new OpenTransaction(
                  command.tryNumber(), command.commit(), command.isInputFinished(), transaction);
          platform.observer().observeStep(ProtocolStep.TRANSACTION_BEGUN);
          reporter.accept(
              new Report.PublicationBegun(
                  deployment.attempt(),
                  output.name(),
                  command.tryNumber(),
                  transaction.getSharedHandle().orElse(null),
                  transaction.findTimeout().map(Duration::toMillis).orElse(Long.MAX_VALUE)));
        });
  }

  private void writeShards(Command.WriteShards command) {
    runStep(
        command.tryNumber(),
        () -> {
          byte[] sharedHandle = command.sharedHandle();
          ShardWriter writer =
              sharedHandle == null
                  ? getTransaction(command.tryNumber()).transaction()
                  : acquireWriter(sharedHandle);
          DeliveryTimer timer = new DeliveryTimer(writer, platform.scheduler().getNanos());
          deliveryTimer.set(timer);
          new ShardCopier(
                  writer,
                  stagedOutput,
                  command,
                  converter,
                  (shard, chunks) -> countChunks(encodeChunks(command, shard, chunks)),
                  platform.scheduler())
              .copyShards(
                  failure -> {
                    deliveryTimer.compareAndSet(timer, null);
                    String slowServer = findSlowServer(writer);
                    if (sharedHandle != null)
                      loop.execute(() -> releaseWriter(writer, failure == null));
                    if (failure == null) {
                      reporter.accept(
                          new Report.ShardsWritten(
                              deployment.attempt(),
                              output.name(),
                              command.tryNumber(),
                              slowServer));
                    } else {
                      reportFailure(command.tryNumber(), failure);
                    }
                  });
        });
  }

  private ChunkIterator countChunks(ChunkIterator chunks) {
    return () -> {
      readChunkCount.incrementAndGet();
      return chunks.readChunk();
    };
  }

  long getReadChunkCount() {
    return readChunkCount.get();
  }

  private ChunkIterator encodeChunks(
      Command.WriteShards command, Shard shard, ChunkIterator chunks) {
    Long checkpoint = command.encodedCheckpoint();
    if (checkpoint == null) return chunks;
    OutputSchema<?> stream =
        output.streams().stream()
            .filter(other -> other.name().equals(shard.stream()))
            .findFirst()
            .orElseThrow();
    return converter.encodeChunks(sink, stream, checkpoint, chunks);
  }

  private @Nullable String findSlowServer(ShardWriter writer) {
    try {
      return writer.findSlowServer().orElse(null);
    } catch (Throwable failure) { // The leader waits for the report of the write.
      LOG.debug(
          "Cannot find the slow server of job {}",
          deployment.jobName(),
          Failure.ensurePrintable(failure));
      return null;
    }
  }

  private void commitPublication(Command.CommitPublication command) {
    runStep(
        command.tryNumber(),
        () -> {
          OpenTransaction current = getTransaction(command.tryNumber());
          platform.observer().observeStep(ProtocolStep.ROWS_WRITTEN);
          current.transaction().commitTransaction();
          platform.observer().observeStep(ProtocolStep.TRANSACTION_COMMITTED);
          lastCommit = Optional.of(current.commit());
          open = null;
          offsetReporter.recordPublication(current.commit(), current.isInputFinished());
          reporter.accept(
              new Report.Published(deployment.attempt(), output.name(), command.tryNumber()));
          current.transaction().close();
          slot.putSession(
              new SessionSlot.IdleSession(
                  Objects.requireNonNull(session), sessionContext, current.commit()));
          session = null;
        });
  }

  /** Returns {@link DeliveryTimer#measureWindowNanos} of the current write, or 0 without one. */
  long measureDeliveryNanos() {
    DeliveryTimer timer = deliveryTimer.get();
    try {
      return timer == null ? 0 : timer.measureWindowNanos(platform.scheduler().getNanos());
    } catch (Throwable failure) { // A sink's failure must not end the worker's heartbeats.
      LOG.debug(
          "Cannot count the delivered bytes of job {}",
          deployment.jobName(),
          Failure.ensurePrintable(failure));
      return 0;
    }
  }

  /** Returns a failure that affects neither the job nor its output. */
  Optional<String> findWarning() {
    return offsetReporter.findFailure();
  }

  /** Passes the ownership of the slot to the caller. This publisher goes on using it. */
  SessionSlot detachSlot() {
    isSlotDetached = true;
    return slot;
  }

  void close() {
    isClosed = true;
    if (!isSlotDetached) slot.close();
    loop.execute(offsetReporter::close);
    loop.execute(this::closeSession);
    loop.execute(this::closeIdleWriter);
  }

  @Override
  public String getJobId() {
    return output.getOwnerId(deployment.attempt().jobId());
  }

  @Override
  public long getEpoch() {
    return deployment.attempt().epoch();
  }

  @Override
  public List<OutputSchema<?>> getStreams() {
    return output.streams();
  }

  @Override
  public boolean mayBeCommitted(long checkpoint) {
    return checkpoint <= lastUncertainCheckpoint;
  }

  @Override
  public void checkEpoch() throws IOException {
    var _ = readCurrentRecord();
  }

  private boolean isPublishedElsewhere(long checkpoint) throws IOException {
    return deployment.shape().getOutput().sinks().size() == 1
        || List.of(output.name())
            .containsAll(readCurrentRecord().checkpoints().listSinksBefore(checkpoint));
  }

  private JobRecord readCurrentRecord() throws IOException {
    String key = JobRecord.getKey(deployment.jobName());
    MetadataStore.Entry entry =
        platform
            .metadata()
            .readEntry(key)
            .orElseThrow(() -> new IOException("The metadata store has no record " + key));
    JobRecord record = JobRecord.FORMAT.decodeDocument(key, entry.value());
    // The next job with the name of a deleted one counts its epochs from 1 again.
    if (record.isDeleted() || !record.id().equals(deployment.attempt().jobId()))
      throw new FencedException(
          "The job with id %s was deleted".formatted(deployment.attempt().jobId()));
    long currentEpoch = record.epoch();
    if (currentEpoch != getEpoch())
      throw new FencedException(
          "Epoch %d was replaced by epoch %d".formatted(getEpoch(), currentEpoch));
    return record;
  }

  /**
   * A sink that refuses the job's current epoch has been opened by a copy of the job's state, or by
   * an epoch that the metadata store has lost.
   */
  private SinkSession getOrOpenSession(SinkPosition position) throws IOException {
    try {
      return getOrOpenSession();
    } catch (FencedException refusal) {
      checkEpoch();
      OutputCheck.checkNotAhead(sink, getJobId(), position);
      isEpochRefused = true;
      throw refusal;
    }
  }

  private void resumeSession(SessionSlot source) {
    SessionSlot.IdleSession idle = session == null ? source.takeSession() : null;
    if (idle == null) return;
    session = idle.session();
    sessionContext = idle.context();
    sessionContext.setOwner(this);
    lastCommit = Optional.of(idle.lastCommit());
  }

  private SinkSession getOrOpenSession() throws IOException {
    resumeSession(slot);
    if (session != null) return session;
    platform.observer().observeStep(ProtocolStep.SESSION_OPENING);
    // The first check stops most stale workers from fencing the current session. The second covers
    // a pause between the check and the opening.
    checkEpoch();
    sessionContext = new MovableContext(this);
    SinkSession opened = sink.openSession(sessionContext);
    session = opened;
    checkEpoch();
    lastCommit = opened.getLastCommit();
    return opened;
  }

  private OpenTransaction getTransaction(long tryNumber) throws IOException {
    if (open == null || open.tryNumber() != tryNumber)
      throw new IOException("The transaction of try " + tryNumber + " is closed");
    return open;
  }

  private void runStep(long tryNumber, Step step) {
    loop.execute(
        () -> {
          if (isClosed) return;
          try {
            step.run();
          } catch (
              Throwable failure) { // Even an Error must reach the leader, which would wait forever.
            closeSession();
            reportFailure(tryNumber, failure);
          }
        });
  }

  private void reportFailure(long tryNumber, Throwable thrown) {
    if (thrown instanceof FencedException) {
      staleWrites.countRefusal(StaleWriteCounter.Boundary.SINK);
      LOG.info(
          "The sink refused a write of job {} in epoch {}: {}",
          deployment.jobName(),
          getEpoch(),
          thrown.getMessage());
    }
    reporter.accept(
        new Report.PublicationFailed(
            deployment.attempt(),
            output.name(),
            tryNumber,
            Failure.classifyFailure("publish to " + sink.describeLocation(), thrown),
            isEpochRefused));
    isEpochRefused = false;
  }

  private ShardWriter acquireWriter(byte[] sharedHandle) throws IOException {
    ShardWriter writer = idleWriter;
    if (writer != null && writer.joinTransaction(sharedHandle)) {
      idleWriter = null;
      return writer;
    }
    closeIdleWriter();
    return sink.openWriter(sharedHandle);
  }

  private void releaseWriter(ShardWriter writer, boolean isReusable) {
    closeIdleWriter();
    idleWriter = writer;
    if (isClosed || !isReusable) closeIdleWriter();
  }

  private void closeIdleWriter() {
    try (ShardWriter _ = idleWriter) {
      idleWriter = null;
    } catch (Throwable failure) {
      LOG.warn(
          "Cannot close a sink writer of job {}",
          deployment.jobName(),
          Failure.ensurePrintable(failure));
    }
  }

  private void closeSession() {
    if (!isClosed) resumeSession(slot);
    OpenTransaction abandoned = open;
    open = null;
    try (SinkSession _ = session) {
      session = null;
      if (abandoned != null) abandoned.transaction().close();
    } catch (Throwable failure) {
      LOG.warn(
          "Cannot close the sink session of job {}",
          deployment.jobName(),
          Failure.ensurePrintable(failure));
    }
  }
}
