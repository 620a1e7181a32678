package dev.weir.runtime.platform;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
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

  private static final long KERNEL_TICK_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * Running totals.
   *
   * @param ownNanos garbage collections, and the thread's wait in the run queue
   * @param stealNanos the time that a hypervisor has taken from the mean processor
   */
  record Counters(long ownNanos, long stealNanos) {}

  private @Nullable Path statisticsFile;
  private long dueNanos = System.nanoTime();
  private int shortPeriodCount;
  private long delayNanos;
  private @Nullable Counters counters;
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
    Counters current = readCounters();
    if (counters != null && current != null)
      pausedNanos += computePauseNanos(delayNanos, counters, current);
    counters = current;
    delayNanos = 0;
    return pausedNanos;
  }

  /**
   * A hypervisor delays each wake-up, so the delay overstates the time that it takes. Its own
   * figure therefore applies, if that explains a good part of the delay.
   */
  static long computePauseNanos(long delayNanos, Counters start, Counters end) {
    long pauseNanos = Math.max(0, delayNanos - (end.ownNanos() - start.ownNanos()));
    long stealNanos = end.stealNanos() - start.stealNanos();
    return 3 * stealNanos >= pauseNanos ? Math.min(pauseNanos, stealNanos) : pauseNanos;
  }

  /** Returns null if the kernel does not provide them. */
  private @Nullable Counters readCounters() {
    if (statisticsFile == null) return null;
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      List<String> processorLines = lines.takeWhile(line -> line.startsWith("cpu")).toList();
      long stealTickCount = Long.parseLong(processorLines.getFirst().split(" +", -1)[8]);
      long runQueueNanos = Long.parseLong(Files.readString(statisticsFile).split(" ", -1)[1]);
      return new Counters(
          sumCollectionNanos() + runQueueNanos,
          stealTickCount * KERNEL_TICK_NANOS / (processorLines.size() - 1));
    } catch (IOException | RuntimeException _) {
      return null;
    }
  }

  private static long sumCollectionNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }
}
