package dev.weir.testkit.verification;

import dev.weir.testkit.simulation.Trace;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds in parallel. {@code scripts/simulate} starts it. */
public final class SeedRunner {
  private static final int MAX_MESSAGE_LENGTH = 400;

  /**
   * The outcome of a range of seeds.
   *
   * @param eventCounts the faults, operations and other notable events of the seeds that passed
   */
  record Report(
      long seedCount,
      SortedMap<Long, AssertionError> failures,
      SortedMap<String, Long> eventCounts) {}

  private SeedRunner() {}

  /** Runs {@code seedCount} seeds, but starts none once {@code maxFailureCount} have failed. */
  static Report runSeeds(long firstSeed, long seedCount, int maxFailureCount) {
    SortedMap<Long, AssertionError> failures = new ConcurrentSkipListMap<>();
    SortedMap<String, Long> eventCounts = new ConcurrentSkipListMap<>();
    AtomicLong startedCount = new AtomicLong();
    Runnable runner =
        () -> {
          while (failures.size() < maxFailureCount) {
            long index = startedCount.getAndIncrement();
            if (index >= seedCount) return;
            try {
              Scenario.runSeed(firstSeed + index, false)
                  .getCounts()
                  .forEach((kind, count) -> eventCounts.merge(kind, count, Long::sum));
            } catch (AssertionError failure) {
              failures.put(firstSeed + index, failure);
            } catch (RuntimeException | Error failure) {
              failures.put(firstSeed + index, new AssertionError(failure));
            }
          }
        };
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) executor.execute(runner);
    }
    return new Report(Math.min(seedCount, startedCount.get()), failures, eventCounts);
  }

  /** Takes {@code trace SEED}, or {@code FIRST_SEED SEED_COUNT MAX_FAILURE_COUNT}. */
  public static void main(String[] arguments) {
    if (arguments[0].equals("trace")) {
      System.setProperty("org.slf4j.simpleLogger.log.dev.weir", "debug");
      Trace trace = Scenario.runSeed(Long.parseLong(arguments[1]), true);
      System.out.printf("The seed passed with the trace hash %016x%n", trace.getHash());
      return;
    }
    long startNanos = System.nanoTime();
    Report report =
        runSeeds(
            Long.parseLong(arguments[0]),
            Long.parseLong(arguments[1]),
            Integer.parseInt(arguments[2]));
    report.eventCounts().forEach((kind, count) -> System.out.printf("%,12d %s%n", count, kind));
    report
        .failures()
        .forEach(
            (seed, failure) ->
                System.out.printf(
                    "FAILED seed %d: %." + MAX_MESSAGE_LENGTH + "s%n", seed, failure.getMessage()));
    System.out.printf(
        "%d of %d seeds failed in %.0f s%n",
        report.failures().size(), report.seedCount(), (System.nanoTime() - startNanos) / 1e9);
    System.exit(report.failures().isEmpty() ? 0 : 1);
  }
}
