package dev.weir.runtime.read;

import dev.weir.state.read.EntryLookups;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * A token bucket that bounds the work of reads. A read takes one token when it arrives, and more
 * for its lookups when it ends, which later reads pay off. Thread-safe.
 */
final class ReadRateLimiter {
  private static final long BURST_NANOS = Duration.ofMillis(250).toNanos();

  /** The local lookups that cost as much processor time as a read with one. */
  private static final int BLOCK_LOOKUPS_PER_READ = 6;

  private static final int READS_PER_REMOTE_LOOKUP = 4;

  private final LongSupplier clock;
  private final long nanosPerRead;

  /** The time at which the bucket is full again. */
  private final AtomicLong refillNanos;

  ReadRateLimiter(int maxRate, LongSupplier clock) {
    this.clock = clock;
    nanosPerRead = Duration.ofSeconds(1).toNanos() / maxRate;
    refillNanos = new AtomicLong(clock.getAsLong());
  }

  boolean isExhausted() {
    return refillNanos.get() - clock.getAsLong() > BURST_NANOS;
  }

  boolean tryAdmitRead() {
    if (isExhausted()) return false;
    takeNanos(nanosPerRead);
    return true;
  }

  void chargeLookups(EntryLookups lookups) {
    long nanos =
        Math.max(0, lookups.getBlockLookupCount() - 1) * nanosPerRead / BLOCK_LOOKUPS_PER_READ
            + lookups.getRemoteLookupCount() * nanosPerRead * READS_PER_REMOTE_LOOKUP;
    if (nanos > 0) takeNanos(nanos);
  }

  private void takeNanos(long nanos) {
    long nowNanos = clock.getAsLong();
    refillNanos.updateAndGet(refill -> nowNanos + Math.max(0, refill - nowNanos) + nanos);
  }
}
