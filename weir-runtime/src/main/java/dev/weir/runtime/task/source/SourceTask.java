package dev.weir.runtime.task.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.exchange.Channel;
import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.Pace;
import dev.weir.runtime.operator.Operator;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.CheckpointTimings;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.task.OperatorOutputs;
import dev.weir.runtime.task.Task;
import dev.weir.runtime.task.TaskEnvironment;
import dev.weir.runtime.task.TaskSnapshot;
import dev.weir.runtime.task.table.TableAdvice;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions in turn and injects barriers. A barrier goes out at once, even while the
 * task is back-pressured. While tables load, a stream is not read and its watermark is held.
 */
public final class SourceTask<T> extends Task {
  static final int MAX_READ_RECORD_COUNT = 2048;
  private static final long MAX_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** How far partitions may differ at the start and at the end of a replay. */
  private static final Duration REPLAY_TOLERANCE = Duration.ofSeconds(1);

  private static final Duration PACE_STALL_TIMEOUT = Duration.ofSeconds(10);

  private final Source<T> source;
  private final boolean isTable;
  private final boolean hasEventTime;
  private final OperatorOutputs<T> outputs;
  private final DriftLimit driftLimit;
  private final WatermarkAdvanceTracker advanceTracker =
      new WatermarkAdvanceTracker(this::listEndOffsets, this::getNanos);
  private final Supplier<Pace> paceSupplier;
  private final List<PartitionCursor<T>> cursors = new ArrayList<>();
  private final CatchUpTracker catchUp;
  private final @Nullable SourceSequencer sequencer;
  private volatile @Nullable SourceReader<T> reader;
  private volatile @Nullable String outage;
  private volatile boolean isOutageDue;
  private volatile boolean isCaughtUp;
  private volatile boolean isFinished;
  private volatile boolean isTableLoaded;
  private boolean isTableStartDue;
  private boolean wasWaitingForTables;
  private volatile boolean hasReachedReplayTarget;
  private volatile long idleClock = EventTime.NO_CLOCK;

  /** The partition that does not end before the first barrier. */
  private @Nullable PartitionCursor<T> heldCursor;

  private double backlogFraction;
  private int nextCursorIndex;
  private int readRecordCount = 16;
  private double shuffledBytesPerRecord;
  private @Nullable Pace lastPace;
  private long paceChangeNanos;
  private Pace sentPace = Pace.NO_BACKLOG;

  public SourceTask(
      TaskEnvironment environment,
      int stage,
      int task,
      SourceNode<T> node,
      SourceAssignment assignment) {
    super(environment, stage, task);
    source = node.source();
    isTable = node.isTable();
    hasEventTime = node.hasEventTime();
    isTableStartDue = isTable && task == 0;
    driftLimit =
        new DriftLimit(
            node.eventTime().maxDrift().toMillis(),
            assignment.restoredWatermark(),
            REPLAY_TOLERANCE.toMillis());
    paceSupplier = environment.exchange().createPaceSupplier(stage);
    sequencer = SourceSequencer.createSequencer(environment, position, stage, task);
    int nodeIndex = environment.plan().getNodeIndex(stage);
    Operator<Object> consumer = chain.connectConsumers(new Port(nodeIndex, null));
    outputs = new OperatorOutputs<>(chain, nodeIndex);
    int sourceIndex = environment.plan().listSources().indexOf(node);
    for (PartitionState state : assignment.partitions()) {
      int partition = state.position().partition();
      cursors.add(
          new PartitionCursor<>(
              // A table that a bounded job has read to its end may have grown since.
              isTable && !source.isBounded() ? state.clearFinished() : state,
              PartitionState.formatName(sourceIndex, node.name(), partition),
              node.eventTime(),
              assignment.decisions(),
              environment.platform().scheduler()::getEpochMillis,
              this::getNanos,
              position,
              isTable || node.hasChanges()
                  ? new TableFeed(node, state, environment.tables(), consumer)
                  : consumer,
              outputs));
    }
    // The end of the input needs a check for new partitions. If each check finds one, the first
    // checkpoint of each attempt is the only one that is saved.
    heldCursor =
        isTable || hasEventTime || source.isBounded()
            ? null
            : cursors.reversed().stream()
                .filter(PartitionCursor::isReadable)
                .findFirst()
                .orElse(null);
    if (heldCursor != null) heldCursor.setEndHeld(true);
    isFinished = cursors.stream().allMatch(PartitionCursor::isFinished);
    isCaughtUp = isFinished;
    isTableLoaded = !isTable || isFinished;
    hasReachedReplayTarget = isFinished;
    catchUp = new CatchUpTracker(cursors.size(), REPLAY_TOLERANCE.toNanos(), getNanos());
    for (int index = 0; index < cursors.size(); index++) {
      if (cursors.get(index).isFinished()) catchUp.recordEnd(index);
    }
  }

