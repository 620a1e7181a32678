package dev.weir.runtime.platform;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Measures the time for which this process could not run, as the delay with which a sleeping thread
 * wakes up. That covers a hypervisor, a container's quota and a signal alike. Thread-safe.
 */
final class PauseMeter {
  private static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();

  /** The part of a pause that overlaps the sleep is missed, so a delay shortens the next sleeps. */
  private static final long SHORT_PERIOD_NANOS = Duration.ofMillis(10).toNanos();

  private static final int SHORT_PERIOD_COUNT = 10;

  private final LongSupplier processNanos;
  private long dueNanos = System.nanoTime();
  private int shortPeriodCount;
  private long delayNanos;
  private long previousCollectionNanos = sumCollectionNanos();
  private long previousProcessNanos;
  private long pausedNanos;

  /** {@code processNanos} gives the processor time of all threads. */
  PauseMeter(LongSupplier processNanos) {
    this.processNanos = processNanos;
    previousProcessNanos = processNanos.getAsLong();
  }

  /** Starts a thread that runs until the process ends. */
  void startThread() {
    ThreadScheduler.createThreadFactory("weir-pause-meter-")
        .newThread(
            () -> {
              while (true) LockSupport.parkNanos(recordWakeUp());
            })
        .start();
  }

  /** Returns the length of the next sleep. */
  private synchronized long recordWakeUp() {
    long nowNanos = System.nanoTime();
    shortPeriodCount =
        addDelay(nowNanos) > PERIOD_NANOS / 2
            ? SHORT_PERIOD_COUNT
            : Math.max(0, shortPeriodCount - 1);
    long periodNanos = shortPeriodCount > 0 ? SHORT_PERIOD_NANOS : PERIOD_NANOS;
    dueNanos = nowNanos + periodNanos;
    return periodNanos;
  }

  private long addDelay(long nowNanos) {
    long nanos = Math.max(0, nowNanos - dueNanos);
    delayNanos += nanos;
    dueNanos += nanos;
    return nanos;
  }

  /**
   * Returns the total of all pauses. A garbage collection is the process's own work, as far as the
   * process has used a processor meanwhile.
   */
  synchronized long measurePausedNanos() {
    var _ = addDelay(System.nanoTime());
    long collectionNanos = sumCollectionNanos();
    long usedNanos = processNanos.getAsLong();
    long ownNanos =
        Math.min(collectionNanos - previousCollectionNanos, usedNanos - previousProcessNanos);
    pausedNanos += Math.max(0, delayNanos - ownNanos);
    delayNanos = 0;
    previousCollectionNanos = collectionNanos;
    previousProcessNanos = usedNanos;
    return pausedNanos;
  }

  private static long sumCollectionNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }
}
