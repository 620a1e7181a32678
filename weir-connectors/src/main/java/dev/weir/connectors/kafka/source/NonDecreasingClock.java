package dev.weir.connectors.kafka.source;

import java.util.function.LongSupplier;

/**
 * Epoch milliseconds that are never behind the wall clock, which may step back, and advance at
 * least as much as the monotonic clock, which stops while the machine is suspended. Thread-safe.
 */
final class NonDecreasingClock {
  private final LongSupplier wallClock;
  private final LongSupplier monotonicClock;
  private long offsetMillis = Long.MIN_VALUE;

  NonDecreasingClock(LongSupplier wallClock, LongSupplier monotonicClock) {
    this.wallClock = wallClock;
    this.monotonicClock = monotonicClock;
  }

  synchronized long getEpochMillis() {
    long monotonicMillis = monotonicClock.getAsLong();
    offsetMillis = Math.max(offsetMillis, wallClock.getAsLong() - monotonicMillis);
    return monotonicMillis + offsetMillis;
  }
}
