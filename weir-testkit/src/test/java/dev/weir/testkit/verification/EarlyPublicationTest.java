package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.JobState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class EarlyPublicationTest {
  private static final long PERMANENT_NANOS = Duration.ofDays(1).toNanos();

  /** The outage of the input keeps the source tasks from being restored. */
  @Test
  void publishesSavedCheckpointsWhileTasksAreRestored() {
    ScriptedRun.runSeeds(
        ScriptedRun.createSettings(3, 1, 3, Duration.ofSeconds(1), 3000),
        run -> {
          run.cluster.getService("sink").freezeServer(Duration.ofSeconds(4).toNanos());
          run.loop.sleepFor(Duration.ofMillis(3500).toNanos());
          long savedCheckpoint = run.getJobStatus().latestCheckpoint();
          assertThat(run.job.findLastCommit().orElseThrow().checkpoint())
              .isLessThan(savedCheckpoint);

          run.cluster.getService("source").freezeServer(PERMANENT_NANOS);
          run.cluster.crashNode("worker1", PERMANENT_NANOS);
          run.waitUntil(
              "the publication of checkpoint " + savedCheckpoint,
              () -> run.job.findLastCommit().orElseThrow().checkpoint() >= savedCheckpoint);
          assertThat(run.getJobStatus().state()).isEqualTo(JobState.RESTORING);
        });
  }
}
