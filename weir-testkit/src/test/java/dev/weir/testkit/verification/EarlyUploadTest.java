package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.testkit.simulation.ClusterSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EarlyUploadTest {
  private static final int WORKER_COUNT = 2;
  private static final int PAUSED_CHECKPOINT = 20;
  private static final Duration PAUSE = Duration.ofMillis(800);

  /** One worker pauses after its source's barrier, so no task of the second shuffle can align. */
  @ParameterizedTest
  @CsvSource({"8192, true", "67108864, false"})
  void storesOnlyALargeStageBeforeTheNextOneAligns(long limitBytes, boolean expectsUpload) {
    AtomicInteger barrierCount = new AtomicInteger();
    int pausedBarrierCount = WORKER_COUNT * PAUSED_CHECKPOINT;
    ScriptedRun.runSeeds(
        ScriptedRun.createSettings(
            new ClusterSettings(1, WORKER_COUNT, 1, 16 << 20, 0, limitBytes),
            /* parallelism= */ WORKER_COUNT,
            /* minWorkerCount= */ WORKER_COUNT,
            /* partitionCount= */ WORKER_COUNT,
            Duration.ofSeconds(1),
            /* entryCount= */ 3000),
        run -> {
          barrierCount.set(0);
          run.cluster.addObserver(
              step -> {
                if (step == ProtocolStep.BARRIER_INJECTED
                    && barrierCount.incrementAndGet() == pausedBarrierCount)
                  run.cluster.pauseNode("worker1", PAUSE);
              });
        },
        run -> {
          List<String> names = new ArrayList<>();
          run.cluster
              .getStoredObjects()
              .setWriteObserver(
                  name -> {
                    if (barrierCount.get() == pausedBarrierCount) names.add(name);
                  });
          run.waitUntil("the pause", () -> barrierCount.get() >= pausedBarrierCount);
          run.loop.sleepFor(PAUSE.toNanos() / 2);

          assertThat(names.stream().anyMatch(name -> name.contains("bundle-")))
              .isEqualTo(expectsUpload);
          run.waitForOutputOfReadableInput();
        });
  }
}