  /**
   * Opens the reader, before {@link #start}: in the background if there is a {@code retrier}.
   * Blocks.
   */
  public SourceTask<T> openReader(@Nullable Retrier retrier) throws IOException {
    checkFinishedPartitions();
    List<PartitionPosition> positions =
        cursors.stream()
            .filter(PartitionCursor::isReadable)
            .map(cursor -> cursor.captureState(null).position())
            .toList();
    try {
      if (!positions.isEmpty())
        reader =
            retrier == null
                ? source.openReader(positions, this::wakeUp)
                : DeferredReader.openReader(
                    source, positions, this::wakeUp, retrier, environment.platform().scheduler());
    } catch (JobHaltedException halt) {
      throw adaptHalt(halt);
    }
    return this;
  }

  /**
   * Sets the part of each partition's backlog that the first checkpoint should cover, before {@link
   * #start}.
   */
  public void setReplayTarget(double fraction) {
    backlogFraction = fraction;
  }

  /** Sets the clock to which idle partitions may be raised, before a checkpoint's trigger. */
  public void setIdleClock(Map<String, Long> clocksBySource) {
    long otherClock =
        environment.plan().listSources().stream()
            .filter(SourceNode::hasEventTime)
            .flatMap(node -> Stream.ofNullable(clocksBySource.get(node.name())))
            .min(Long::compare)
            .orElse(EventTime.NO_CLOCK);
    idleClock = clocksBySource.getOrDefault(getSourceName(), otherClock);
  }

  public boolean hasReachedReplayTarget() {
    return hasReachedReplayTarget;
  }

  /** Returns whether each partition has recently had nothing to read. */
  public boolean isCaughtUp() {
    return isCaughtUp;
  }

  public boolean isFinished() {
    return isFinished;
  }

  /** Returns false if this task has a partition of a table that it has not read to its end yet. */
  public boolean isTableLoaded() {
    return isTableLoaded;
  }

  /** Returns the reader's last answer. The task asks again, because only it may call the reader. */
  public Optional<String> findOutage() {
    isOutageDue = true;
    return Optional.ofNullable(outage);
  }

  public String getSourceName() {
    return environment.plan().getStageName(stage);
  }

  public List<EndOffset> listEndOffsets() {
    try {
      return List.copyOf(
          Optional.ofNullable(reader).map(SourceReader::listEndOffsets).orElse(List.of()));
    } catch (Throwable thrown) { // The worker's event loop calls this, and must continue.
      String action = "list the end offsets of " + getSourceName();
      environment.listener().handleFailure(Failure.classifyFailure(action, thrown));
      return List.of();
    }
  }

  @Override
  protected boolean readsInput() {
    return true;
  }

  @Override
  protected boolean runStep() throws IOException {
    if (sequencer == null) return readInput();
    sequencer.updateWindow(getNanos());
    boolean hasProgress = readInput();
    if (sequencer.isAnnouncementDue(hasProgress, getNanos()))
      sendProgress(ExchangeMessage.Progress.NO_BARRIER);
    return hasProgress;
  }

