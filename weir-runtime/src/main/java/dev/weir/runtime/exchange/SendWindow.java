package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import java.time.Duration;

/**
 * The bytes that one worker may have in flight in one shuffle: what the slowest receiver drains in
 * the target queue time plus a round trip. It starts small, or at its size in the previous attempt,
 * so the first barrier is bounded by time too. It never exceeds what the shuffle has recently
 * carried in that time, so no unused credit floods a receiver that suddenly slows down
 * (journal/exchange.md). The round trip is the longest recent one: a credit request passes many
 * workers, and any of them may be paused (journal/paused-workers.md). A queue that other workers'
 * bytes have caused counts as such a pause, because a smaller window would not shorten it
 * (journal/backfill-credit.md). So does a transient queue ({@link TransientQueues}).
 */
final class SendWindow {
  /**
   * A queue on a link looks like a longer round trip, so only this much for each hop counts as one.
   */
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofMillis(400).toNanos();

  /** A few records for each task, so that the tasks of a slow function still run in parallel. */
  private static final int MIN_BYTES_PER_TASK = 512;

  private static final int INITIAL_BYTES_PER_TASK = 4 << 10;

  /** A frame costs about as much CPU time as this many bytes, so a low rate may buffer them. */
  private static final int EFFICIENT_FRAME_BYTES = 16 << 10;

  private static final int MAX_GROWTH_FACTOR = 4;

  /** The ratio of the window to the recent peak of the bytes in flight. */
  private static final double BURST_MARGIN = 1.5;

  /** A long transient queue makes a round trip long, so the window must grow in few of them. */
  private static final double TRANSIENT_BURST_MARGIN = 3;

  /** The most target queue times that this window's bytes may add to a transient queue. */
  private static final double MAX_OWN_TARGET_COUNT = 2;

  /** A drain rate is noisy, and any queue that is mistaken for a round trip grows the window. */
  private static final int DRAIN_RATE_MARGIN = 2;

  private static final Duration ROUND_TRIP_DECAY_TIME = Duration.ofSeconds(5);

  /** A combiner sends its table once in each flush period, so the peak must outlast several. */
  private static final int FLUSH_PERIODS_PER_BURST_DECAY = 8;

  private final DecayingMaximum peakRoundTripNanos = new DecayingMaximum(ROUND_TRIP_DECAY_TIME);
  private final DecayingMaximum peakInFlightBytes;
  private final int localTaskCount;
  private final int workerCount;
  private final long maxRoundTripNanos;
  private final int maxRequestCount;
  private final long targetNanos;
  private final long minBytes;
  private final long efficientBytes;
  private long windowBytes;
  private long firstWindowBytes;

  /** Earlier requests had records of another cost, so they do not change the window. */
  private long discardNanos;

  private boolean isLinkSaturated;
  private long sampleStartNanos;
  private long sampleStartByteCount;

  SendWindow(int localTaskCount, Routes routes, FlushPolicy policy, long nowNanos) {
    this.localTaskCount = localTaskCount;
    workerCount = routes.workerCount();
    int hopCount = routes.countHops();
    peakInFlightBytes =
        new DecayingMaximum(policy.getFlushPeriod().multipliedBy(FLUSH_PERIODS_PER_BURST_DECAY));
    maxRoundTripNanos = hopCount * MAX_ROUND_TRIP_NANOS;
    // A relay forwards batches with a request, so they arrive evenly only with many requests.
    maxRequestCount = hopCount == 1 ? 3 : 8;
    targetNanos = policy.getTargetQueueTime().toNanos();
    minBytes = (long) MIN_BYTES_PER_TASK * localTaskCount;
    efficientBytes = (long) EFFICIENT_FRAME_BYTES * Math.max(1, policy.linkCount());
    windowBytes = (long) INITIAL_BYTES_PER_TASK * localTaskCount;
    firstWindowBytes = windowBytes;
    sampleStartNanos = nowNanos;
    discardNanos = nowNanos;
  }

  long getWindowBytes() {
    return windowBytes;
  }

  /**
   * Returns the limit of tasks that a triggered checkpoint waits for. It needs all their records
   * anyway, so a wait for credit would only add a round trip. A link must not fill up, though,
   * because it carries other frames too.
   */
  long getAlignmentBytes() {
    return isLinkSaturated ? windowBytes : MAX_GROWTH_FACTOR * windowBytes;
  }

  long getBytesPerTask() {
    return windowBytes / localTaskCount;
  }

  /** With {@link #getAlignmentBytes}, the first checkpoint gets at least the initial window. */
  void setBytesPerTask(long byteCount) {
    windowBytes = Math.max(byteCount, INITIAL_BYTES_PER_TASK / MAX_GROWTH_FACTOR) * localTaskCount;
    firstWindowBytes = windowBytes;
  }

  /** Returns to at most the size that the window had at the start of the attempt. */
  void discardGrowth(long sentByteCount, long nowNanos) {
    windowBytes = Math.min(windowBytes, firstWindowBytes);
    discardNanos = nowNanos;
    sampleStartNanos = nowNanos;
    sampleStartByteCount = sentByteCount;
  }

