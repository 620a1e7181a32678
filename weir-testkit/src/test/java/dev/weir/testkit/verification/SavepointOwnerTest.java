package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.SavepointSchedule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export's release never deletes a savepoint that another request was given too. */
final class SavepointOwnerTest {
  private final CountingCluster run = new CountingCluster(16 << 20);

  @AfterEach
  void closeCluster() {
    run.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"savepoint first", "savepoint last", "second export", "schedule"})
  void keepsCheckpointThatIsSharedDuringAWorkersRestart(String rival) {
    run.runScript(
        () -> {
          ClusterControl leader = run.sendRequest(CompletableFuture::completedFuture);
          run.cluster.crashNode("worker0", Duration.ofSeconds(5).toNanos());
          run.sleepFor(Duration.ofSeconds(2));
          if (rival.equals("savepoint first")) {
            var _ = leader.createSavepoint(JOB_NAME);
          }
          run.sleepFor(Duration.ofMillis(100));
          CompletableFuture<Long> export = leader.createSavepoint(JOB_NAME, "export");
          run.sleepFor(Duration.ofMillis(100));
          var _ =
              switch (rival) {
                case "savepoint last" -> leader.createSavepoint(JOB_NAME);
                case "second export" -> leader.createSavepoint(JOB_NAME, "second");
                case "schedule" ->
                    leader.setSchedule(JOB_NAME, new SavepointSchedule(3_600_000, 1, null));
                default -> export;
              };
          run.sleepFor(Duration.ofSeconds(30));
          long rivalSavepoint =
              rival.equals("schedule")
                  ? run.readRecord().scheduled().savepoints().getFirst()
                  : export.join();

          releaseSavepoints("export");
          assertThat(listSavepoints()).containsExactly(rivalSavepoint);
          releaseSavepoints("second");
          assertThat(listSavepoints()).hasSize(rival.equals("second export") ? 0 : 1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSavepointOfAStop(boolean isExportFirst) {
    run.runScript(
        () -> {
          run.waitForStatus(status -> status.publishedCheckpoint() == status.latestCheckpoint());
          run.cancelJob();
          if (!isExportFirst) run.stopJob();
          long savepoint = createOwnedSavepoint();
          assertThat(run.stopJob()).isEqualTo(savepoint);

          releaseSavepoints("export");
          assertThat(listSavepoints()).containsExactly(savepoint);
        });
  }

  @Test
  void releasesTheSavepointsOfAllAttemptsAfterAChangeOfLeader() {
    run.runScript(
        () -> {
          createOwnedSavepoint();
          run.cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofSeconds(20));
          createOwnedSavepoint();
          assertThat(listSavepoints()).hasSize(2);

          releaseSavepoints("export");
          assertThat(listSavepoints()).isEmpty();
        });
  }

  private long createOwnedSavepoint() {
    return run.sendRequest(control -> control.createSavepoint(JOB_NAME, "export"));
  }

  private void releaseSavepoints(String ownerId) {
    run.sendRequest(control -> control.releaseSavepoints(JOB_NAME, ownerId).thenApply(_ -> true));
  }

  private List<Long> listSavepoints() {
    return run.waitForStatus(_ -> true).savepoints();
  }
}
