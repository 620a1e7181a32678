package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.RowFormat;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.MemoryObjectStore;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Once a fault is over, each backlog ends without an operator, whatever limits the snapshot store
 * has. {@link SinksChecker} verifies all rows, and {@link StorageChecker} all deletions.
 */
final class BacklogTest {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration OUTAGE = Duration.ofSeconds(30);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(75);
  private static final Duration MAX_STEADY_LAG = Duration.ofSeconds(10);
  private static final List<String> LAKE_STREAMS =
      List.of("accounts", "updates", "windows", "branch-windows");

  enum Limit {
    LATENCY,
    BANDWIDTH,
    /** The store is full when the sink returns. */
    QUOTA
  }

  /** What restarts while the sink is down. */
  enum Restart {
    NONE,
    WORKERS,
    LEADER,
    ALL
  }

  @ParameterizedTest
  @CsvSource({
    "LATENCY, NONE, 5",
    "LATENCY, WORKERS, 0",
    "BANDWIDTH, WORKERS, 0",
    "QUOTA, NONE, 0",
    "QUOTA, WORKERS, 5",
    "QUOTA, LEADER, 5",
    "QUOTA, ALL, 0"
  })
  void sinkCatchesUpAfterItsOutage(Limit limit, Restart restart, int commitIntervalSeconds) {
    runWithLake(
        limit == Limit.QUOTA ? 16 << 10 : 64 << 20,
        Duration.ofSeconds(commitIntervalSeconds),
        (run, lake) -> {
          switch (limit) {
            case LATENCY -> run.cluster.getService("objects").setLatency(Duration.ofMillis(200));
            case BANDWIDTH -> run.cluster.getService("objects").setBandwidth(100 << 10);

            case QUOTA -> {}
          }
          run.loop.sleepFor(INTERVAL.multipliedBy(5).toNanos());
          run.workers.forEach(
              worker -> lake.getService().startOutage(worker, Duration.ofDays(1).toNanos()));
          run.loop.sleepFor(OUTAGE.toNanos());
          if (limit == Limit.QUOTA) fillStore(run);

          run.loop.sleepFor(INTERVAL.multipliedBy(5).toNanos());
          if (limit == Limit.QUOTA)
            assertThat(run.getJobStatus().message()).contains("lack of space");
          restartNodes(run, restart);

          run.workers.forEach(lake.getService()::endOutage);

          assertCatchesUp(run);
        });
  }

  @Test
  void shortensRangeThatExceedsTheTimeoutOfASinkThatHasSlowedDown() {
    Duration timeout = Duration.ofSeconds(5);
    runWithLake(
        64 << 20,
        OUTAGE,
        (run, lake) -> {
          lake.setSpeed(Duration.ZERO, timeout);
          run.loop.sleepFor(OUTAGE.dividedBy(2).toNanos());
          lake.setSpeed(Duration.ofMillis(8), timeout);
          Map<String, Long> offsets = run.input.getReadableOffsets();

          assertThat(
                  run.loop.waitUntil(
                      () -> MonitoredJob.coversOffsets(lake, offsets), CATCH_UP_TIMEOUT))
              .isTrue();
        });
  }

  /** A combination without the store reads its range once for each part of the keys that fits. */
  @Test
  void readsEachPartOnlyAFewTimesIfTheKeysExceedTheHeapAndTheStoreIsFull() {
    CopyingCluster run = new CopyingCluster(1, 128 << 10);
    run.output.setCommitInterval(Duration.ofSeconds(90));
    run.graph =
        pipeline ->
            pipeline
                .readSource("input", run.source)
                .writeUpserts(
                    "rows", new RowFormat<Long>().withLong("number", number -> number), "number");
    int keyCount = 60_000;
    Map<String, Integer> readCounts = new HashMap<>();
    run.runScript(
        () -> {
          MemoryObjectStore objects = run.cluster.getStoredObjects();
          run.addNumbers(keyCount, Duration.ofMinutes(1));
          run.submitJob(1);
          run.sleepFor(Duration.ofSeconds(70));
          objects.setQuota(0);
          objects.setRangeReadObserver((name, _) -> readCounts.merge(name, 1, Integer::sum));
          run.waitForRows(keyCount);
        });

    assertThat(readCounts.values()).isNotEmpty().allMatch(count -> count <= 40);
  }

  @Test
  void deletesLeftoversOfFailedAttemptsWithoutPublication() {
    runWithLake(
        64 << 20,
        Duration.ZERO,
        (run, _) -> {
          AtomicInteger remainingCount = new AtomicInteger(8);
          run.cluster.addObserver(
              step -> {
                if (step != ProtocolStep.CHECKPOINT_ACKNOWLEDGED
                    || remainingCount.getAndDecrement() <= 0) return;
                if (remainingCount.get() == 0) fillStore(run);
                run.cluster.crashNode(
                    run.loop.getCurrentProcess().getNodeName(), INTERVAL.toNanos());
              });
          assertThat(run.loop.waitUntil(() -> remainingCount.get() <= 0, CATCH_UP_TIMEOUT))
              .isTrue();

          assertCatchesUp(run);
        });
  }

  private static void runWithLake(
      long stagedOutputLimitBytes,
      Duration commitInterval,
      BiConsumer<ScriptedRun, SimulatedSink> script) {
    ScriptedRun.runSeeds(
        ScriptedRun.createSettings(
            new ClusterSettings(2, 4, 1, 16 << 20, 0, stagedOutputLimitBytes),
            4,
            4,
            3,
            INTERVAL,
            2000),
        run ->
            run.job
                .addSink(
                    run.cluster, new SimulatedSink.Settings(1, false, 1), "accounts", LAKE_STREAMS)
                .setCommitInterval(commitInterval),
        run -> script.accept(run, run.job.listSinks().getLast()));
  }

  private static void fillStore(ScriptedRun run) {
    MemoryObjectStore objects = run.cluster.getStoredObjects();
    objects.setQuota(objects.countStoredBytes());
  }

  private static void restartNodes(ScriptedRun run, Restart restart) {
    List<String> nodes =
        switch (restart) {
          case NONE -> List.of();
          case WORKERS -> run.workers;
          case LEADER -> List.of(run.getLeaderName());
          case ALL ->
              Stream.concat(run.workers.stream(), Stream.of("coordinator0", "coordinator1"))
                  .toList();
        };
    nodes.forEach(node -> run.cluster.crashNode(node, INTERVAL.toNanos()));
    run.loop.sleepFor(INTERVAL.multipliedBy(5).toNanos());
  }

  /** Input must still arrive, because every backlog ends after the input. */
  private static void assertCatchesUp(ScriptedRun run) {
    long deadlineNanos = run.loop.getNanos() + CATCH_UP_TIMEOUT.toNanos();
    assertThat(deadlineNanos + MAX_STEADY_LAG.toNanos())
        .isLessThan(run.settings.duration().toNanos());
    while (true) {
      Map<String, Long> offsets = run.input.getReadableOffsets();
      if (run.loop.waitUntil(
          () ->
              run.job.listSinks().stream()
                  .allMatch(sink -> MonitoredJob.coversOffsets(sink, offsets)),
          MAX_STEADY_LAG)) return;
      JobStatus status = run.getJobStatus();
      assertThat(run.loop.getNanos())
          .as("%s %s", status.message(), status.sinks())
          .isLessThan(deadlineNanos);
    }
  }
}
