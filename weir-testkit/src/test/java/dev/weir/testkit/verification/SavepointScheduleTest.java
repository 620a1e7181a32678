package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.SavepointSchedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A schedule keeps its pace through faults, and deletes only its own savepoints. */
final class SavepointScheduleTest {
  private static final long INTERVAL_MILLIS = 10_000;

  private final CountingCluster run = new CountingCluster(0);

  @AfterEach
  void closeCluster() {
    run.close();
  }

  @Test
  void keepsTheLatestSavepointsAndThoseOfOperatorsThroughCrashes() {
    run.runScript(
        () -> {
          long manual = run.createSavepoint();
          setSchedule(new SavepointSchedule(INTERVAL_MILLIS, 3, null));
          for (String node : List.of("coordinator0", "worker0", "coordinator0")) {
            run.sleepFor(Duration.ofSeconds(14));
            run.cluster.crashNode(node, Duration.ofMillis(200).toNanos());
          }
          run.sleepFor(Duration.ofSeconds(15));
          setSchedule(null);
          run.sleepFor(Duration.ofSeconds(2));

          List<CheckpointRef> savepoints = run.readRecord().checkpoints().savepoints();
          assertThat(savepoints).hasSize(4);
          assertThat(savepoints.getFirst().checkpoint()).isEqualTo(manual);
          for (int index = 2; index < 4; index++)
            assertThat(
                    savepoints.get(index).triggerEpochMillis()
                        - savepoints.get(index - 1).triggerEpochMillis())
                .isBetween(INTERVAL_MILLIS, 2 * INTERVAL_MILLIS);
          run.sleepFor(Duration.ofSeconds(30));
          assertThat(run.readRecord().checkpoints().savepoints()).isEqualTo(savepoints);
        });
  }

  @Test
  void keepsAScheduledSavepointThatAnOperatorWasGivenToo() {
    run.runScript(
        () -> {
          setSchedule(new SavepointSchedule(INTERVAL_MILLIS, 1, null));
          run.loop.waitUntil(
              () -> !run.readRecord().scheduled().savepoints().isEmpty(), Duration.ofMinutes(1));
          long scheduled = run.readRecord().scheduled().savepoints().getFirst();
          run.sleepFor(Duration.ofMillis(200));
          run.cancelJob();
          assertThat(run.stopJob()).isEqualTo(scheduled);
          run.resumeJob();
          run.sleepFor(Duration.ofSeconds(35));

          assertThat(run.waitForStatus(_ -> true).savepoints()).hasSize(2).startsWith(scheduled);
        });
  }

  @Test
  void reportsAFailedBackupUntilItsRepetitionSucceeds(@TempDir Path directory) throws IOException {
    Path target = Files.createFile(directory.resolve("target"));
    run.runScript(
        () -> {
          BackupRequest backup = new BackupRequest(target.toString(), JOB_NAME, null, 2);
          setSchedule(new SavepointSchedule(INTERVAL_MILLIS, 2, backup));
          JobStatus failing =
              run.waitForStatus(status -> status.message().contains("scheduled backup has failed"));
          assertThat(failing.isDegraded()).isTrue();
          assertThat(target.toFile().delete()).isTrue();
          run.sleepFor(Duration.ofSeconds(95));
          setSchedule(new SavepointSchedule(100 * INTERVAL_MILLIS, 2, backup));
          run.sleepFor(Duration.ofSeconds(5));

          assertThat(run.waitForStatus(_ -> true).message()).doesNotContain("backup");
          assertThat(run.readRecord().scheduled().backupCheckpoint())
              .isGreaterThanOrEqualTo(run.readRecord().scheduled().savepoints().getLast());
          assertThat(target.resolve("jobs/_backup-counts/backups").toFile().list()).hasSize(2);
        });
  }

  private void setSchedule(SavepointSchedule schedule) {
    run.sendRequest(control -> control.setSchedule(JOB_NAME, schedule).thenApply(_ -> true));
  }
}