  /** Returns the bytes after which credit is requested, so that several requests overlap. */
  long getRequestBytes() {
    return Math.min(windowBytes / 3, Math.max(windowBytes / maxRequestCount, efficientBytes / 3));
  }

  /** Returns the age of a credit request at which the senders stop, whatever its size. */
  long getMaxWaitNanos() {
    return computeBudgetNanos(Math.max(maxRoundTripNanos, peakRoundTripNanos.getValue()));
  }

  /**
   * Adapts the window to a completed request. One from before the last adaptation cannot shrink it.
   */
  void recordCredit(CreditLedger.Request request, long sentByteCount, long nowNanos) {
    if (request.sentNanos - discardNanos < 0) return;
    long delayNanos = Math.max(1, nowNanos - request.sentNanos);
    isLinkSaturated = delayNanos - request.slowestCredit.queueNanos() >= maxRoundTripNanos;
    long transientNanos = computeTransientNanos(request);
    long roundTripNanos =
        Math.clamp(
            delayNanos - computeOwnQueueNanos(request), 0, maxRoundTripNanos + transientNanos);
    peakRoundTripNanos.addSample(roundTripNanos, nowNanos);
    peakInFlightBytes.addSample(request.inFlightByteCount, nowNanos);
    boolean isQueueShort = delayNanos - roundTripNanos < targetNanos / 2;
    double burstMargin =
        isQueueShort && transientNanos >= 2 * targetNanos ? TRANSIENT_BURST_MARGIN : BURST_MARGIN;
    if (request.sentNanos - sampleStartNanos < 0) {
      // All requests of a burst precede its first credit, and only the last one shows its size.
      if (isQueueShort)
        windowBytes =
            Math.max(windowBytes, (long) (burstMargin * (double) request.inFlightByteCount));
      return;
    }
    double budgetNanos = (double) computeBudgetNanos(peakRoundTripNanos.getValue());

    // A short delay between two pauses shows room only for the bytes that were in flight.
    double peakFactor = budgetNanos / delayNanos;
    double factor =
        Math.max(
            (double) computeBudgetNanos(roundTripNanos) / delayNanos,
            Math.min(
                peakFactor, Math.max(1, peakFactor * request.inFlightByteCount / windowBytes)));
    // With no queue, the delay says nothing about the capacity.
    if (isQueueShort) factor = Math.max(factor, 2);
    if (request.inFlightByteCount < getRequestBytes()) factor = Math.min(factor, 1);
    double delayLimit = windowBytes * factor;
    double rateLimit =
        (sentByteCount - sampleStartByteCount)
            * budgetNanos
            / Math.max(1, nowNanos - sampleStartNanos);
    // A combiner sends its table at once, and its task must not stop for a round trip each time.
    long burstBytes =
        Math.max(efficientBytes, (long) (burstMargin * (double) peakInFlightBytes.getValue()));
    long limit = (long) Math.min(delayLimit, Math.max(rateLimit, (double) burstBytes));
    // One pause, of the sender or of any receiver, at most halves the window.
    windowBytes =
        Math.clamp(limit, Math.max(minBytes, windowBytes / 2), windowBytes * MAX_GROWTH_FACTOR);
    sampleStartNanos = nowNanos;
    sampleStartByteCount = sentByteCount;
  }

  /**
   * Returns the part of the slowest task's queue time that this window has to answer for: what the
   * task would need if all workers sent it as much as this one, or as this window allows.
   */
  long computeOwnQueueNanos(CreditLedger.Request request) {
    Credit credit = request.slowestCredit;
    long[] byteCounts = request.inFlightByteCountsByTask;
    long byteCount = Math.max(byteCounts[credit.slowestTask()], windowBytes / byteCounts.length);
    return Math.min(
        credit.queueNanos() - computeTransientNanos(request),
        (long) (DRAIN_RATE_MARGIN * estimateDrainNanos(credit, byteCount)));
  }

  /**
   * Returns the part of the slowest task's queue time that this window ignores. That is none if all
   * workers would cause a long queue by sending it as much as this one. So the window bounds its
   * own bursts, and a barrier waits only for a queue that no window could shorten.
   */
  long computeTransientNanos(CreditLedger.Request request) {
    Credit credit = request.slowestCredit;
    long byteCount = request.inFlightByteCountsByTask[credit.slowestTask()];
    return estimateDrainNanos(credit, byteCount) <= MAX_OWN_TARGET_COUNT * (double) targetNanos
        ? credit.transientNanos()
        : 0;
  }

  /** Returns the time that the slowest task needs for {@code byteCount} bytes of each worker. */
  private double estimateDrainNanos(Credit credit, long byteCount) {
    return 1e9 * workerCount * (double) byteCount / (double) Math.max(1, credit.bytesPerSecond());
  }

  /** The extra part of the round trip lets the window of a long link grow quickly. */
  private long computeBudgetNanos(long roundTripNanos) {
    return targetNanos + roundTripNanos + roundTripNanos / 3;
  }
}
