package dev.weir.runtime.task.source;

import dev.weir.runtime.exchange.Channel;
import dev.weir.runtime.exchange.Exchange;
import dev.weir.runtime.exchange.ExchangeMessage.OrderStatus;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.task.TaskEnvironment;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the records of one source task their sequences, and limits how far they are ahead of what
 * the ordered functions have applied. Sequences are a logical clock: each record advances it by one
 * slot for each source task, and a task that has less to read skips to the frontier that another
 * has requested. So all tasks share one window evenly, even if it has less than a record for each.
 *
 * <p>Invariant: a task at the end of the window has requested a frontier beyond the applied one,
 * and every task announces a requested frontier without credit or input. So the window moves.
 */
final class SourceSequencer {
  /** The records of one read are numbered within a slot, so that they stay together in a merge. */
  private static final long SLOT_SIZE = SourceTask.MAX_READ_RECORD_COUNT;

  private static final long MIN_WINDOW_SIZE = 16 * SLOT_SIZE;
  private static final int REQUESTS_PER_WINDOW = 3;

  /** The window is at most this multiple of the recent advance, so it starts small. */
  private static final int MAX_GROWTH_FACTOR = 3;

  private static final long ADVANCE_DECAY_NANOS = Duration.ofMillis(500).toNanos();

  private final Exchange exchange;
  private final RecordPosition position;
  private final int stage;
  private final int task;

  /** How far one record advances the clock. */
  private final long recordStep;

  private final long maxDelayNanos;
  private final long minRequestPeriodNanos;
  private OrderStatus status;

  /** The next slot of this task. */
  private long clock;

  /** The lowest frontier that has passed all records of this task. */
  private long readFrontier;

  private long requestedFrontier;
  private long windowSize = MIN_WINDOW_SIZE;
  private double recentAdvance;
  private long advanceNanos;
  private long announcementNanos;

  private SourceSequencer(
      TaskEnvironment environment, RecordPosition position, int stage, int task) {
    exchange = environment.exchange();
    this.position = position;
    this.stage = stage;
    this.task = task;
    List<Integer> sources = environment.plan().getOrderPlan().listOrderedSources();
    long parallelism = environment.layout().placement().getParallelism();
    clock = ((long) task * sources.size() + sources.indexOf(stage) + 1) * SLOT_SIZE;
    recordStep = sources.size() * parallelism * SLOT_SIZE;
    maxDelayNanos = exchange.getPolicy().getTargetQueueTime().toNanos();
    minRequestPeriodNanos = exchange.getPolicy().getFlushPeriod().toNanos() / 2;
    status = exchange.getOrderStatus();
    advanceNanos = environment.platform().scheduler().getNanos();
    announcementNanos = advanceNanos;
    position.frontier = 0;
  }

  /** Returns null if the source feeds no ordered function. */
  static @Nullable SourceSequencer createSequencer(
      TaskEnvironment environment, RecordPosition position, int stage, int task) {
    return environment.plan().getOrderPlan().listOrderedSources().contains(stage)
        ? new SourceSequencer(environment, position, stage, task)
        : null;
  }

  /** Applies the latest feedback. */
  void updateWindow(long nowNanos) {
    OrderStatus previous = status;
    status = exchange.getOrderStatus();
    requestedFrontier = Math.max(requestedFrontier, status.requestedFrontier());
    long advance = status.appliedFrontier() - previous.appliedFrontier();
    if (advance == 0) return;
    // StrictMath, so that a simulation takes the same steps on each machine.
    recentAdvance =
        recentAdvance * StrictMath.exp((double) (advanceNanos - nowNanos) / ADVANCE_DECAY_NANOS)
            + (double) advance;
    advanceNanos = nowNanos;
    long sizeLimit = Math.min(status.windowSize(), (long) (MAX_GROWTH_FACTOR * recentAdvance));
    windowSize = Math.max(MIN_WINDOW_SIZE, sizeLimit / SLOT_SIZE * SLOT_SIZE);
    skipTo(status.appliedFrontier());
  }

  private void skipTo(long frontier) {
    if (clock < frontier) clock = frontier + Math.floorMod(clock - frontier, recordStep);
  }

  private long getWindowEnd() {
    return Math.addExact(status.appliedFrontier(), windowSize);
  }

  boolean isBlocked() {
    return clock >= getWindowEnd();
  }

  /** Returns the channel to the task that limits the window. */
  Channel getSlowestChannel() {
    return new Channel(stage, task, status.slowestStage(), status.slowestTask());
  }

  /** Starts a read while the task is not blocked, and returns how many records it may take. */
  int beginRead(int maxCount) {
    long size = Math.min(getWindowEnd() - clock, windowSize / REQUESTS_PER_WINDOW);
    position.sequence = clock;
    return Math.clamp(Math.ceilDiv(size, recordStep), 1, maxCount);
  }

  void endRead() {
    long recordCount = position.sequence - clock;
    if (recordCount == 0) return;
    readFrontier = position.sequence + 1;
    clock = Math.addExact(clock, recordCount * recordStep);
  }

  /**
   * Requests a frontier if the window needs one, and returns whether the task must send its own.
   */
  boolean isAnnouncementDue(boolean isReading, long nowNanos) {
    long unrequestedSize = Math.min(clock, getWindowEnd()) - requestedFrontier;
    if (isBlocked()
        ? unrequestedSize > 0
        : readFrontier > requestedFrontier && unrequestedSize >= windowSize / REQUESTS_PER_WINDOW) {
      requestFrontier();
      return true;
    }
    // A task that is reading first gets time to use its part of the window.
    return position.frontier < requestedFrontier
        && (!isReading || nowNanos - announcementNanos >= maxDelayNanos);
  }

  /** Requests a frontier at a periodic flush, so that a light load does not wait for a barrier. */
  void flushRecords(long nowNanos) {
    if (readFrontier > requestedFrontier && nowNanos - announcementNanos >= minRequestPeriodNanos)
      requestFrontier();
  }

  private void requestFrontier() {
    requestedFrontier = Math.max(requestedFrontier, Math.min(clock, getWindowEnd()));
    exchange.requestFrontier(requestedFrontier);
  }

  /** Sets the frontier of the progress that the task is about to send. */
  void announceFrontier(long nowNanos) {
    skipTo(requestedFrontier);
    // Each task has another clock, so their minimum would rise once for each task.
    position.frontier = Math.max(position.frontier, requestedFrontier);
    announcementNanos = nowNanos;
  }
}
