package dev.weir.runtime.task.source;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.InvalidRecord;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.exchange.Pace;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.Operator;
import dev.weir.runtime.task.OperatorOutputs;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies one partition's records to its clock and passes them on, each with the partition's
 * watermark.
 *
 * <p>Invariant: the clock and watermark are functions of the consumed prefix and of the saved
 * advances, and the prefix ends before a record that halts the job.
 */
final class PartitionCursor<T> implements RecordConsumer<T> {
  private static final long UNKNOWN_TARGET = Long.MAX_VALUE;
  private static final String AHEAD_EVENT = "ahead_record";
  private static final String INVALID_EVENT = "invalid_record";

  private final int partition;
  private final String partitionName;
  private final ToLongFunction<? super T> clockFunction;
  private final PartitionClock clock;
  private final ClockGuard<T> guard;
  private final RecordPosition position;
  private final Operator<Object> consumer;
  private final OperatorOutputs<T> outputs;
  private final PartitionPosition restoredPosition;
  private final LongSupplier monotonicClock;
  private final @Nullable IdleTracker idleTracker;
  private PartitionState.@Nullable Idleness idleness;
  private long firstWatermark;
  private long recordCount;
  private long targetRecordCount = UNKNOWN_TARGET;
  private ReadStatus status;
  private boolean hasCaughtUp;
  private boolean isEndHeld;
  private Pace pace;
  private @Nullable String haltMessage;

  PartitionCursor(
      PartitionState restored,
      String partitionName,
      EventTime<T> eventTime,
      ClockJumpDecisions decisions,
      LongSupplier wallClock,
      LongSupplier monotonicClock,
      RecordPosition position,
      Operator<Object> consumer,
      OperatorOutputs<T> outputs) {
    restoredPosition = restored.position();
    partition = restoredPosition.partition();
    this.partitionName = partitionName;
    clockFunction = eventTime.clock();
    clock = new PartitionClock(restored, eventTime);
    guard = new ClockGuard<>(eventTime, clock, decisions, partitionName, wallClock);
    this.monotonicClock = monotonicClock;
    Duration idleTimeout = eventTime.idleTimeout();
    idleTracker =
        idleTimeout == null
            ? null
            : new IdleTracker(idleTimeout, restored.idleness() != null, monotonicClock.getAsLong());
    this.position = position;
    this.consumer = consumer;
    this.outputs = outputs;
    firstWatermark = clock.getWatermark();
    status = restoredPosition.isFinished() ? ReadStatus.FINISHED : ReadStatus.FETCHING;
    hasCaughtUp = isFinished();
    pace = computePace();
  }

  /** Reads once, and returns the number of records consumed. */
  int readRecords(SourceReader<T> reader, int maxRecordCount) throws IOException {
    long previousCount = recordCount;
    position.hasExpiryLimit = true;
    status = reader.readRecords(partition, maxRecordCount, this);
    if (consumer instanceof TableFeed feed) {
      PartitionPosition current = reader.getPosition(partition);
      movePosition(current.offset());
      feed.updateGeneration(current);
    }
    position.partition = RecordPosition.NONE;
    if (firstWatermark == Long.MIN_VALUE) firstWatermark = clock.getWatermark();
    hasCaughtUp |= !hasBacklog();
    pace = computePace();
    int readCount = (int) (recordCount - previousCount);
    if (idleTracker != null) {
      long nowNanos = monotonicClock.getAsLong(); // A pause after this only ages the confirmation.
      if (readCount == 0 && status == ReadStatus.CAUGHT_UP)
        idleTracker.recordEnd(reader.findEndAge(partition), nowNanos);
      else idleTracker.recordBacklog(readCount, nowNanos);
    }
    return readCount;
  }

  /** Decides, at a barrier, whether the partition is idle, and then raises its clock. */
  void updateIdleness(long savedClock) {
    idleness = null;
    if (idleTracker == null || !isReadable()) return;
    long nowNanos = monotonicClock.getAsLong();
    if (clock.raiseClock(idleTracker.passBarrier(savedClock, nowNanos)))
      idleness = PartitionState.Idleness.ADVANCED;
    else if (idleTracker.isIdle(nowNanos)) idleness = PartitionState.Idleness.UNCHANGED;
  }

