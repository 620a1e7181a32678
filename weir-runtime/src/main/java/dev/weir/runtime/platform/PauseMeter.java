package dev.weir.runtime.platform;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Measures the time for which this process could not run, as the delay with which a sleeping thread
 * wakes up. That covers a hypervisor and a signal alike. Thread-safe.
 *
 * <p>Invariant: garbage collections and the wait in the kernel's run queue are no pauses, because
 * the process's own load can cause them. See journal/bug-overload-counts-as-host-pause.md.
 */
final class PauseMeter {
  private static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();

  /** The part of a pause that overlaps the sleep is missed, so a delay shortens the next sleeps. */
  private static final long SHORT_PERIOD_NANOS = Duration.ofMillis(10).toNanos();

  private static final int SHORT_PERIOD_COUNT = 10;

  private @Nullable Path statisticsFile;
  private long dueNanos = System.nanoTime();
  private int shortPeriodCount;
  private long delayNanos;
  private long runQueueNanos;
  private long previousExcludedNanos = sumCollectionNanos();
  private long pausedNanos;

  /** Starts a thread that runs until the process ends. */
  void startThread() {
    ThreadScheduler.createThreadFactory("weir-pause-meter-")
        .newThread(
            () -> {
              findStatisticsFile();
              while (true) LockSupport.parkNanos(recordWakeUp());
            })
        .start();
  }

  private synchronized void findStatisticsFile() {
    try {
      statisticsFile = Path.of("/proc/thread-self/schedstat").toRealPath();
    } catch (IOException _) {
      // Without it, a pause cannot be told from an overload, so none is reported.
    }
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

  /** Returns the total of all pauses. */
  synchronized long measurePausedNanos() {
    var _ = addDelay(System.nanoTime());
    if (updateRunQueueNanos()) {
      long excludedNanos = sumCollectionNanos() + runQueueNanos;
      pausedNanos += Math.max(0, delayNanos - (excludedNanos - previousExcludedNanos));
      previousExcludedNanos = excludedNanos;
    }
    delayNanos = 0;
    return pausedNanos;
  }

  /** Returns whether the kernel tells for how long the thread has waited for a processor. */
  private boolean updateRunQueueNanos() {
    if (statisticsFile == null) return false;
    try {
      runQueueNanos = Long.parseLong(Files.readString(statisticsFile).split(" ", -1)[1]);
      return true;
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  private static long sumCollectionNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }
}
