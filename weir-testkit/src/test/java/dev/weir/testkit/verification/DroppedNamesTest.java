package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static dev.weir.testkit.verification.CountingCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A version that has added the source "second" and the function "total" is rolled back. */
final class DroppedNamesTest {
  private static final Map<String, String> EXTENDED =
      Map.of("second-input", "second", "second-function", "true");
  private static final List<String> OPTIONAL_FLAGS =
      List.of("second-input", "second-function", "second-state");
  private static final Duration DELAY = Duration.ofSeconds(20);

  private final CountingCluster run = new CountingCluster(0);
  private final SimulatedSource<Long> second = run.cluster.addSource(false);

  @AfterEach
  void closeCluster() {
    run.close();
  }

  @Test
  void rollsBackWithExactOutputOnlyIfAllAreNamed() {
    runExtendedJob(
        () -> {
          assertThatThrownBy(() -> upgradeJob(Map.of())).hasMessageContaining("--drop-saved total");
          assertThatThrownBy(() -> upgradeJob(Map.of(), "total", "secnd"))
              .hasMessageContaining("--drop-saved second");
          assertThatThrownBy(() -> upgradeJob(Map.of(), "total", "second", "counter"))
              .hasMessageContaining("still has");

          upgradeJob(Map.of(), "total", "second");
          run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
          run.waitForRows(run.getSink(), 2 * KEY_COUNT);

          // After a checkpoint, the names are those of a new source and a new function.
          upgradeJob(EXTENDED);
          run.sleepFor(DELAY);
          assertThat(readTotals()).containsExactly(1L, 2L, 3L, 1L, 2L, 3L);
        });
  }

  @Test
  void keepsDroppedStateUntilNextCheckpoint() {
    runExtendedJob(
        () -> {
          run.stopJob();
          // No attempt starts while the job needs a second worker.
          resumeJob(createSubmission(Map.of(), 2, "total", "second"));
          run.cancelJob();
          resumeJob(createSubmission(Map.of(), 2));
          run.cancelJob();

          resumeJob(createSubmission(EXTENDED, 1));
          second.addPartition(CountingCluster.listEntries(3, 4), 1, 1);
          run.sleepFor(DELAY);
          assertThat(readTotals()).containsExactly(1L, 2L, 3L, 4L);
        });
  }

  @Test
  void rollsBackVersionThatAddedState() {
    run.runScript(
        () -> {
          upgradeJob(Map.of("second-state", "true"));
          run.sleepFor(DELAY);
          run.stopJob();
          assertThatThrownBy(() -> resumeJob(createSubmission(Map.of(), 1)))
              .hasMessageContaining("--drop-saved counter/second");
          assertThatThrownBy(() -> resumeJob(createSubmission(Map.of(), 1, "counter/count")))
              .hasMessageContaining("still has");

          resumeJob(createSubmission(Map.of(), 2, "counter/second"));
          run.cancelJob();
          resumeJob(createSubmission(Map.of(), 1));
          run.addNumbers(KEY_COUNT, 2 * KEY_COUNT, Duration.ofMillis(1));
          run.waitForRows(run.getSink(), 2 * KEY_COUNT);
        });
  }

  @Test
  void refusesDropWithoutOtherChangeUnlessItIsApplied() {
    runExtendedJob(
        () -> {
          assertThatThrownBy(() -> upgradeJob(EXTENDED, "total")).hasMessageContaining("still has");
          assertThatThrownBy(() -> resumeJob(createSubmission(EXTENDED, 1, "counter/count")))
              .hasMessageContaining("already running");

          upgradeJob(Map.of(), "total", "second");
          run.sleepFor(DELAY);
          long epoch = run.readRecord().epoch();
          resumeJob(createSubmission(Map.of(), 1, "total", "second"));
          assertThat(run.readRecord().epoch()).isEqualTo(epoch);
        });
  }

  @Test
  void refusesSubmissionThatOmitsFlag() {
    runExtendedJob(
        () -> {
          JobSubmission omission =
              createSubmission(Map.of(), 1).withDroppedNames(List.of("total", "second"));
          assertThatThrownBy(() -> run.sendRequest(control -> control.upgradeJob(omission)))
              .hasMessageContaining("which the submission omits");
        });
  }

  private void runExtendedJob(Runnable script) {
    run.sourcesByName.put("second", second);
    run.runScript(
        () -> {
          second.addPartition(CountingCluster.listEntries(0, 3), 1, 3);
          upgradeJob(EXTENDED);
          run.waitForStatus(_ -> readTotals().size() == 3);
          script.run();
        });
  }

  private List<Object> readTotals() {
    return CountingCluster.readRows(run.getSink(), "second-rows").stream()
        .map(List::getLast)
        .toList();
  }

  private void upgradeJob(Map<String, String> flags, String... droppedNames) {
    JobSubmission submission = createSubmission(flags, 1, droppedNames);
    run.sendRequest(control -> control.upgradeJob(submission).thenApply(_ -> true));
  }

  private void resumeJob(JobSubmission submission) {
    run.sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
  }

  private static JobSubmission createSubmission(
      Map<String, String> flags, int minWorkerCount, String... droppedNames) {
    return new JobSubmission(
            JOB_NAME,
            new JobDefinition(JOB_NAME, null, flags, "/", Map.of()),
            new JobSettings(minWorkerCount, 1000, minWorkerCount, Map.of()),
            true,
            null)
        .withDroppedNames(
            Stream.concat(Stream.of(droppedNames), OPTIONAL_FLAGS.stream().map("flag:"::concat))
                .toList());
  }
}