  @Override
  public boolean acceptRecord(long offset, T record) {
    try {
      return applyRecord(offset, record);
    } catch (Throwable thrown) {
      outputs.recordFailure(thrown); // The reader may be a job's own.
      throw thrown;
    }
  }

  private boolean applyRecord(long offset, T record) {
    position.moveTo(partition, offset, clock.getWatermark());
    long clockValue = clockFunction.applyAsLong(record);
    ClockGuard.Refusal refusal = guard.checkRecord(offset, record, clockValue);
    if (refusal != null) return refuseRecord(offset, refusal);
    if (clock.applyValue(clockValue)) outputs.countEvent(AHEAD_EVENT);
    movePosition(offset);
    recordCount++;
    consumer.processRecord(record);
    return true;
  }

  @Override
  public void acceptClock(long newClock) {
    var _ = clock.raiseClock(newClock);
  }

  @Override
  public void acceptRereadRecord(long offset, T record) {
    movePosition(offset);
    recordCount++;
    ((TableFeed) consumer).processRereadRecord(record);
  }

  @Override
  public void acceptInvalidRereadRecord(
      long offset, T record, long gapOffset, boolean isFirstLoad) {
    movePosition(offset);
    recordCount++;
    ((TableFeed) consumer).processInvalidRereadRecord(record, gapOffset, isFirstLoad);
  }

  @Override
  public boolean acceptInvalidRecord(long offset, String detail) {
    if (consumer instanceof TableFeed && detail.equals(TableFormats.EMPTY_TOMBSTONE)) {
      movePosition(offset);
      recordCount++;
      return true;
    }
    if (!outputs.hasConsumer(SourceNode.INVALID_RECORDS)) {
      haltMessage =
          "Job halted before partition=%s offset=%d: the record is invalid (%s). To continue, resume with a job that consumes getInvalidRecords()."
              .formatted(partitionName, offset, detail);
      return false;
    }
    movePosition(offset);
    recordCount++;
    outputs.countEvent(INVALID_EVENT);
    outputs.emitRecord(SourceNode.INVALID_RECORDS, new InvalidRecord(partition, offset, detail));
    return true;
  }

  @Override
  public void setFailedOffset(long offset) {
    position.moveTo(partition, offset, clock.getWatermark());
  }

  private void movePosition(long offset) {
    position.advanceSequence();
    position.moveTo(partition, offset, clock.getWatermark());
    position.expiryLimit = clock.getExpiryLimit();
  }

  private boolean refuseRecord(long offset, ClockGuard.Refusal refusal) {
    if (refusal.haltsJob()) {
      haltMessage =
          "Job halted before partition=%1$s offset=%2$d: %3$s. Resume with --on-clock-jump %1$s:%2$d=accept or --on-clock-jump %1$s:%2$d=reject. To decide on all such records in all partitions, replace %1$s:%2$d with a range of clock values, FROM..TO."
              .formatted(partitionName, offset, refusal.cause());
      return false;
    }
    if (!acceptInvalidRecord(offset, refusal.cause())) return false;
    clock.clearRun();
    return true;
  }

  /**
   * Returns the state at a barrier. A partition counts as finished only once its status has said
   * so, as its watermark does.
   */
  PartitionState captureState(@Nullable SourceReader<T> reader) {
    PartitionPosition current =
        reader == null || restoredPosition.isFinished()
            ? restoredPosition
            : reader.getPosition(partition);
    PartitionState state =
        clock.captureState(
            new PartitionPosition(
                partition,
                current.offset(),
                isFinished(),
                current.details(),
                restoredPosition.startOffset()));
    if (consumer instanceof TableFeed feed && feed.mayLackChanges(current, hasReachedEnd()))
      state = state.markLackingChanges();
    return idleness == null ? state : state.withIdleness(idleness);
  }

