package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import java.time.Duration;

/**
 * Limits one worker's bytes for a task whose queue that worker alone has recently filled. The
 * sending tasks take turns, so the window grows while most of them spread their records, and the
 * one with a hot key would then send all of it to that task.
 */
final class HotReceiver {
  private static final long EXPIRY_NANOS = Duration.ofSeconds(5).toNanos();

  /** A positive limit lets the senders continue once the task has processed everything. */
  private static final int MIN_LIMIT_BYTES = 512;

  private final long targetNanos;
  private int task;
  private long limitBytes;
  private long expiryNanos;

  HotReceiver(FlushPolicy policy, long nowNanos) {
    targetNanos = policy.getTargetQueueTime().toNanos();
    expiryNanos = nowNanos;
  }

  int getTask() {
    return task;
  }

  long getLimitBytes(long nowNanos) {
    return nowNanos - expiryNanos < 0 ? limitBytes : Long.MAX_VALUE;
  }

  void recordCredit(CreditLedger.Request request, long transientNanos, long nowNanos) {
    Credit credit = request.slowestCredit;
    long[] byteCounts = request.inFlightByteCountsByTask;
    long standingNanos = credit.queueNanos() - transientNanos;
    if (standingNanos < targetNanos / 2) {
      // The limit may stem from a pause of the task.
      limitBytes = Math.max(limitBytes, 2 * byteCounts[task]);
      return;
    }
    long byteCount = byteCounts[credit.slowestTask()];
    double bytesPerNano = (double) credit.bytesPerSecond() / 1e9;
    if (byteCount * byteCounts.length < 2 * request.inFlightByteCount
        || (double) byteCount < bytesPerNano * (double) targetNanos / 2) return;
    long roundTripNanos = Math.max(0, nowNanos - request.sentNanos - standingNanos);
    task = credit.slowestTask();
    limitBytes =
        Math.max(MIN_LIMIT_BYTES, (long) (bytesPerNano * (double) (targetNanos + roundTripNanos)));
    expiryNanos = nowNanos + EXPIRY_NANOS;
  }
}