  @Override
  protected @Nullable Channel findBlockedChannel() {
    return sequencer != null && sequencer.isBlocked() && !isFinished
        ? sequencer.getSlowestChannel()
        : super.findBlockedChannel();
  }

  private boolean readInput() throws IOException {
    if (isTableStartDue) {
      isTableStartDue = false;
      outputs.emitRecord(SourceNode.TABLE_START, SourceNode.TABLE_START);
    }
    if (environment.gate().isTriggered(checkpoint)) {
      if (chain.hasCalls()) return false;
      injectBarrier();
    }
    // The windows have adapted to table rows, which call no function.
    boolean isWaiting = isWaitingForTables();
    if (wasWaitingForTables && !isWaiting) environment.exchange().discardWindowGrowth();
    wasWaitingForTables = isWaiting;
    SourceReader<T> openReader = reader;
    if (openReader == null) return false;
    if (isOutageDue) {
      isOutageDue = false;
      outage = openReader.findOutage().orElse(null);
    }
    advanceTracker.sampleEndOffsets();
    if (isWaiting) return false;
    if (environment.gate().isAfterLastCheckpoint(checkpoint)) return false;
    boolean hasProgress =
        !isBackPressured(false)
            && (sequencer == null || !sequencer.isBlocked())
            && readNextPartition(openReader);
    if (catchUp.isCaughtUp(getNanos()) != isCaughtUp) updateIntake();
    return hasProgress;
  }

  private boolean isWaitingForTables() {
    return !isTable && environment.tables().isLoading(checkpoint);
  }

  private boolean readNextPartition(SourceReader<T> openReader) throws IOException {
    limitReadsToWindow();
    Pace pace = paceSupplier.get().computeMinimum(computePace());
    DriftLimit limit = selectDriftLimit(pace);
    boolean hasProgress = false;
    for (int visitCount = 0; visitCount < cursors.size() && !hasProgress; visitCount++) {
      int index = nextCursorIndex;
      PartitionCursor<T> cursor = cursors.get(index);
      nextCursorIndex = (nextCursorIndex + 1) % cursors.size();
      if (cursor.isReadable()
          && computeReadCount(cursor) > 0
          && !cursor.isTooFarAhead(pace, needsRecords(cursor) ? limit.withoutReplayLimit() : limit))
        hasProgress = readPartition(openReader, index);
    }
    publishPace();
    if (!hasReachedReplayTarget) checkReplayTarget();
    return hasProgress;
  }

  /** The replay limit shares out capacity, which a partition without a leader does not use. */
  private DriftLimit selectDriftLimit(Pace pace) {
    if (!pace.equals(lastPace)) {
      lastPace = pace;
      paceChangeNanos = getNanos();
    }
    return getNanos() - paceChangeNanos > PACE_STALL_TIMEOUT.toNanos()
        ? driftLimit.withoutReplayLimit()
        : driftLimit;
  }

  /** Each advance of the pace takes a round trip through all workers, and the target is small. */
  private boolean needsRecords(PartitionCursor<T> cursor) {
    return hasReplayTarget() && cursor.isBelowReplayTarget();
  }

  private void checkReplayTarget() {
    List<EndOffset> ends =
        listEndOffsets().stream().filter(end -> end.offset() != EndOffset.UNKNOWN_OFFSET).toList();
    cursors.forEach(cursor -> cursor.initializeReplayTarget(backlogFraction, ends));
    hasReachedReplayTarget =
        !isBeforeFirstBarrier()
            || cursors.stream().allMatch(PartitionCursor::hasReachedReplayTarget);
    if (hasReachedReplayTarget) environment.listener().handleIntakeChange();
  }

  private boolean isBeforeFirstBarrier() {
    return checkpoint == environment.layout().firstCheckpoint();
  }

