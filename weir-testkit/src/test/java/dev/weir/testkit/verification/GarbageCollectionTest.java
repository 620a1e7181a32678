package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.MemoryObjectStore;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A snapshot store that refuses only deletions, as MinIO does while some of its servers are down.
 */
final class GarbageCollectionTest {
  /** There is no standby, whose warm-up would also list and delete objects. */
  private static final ScenarioSettings SETTINGS =
      ScriptedRun.createSettings(
          new ClusterSettings(1, 2, 1, 16 << 20, 0, 64 << 20), 2, 1, 1, Duration.ofSeconds(1), 500);

  @Test
  void backsOffWhileDeletionsFailAndCollectsAllGarbageAfterwards() {
    ScriptedRun.runSeeds(
        SETTINGS,
        run -> {
          long epoch = run.getJobStatus().epoch();
          MemoryObjectStore objects = run.cluster.getStoredObjects();
          objects.setRefusesDeletions(true);

          // The delays are 1 s plus 25 ms, 50 ms and so on: the 13th attempt comes after 114 s.
          assertThat(countRequests(run, Duration.ofMinutes(2)).get("list")).isBetween(10, 13);
          assertThat(run.getJobStatus().message()).contains("The snapshot store is growing");
          run.waitForOutputOfReadableInput();
          assertThat(countRequests(run, Duration.ofMinutes(5)).get("list"))
              .as("one retry each minute")
              .isBetween(4, 5);

          objects.setRefusesDeletions(false);
          run.loop.sleepFor(Duration.ofSeconds(65).toNanos());
          assertThat(run.getJobStatus().message()).doesNotContain("growing");
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
          run.checkCompletion();
        });
  }

  @Test
  void resetsTheBackoffAfterASuccess() {
    ScriptedRun.runSeeds(
        SETTINGS,
        run -> {
          MemoryObjectStore objects = run.cluster.getStoredObjects();
          for (int outage = 0; outage < 2; outage++) {
            objects.setRefusesDeletions(true);
            assertThat(countRequests(run, Duration.ofSeconds(20)).get("delete")).isBetween(7, 10);
            objects.setRefusesDeletions(false);
            run.waitUntil("a collection", () -> !run.getJobStatus().message().contains("growing"));
          }
        });
  }

  private static Map<String, Integer> countRequests(ScriptedRun run, Duration duration) {
    run.cluster.getStoredObjects().takeRequestCounts();
    run.loop.sleepFor(duration.toNanos());
    return run.cluster.getStoredObjects().takeRequestCounts();
  }
}
