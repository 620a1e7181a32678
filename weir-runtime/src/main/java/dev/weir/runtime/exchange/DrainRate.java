package dev.weir.runtime.exchange;

/** Measures how fast a receiving task has recently passed the bytes in its queue. */
final class DrainRate {
  private static final int TARGET_TIMES_PER_DECAY = 2;

  private final double decayNanos;
  private double byteCount;
  private double durationNanos;
  private long creditNanos;

  DrainRate(FlushPolicy policy, long nowNanos) {
    decayNanos = (double) policy.getTargetQueueTime().toNanos() * TARGET_TIMES_PER_DECAY;
    creditNanos = nowNanos;
  }

  /**
   * Records that the task has reached a credit request, which arrived at {@code requestNanos}
   * behind {@code requestByteCount} further bytes. Returns the rate in bytes per second.
   */
  long recordCredit(long requestNanos, long requestByteCount, long nowNanos) {
    // StrictMath, so that a simulation takes the same steps on each machine.
    double factor = StrictMath.exp((double) (creditNanos - nowNanos) / decayNanos);
    byteCount = factor * byteCount + (double) requestByteCount;
    durationNanos =
        factor * durationNanos + (double) Math.min(nowNanos - requestNanos, nowNanos - creditNanos);
    creditNanos = nowNanos;
    return (long) (1e9 * byteCount / Math.max(1, durationNanos));
  }
}