  /** The targets apply to the first two checkpoints of a recovery. */
  private boolean hasReplayTarget() {
    return !isTable
        && environment.layout().attempt().epoch() > 1
        && checkpoint <= environment.layout().firstCheckpoint() + 1;
  }

  /**
   * A partition waits at its replay target for the barrier, because more records would only delay
   * the publication.
   */
  private int computeReadCount(PartitionCursor<T> cursor) {
    return backlogFraction < 1 && hasReplayTarget()
        ? cursor.limitToReplayTarget(readRecordCount)
        : readRecordCount;
  }

  /** Returns whether anything changed, so that another step is worthwhile. */
  private boolean readPartition(SourceReader<T> openReader, int index) throws IOException {
    PartitionCursor<T> cursor = cursors.get(index);
    Pace previousPace = cursor.getPace();
    long previousWatermark = cursor.getWatermark();
    long startNanos = getNanos();
    long startByteCount = chain.countShuffledBytes();
    int count;
    try {
      int maxCount = Math.min(computeReadCount(cursor), chain.countFreeCalls());
      count =
          cursor.readRecords(
              openReader, sequencer == null ? maxCount : sequencer.beginRead(maxCount));
    } catch (JobHaltedException halt) {
      throw adaptHalt(halt);
    }
    if (sequencer != null) sequencer.endRead();
    recordCount += count;
    if (cursor.getWatermark() > previousWatermark) advanceTracker.recordAdvance();
    if (count > 0)
      resizeReads(count, getNanos() - startNanos, chain.countShuffledBytes() - startByteCount);
    if (cursor.getHaltMessage() != null) environment.gate().requestCheckpoint(checkpoint);
    if (!cursor.hasBacklog()) catchUp.recordCaughtUp(index, getNanos());
    if (!cursor.isReadable()) {
      catchUp.recordEnd(index);
      updateIntake();
    }
    if (!isTableLoaded && cursors.stream().allMatch(PartitionCursor::hasReachedEnd)) {
      isTableLoaded = true;
      environment.listener().handleIntakeChange();
    }
    return count > 0 || cursor.isAvailable() || cursor.getPace().exceedsPace(previousPace);
  }

  /** Credit and triggers are checked only between reads, so one read must be small and short. */
  private void resizeReads(int count, long durationNanos, long byteCount) {
    long fittingCount = count * MAX_READ_NANOS / Math.max(1, durationNanos);
    shuffledBytesPerRecord = (double) byteCount / count;
    readRecordCount =
        Math.clamp(fittingCount, 1, Math.min(2 * readRecordCount, MAX_READ_RECORD_COUNT));
  }

  /** Precedes a read, because a window may have shrunk while the task waited for credit. */
  private void limitReadsToWindow() {
    if (shuffledBytesPerRecord <= 0) return;
    readRecordCount =
        Math.clamp((long) (chain.getStepBytes() / shuffledBytesPerRecord), 1, readRecordCount);
  }

  /**
   * Partitions elsewhere may be waiting for this task, so a large advance does not wait for the
   * periodic flush.
   */
  private void publishPace() {
    Pace pace = computePace();
    if (pace.isUnknown() != sentPace.isUnknown()) {
      sendProgress(ExchangeMessage.Progress.NO_BARRIER);
    } else if (sentPace.equals(Pace.NO_BACKLOG)) {
      sentPace = pace;
    } else if (!pace.equals(Pace.NO_BACKLOG) && isPaceReportDue(pace)) {
      sendProgress(ExchangeMessage.Progress.NO_BARRIER);
    }
  }

  /** The clock advances alone while a raised allowed delay holds the watermark. */
  private boolean isPaceReportDue(Pace pace) {
    long sentWatermark = sentPace.watermark();
    return pace.watermark() - sentWatermark
            > driftLimit.computeReportStep(sentWatermark, !isCaughtUp)
        || pace.clock() - sentPace.clock() > driftLimit.computeReportStep(sentWatermark, false);
  }