  /** Returns this partition's share in the job watermark. */
  long getWatermark() {
    return isFinished() ? Long.MAX_VALUE : clock.getWatermark();
  }

  /** Returns what other partitions may have to wait for. */
  Pace getPace() {
    return pace;
  }

  private Pace computePace() {
    if (!hasBacklog()) return Pace.NO_BACKLOG;
    if (clock.isStarting()) return Pace.UNKNOWN;
    if (clock.getWatermark() != Long.MIN_VALUE)
      return new Pace(clock.getWatermark(), clock.getClock());
    return recordCount == 0 ? Pace.UNKNOWN : Pace.NO_BACKLOG;
  }

  /**
   * Returns whether both the watermark and the clock lead {@code pace} by more than the limit. A
   * lead of only one is explained by an allowed delay. While the pace is unknown, the drift counts
   * from where this partition started.
   */
  boolean isTooFarAhead(Pace pace, DriftLimit limit) {
    if (pace.isUnknown())
      return ClockGuard.exceedsLimit(
          clock.getWatermark(), firstWatermark, computeDriftLimit(limit, firstWatermark));
    // After its allowed delay was raised, only a source's clock shows that a replay advances.
    long limitMillis =
        computeDriftLimit(
            limit, Math.max(pace.watermark(), clock.subtractAllowedDelay(pace.clock())));
    return ClockGuard.exceedsLimit(clock.getWatermark(), pace.watermark(), limitMillis)
        && ClockGuard.exceedsLimit(clock.getClock(), pace.clock(), limitMillis);
  }

  private long computeDriftLimit(DriftLimit limit, long paceWatermark) {
    return hasCaughtUp
        ? limit.maxDriftMillis()
        : limit.computeReplayLimit(firstWatermark, paceWatermark);
  }

  /** Returns whether the partition has been read to its end at some time in this attempt. */
  boolean hasReachedEnd() {
    return hasCaughtUp && haltMessage == null;
  }

  /**
   * Sets the target to {@code fraction} of the backlog, the first time that {@code ends} has it.
   */
  void initializeReplayTarget(double fraction, List<EndOffset> ends) {
    for (EndOffset end : ends) {
      if (end.partition() != partition || targetRecordCount != UNKNOWN_TARGET) continue;
      double backlogCount = (double) (end.offset() - restoredPosition.offset());
      targetRecordCount = Math.max(1, (long) Math.ceil(fraction * backlogCount));
    }
  }

  /** If the source tells no end, any record reaches the target. */
  boolean hasReachedReplayTarget() {
    return hasCaughtUp
        || recordCount >= (targetRecordCount == UNKNOWN_TARGET ? 1 : targetRecordCount);
  }

  /** Returns whether the target is known, and the partition has read less. */
  boolean isBelowReplayTarget() {
    return targetRecordCount != UNKNOWN_TARGET && recordCount < targetRecordCount;
  }

  /** Adds twice as many records to a known target as the first checkpoint was to cover. */
  void extendReplayTarget() {
    if (targetRecordCount != UNKNOWN_TARGET) targetRecordCount *= 3;
  }

  /** Returns how many of {@code maxCount} records can be read without passing the target. */
  int limitToReplayTarget(int maxCount) {
    if (hasCaughtUp) return maxCount;
    return Math.clamp(targetRecordCount - recordCount, 0, maxCount);
  }

  boolean isReadable() {
    return status != ReadStatus.FINISHED && haltMessage == null;
  }

  boolean isAvailable() {
    return status == ReadStatus.AVAILABLE && haltMessage == null;
  }

  boolean isFinished() {
    return status == ReadStatus.FINISHED && haltMessage == null && !isEndHeld;
  }

  /** While its end is held, a partition that has been read to it does not count as finished. */
  void setEndHeld(boolean isHeld) {
    isEndHeld = isHeld;
  }

  @Nullable String getHaltMessage() {
    return haltMessage;
  }

  boolean hasBacklog() {
    return haltMessage == null && (status == ReadStatus.AVAILABLE || status == ReadStatus.FETCHING);
  }
}
