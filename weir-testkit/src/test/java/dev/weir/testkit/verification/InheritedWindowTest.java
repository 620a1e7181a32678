package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new attempt must not begin with the send window of a new job. All durations are virtual. */
final class InheritedWindowTest {
  private static final int RECORDS_PER_SECOND = 10_000;
  private static final int INITIAL_WINDOW_RECORD_COUNT = 300;
  private static final Duration INPUT_TIME = Duration.ofSeconds(25);

  /** The only source task sends to a worker that returns credit only every 300 ms. */
  @ParameterizedTest
  @ValueSource(strings = {"upgrade", "replace"})
  void sendsMoreThanInitialWindowInFirstRoundTrip(String change) {
    CopyingCluster run = new CopyingCluster(3);
    AtomicInteger processedCount = new AtomicInteger();
    run.recordObserver = _ -> processedCount.incrementAndGet();
    run.runScript(
        () -> {
          run.input.addPartition(
              CountingCluster.listEntries(0, RECORDS_PER_SECOND * INPUT_TIME.toSeconds()),
              INPUT_TIME.toNanos(),
              1000);
          run.submitJob(2);
          for (int index = 0; index < 100; index++)
            run.loop.scheduleAction(
                Duration.ofMillis(300L * index).toNanos(),
                () -> run.cluster.pauseNode("worker1", Duration.ofMillis(296)));
          run.sleepFor(Duration.ofSeconds(12));
          long epoch = run.getStatus().epoch();
          if (change.equals("replace")) {
            var _ = run.cluster.shutDownNode("worker0", Duration.ofDays(1));
          } else {
            var _ =
                run.getLeader()
                    .upgradeJob(
                        new JobSubmission(
                            CopyingCluster.JOB_NAME,
                            new JobDefinition(
                                CopyingCluster.JOB_NAME, null, Map.of(), "/next", Map.of()),
                            new JobSettings(2, 1000, 1, Map.of()),
                            false,
                            null));
          }
          run.waitForStatus(status -> status.epoch() > epoch);
          int startCount = processedCount.get();
          assertThat(run.loop.waitUntil(() -> processedCount.get() > startCount, INPUT_TIME))
              .isTrue();
          run.sleepFor(Duration.ofMillis(300));

          assertThat(processedCount.get() - startCount)
              .isGreaterThan(2 * INITIAL_WINDOW_RECORD_COUNT);
        });
  }
}
