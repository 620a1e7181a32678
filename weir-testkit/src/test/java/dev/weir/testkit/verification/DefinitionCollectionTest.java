package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CopyingCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.MemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deletion of a refused definition takes effect after that definition has become current. */
final class DefinitionCollectionTest {
  private static final JobSubmission SUBMISSION =
      new JobSubmission(
          JOB_NAME,
          new JobDefinition(JOB_NAME, null, Map.of(), "/other", Map.of()),
          CopyingCluster.createSubmission(1, Map.of()).settings(),
          false,
          null);

  private final CopyingCluster run = new CopyingCluster(1);
  private final MemoryObjectStore objects = run.cluster.getStoredObjects();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverDependsOnCopyWithPendingDeletion(boolean changesLeader) {
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.submitJob(1);
          run.waitForRows(10);
          objects.setRefusesDeletions(true);
          assertThatThrownBy(() -> run.sendRequest(control -> control.submitJob(SUBMISSION)))
              .hasMessageContaining("already running");
          run.waitForStatus(_ -> listCopies().stream().anyMatch(objects::isDeletionRequested));
          List<String> oldCopies = listCopies();
          List<String> garbage = oldCopies.stream().filter(objects::isDeletionRequested).toList();
          if (changesLeader) {
            long checkpoint = run.getStatus().publishedCheckpoint();
            run.cluster.restartNode(run.getLeaderName(), Duration.ofSeconds(20));
            run.waitForStatus(status -> status.publishedCheckpoint() >= checkpoint);
          }
          run.sendRequest(control -> control.upgradeJob(SUBMISSION));

          // The repetition must repair the new copy, although the garbage is still intact.
          listCopies().stream()
              .filter(name -> !oldCopies.contains(name))
              .forEach(objects::invertContent);
          run.sendRequest(control -> control.upgradeJob(SUBMISSION));
          objects.deleteObjects(garbage);

          assertThat(
                  run.client.sendRequest(
                      control -> control.getSubmission(JOB_NAME), Duration.ofMinutes(1)))
              .map(JobSubmission::definition)
              .contains(SUBMISSION.definition());
        });
  }

  /** The upgrade's manifests have an epoch and numbers that the restored record reaches too. */
  @Test
  void keepsDefinitionOfCheckpointThatRestoredMetadataLacks() {
    run.runScript(
        () -> {
          run.addNumbers(1000, Duration.ofMinutes(3));
          run.submitJob(1);
          run.waitForStatus(status -> status.publishedCheckpoint() > 1);
          var backup = run.cluster.getMetadata().createBackup();
          run.sendRequest(control -> control.upgradeJob(SUBMISSION));
          long savepoint = run.getStatus().publishedCheckpoint();
          run.waitForStatus(status -> status.publishedCheckpoint() > savepoint);
          List<String> copies = listCopies();
          restartNodes();
          run.sleepFor(Duration.ofSeconds(10));
          run.cluster.getMetadata().restoreBackup(backup);
          // Each leader starts an attempt, which cannot halt while the store is unreachable.
          for (String node : List.of("coordinator0", "coordinator1"))
            run.cluster.getService("objects").startOutage(node, Duration.ofSeconds(70).toNanos());
          run.sleepFor(Duration.ofSeconds(35));
          restartNodes();
          run.sleepFor(Duration.ofMinutes(3));

          assertThat(listCopies()).hasSize(2).isEqualTo(copies);
        });
  }

  private void restartNodes() {
    for (String node : List.of("coordinator0", "coordinator1", "worker0"))
      run.cluster.restartNode(node, Duration.ofSeconds(20));
  }

  private List<String> listCopies() {
    return objects.listObjects("").stream()
        .map(ObjectInfo::name)
        .filter(name -> name.contains(JobRecord.DEFINITION_PREFIX))
        .toList();
  }
}