  private void updateIntake() {
    boolean wasCaughtUp = isCaughtUp;
    isFinished = cursors.stream().allMatch(PartitionCursor::isFinished);
    isCaughtUp = catchUp.isCaughtUp(getNanos());
    if (isFinished || isCaughtUp != wasCaughtUp) {
      sendProgress(ExchangeMessage.Progress.NO_BARRIER);
      environment.listener().handleIntakeChange();
    }
  }

  private void checkFinishedPartitions() throws IOException {
    try {
      source.checkFinishedPartitions(
          cursors.stream()
              .filter(PartitionCursor::isFinished)
              .map(cursor -> cursor.captureState(reader).position())
              .toList());
    } catch (JobHaltedException halt) {
      throw adaptHalt(halt);
    }
  }

  private JobHaltedException adaptHalt(JobHaltedException halt) {
    return isTable ? TableAdvice.replaceAdvice(getSourceName(), halt) : halt;
  }

  private void injectBarrier() throws IOException {
    checkFinishedPartitions();
    environment.platform().observer().observeStep(ProtocolStep.BARRIER_INJECTED);
    long startDelayMillis = environment.gate().getMillisSinceTrigger(getNanos());
    cursors.forEach(cursor -> cursor.updateIdleness(idleClock));
    List<PartitionState> partitions =
        cursors.stream().map(cursor -> cursor.captureState(reader)).toList();
    Optional.ofNullable(reader).ifPresent(SourceReader::recordBarrier);
    String haltMessage =
        cursors.stream()
            .flatMap(cursor -> Stream.ofNullable(cursor.getHaltMessage()))
            .findFirst()
            .orElse(null);
    if (isBeforeFirstBarrier()) cursors.forEach(PartitionCursor::extendReplayTarget);
    sendProgress(checkpoint);
    completeCheckpoint(
        checkpoint++,
        new TaskSnapshot.SourceState(
            partitions,
            needsInputCheck() ? advanceTracker.findAdvanceNanos(partitions) : null,
            haltMessage),
        new CheckpointTimings(startDelayMillis, 0, 0, 0, ""));
    releaseHeldEnd();
  }

  /** Without event time, the task's watermark advances only when all of its partitions end. */
  private boolean needsInputCheck() {
    return !isTable && !source.isBounded() && (hasEventTime || computeWatermark() > Long.MIN_VALUE);
  }

  private void releaseHeldEnd() {
    PartitionCursor<T> cursor = heldCursor;
    if (cursor == null) return;
    heldCursor = null;
    cursor.setEndHeld(false);
    if (!cursor.isFinished()) return;
    advanceTracker.recordAdvance();
    updateIntake();
  }

  @Override
  protected void flushProgress() {
    if (sequencer != null) sequencer.flushRecords(getNanos());
    sendProgress(ExchangeMessage.Progress.NO_BARRIER);
  }

  private void sendProgress(long barrier) {
    long watermark = isWaitingForTables() ? Long.MIN_VALUE : computeWatermark();
    sentPace = computePace();
    if (sequencer != null) sequencer.announceFrontier(getNanos());
    chain.sendProgress(barrier, isTable ? Long.MAX_VALUE : watermark, sentPace);
  }

  private long computeWatermark() {
    long watermark = Long.MAX_VALUE;
    for (PartitionCursor<T> cursor : cursors)
      watermark = Math.min(watermark, cursor.getWatermark());
    return watermark;
  }

  private Pace computePace() {
    if (isTable) return Pace.NO_BACKLOG;
    Pace pace = Pace.NO_BACKLOG;
    for (PartitionCursor<T> cursor : cursors) pace = pace.computeMinimum(cursor.getPace());
    return pace;
  }

  @Override
  protected void releaseResources() {
    Optional.ofNullable(reader).ifPresent(SourceReader::close);
  }
}
