package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.Source;
import dev.weir.runtime.control.JobState;
import dev.weir.state.storage.ObjectInfo;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The snapshot store loses a job's manifests just when the input gets a new partition. */
final class LostManifestTest {
  private static final int ROWS_PER_PARTITION = 100;

  private final CopyingCluster run = new CopyingCluster(2);

  /** Each runs after one discovery of partitions that has found the last added one. */
  private final Queue<Runnable> discoveryActions = new ArrayDeque<>();

  private boolean isOutputAhead;

  @Test
  void continuesFromTheManifestOfTheLeader() {
    runJob(
        List.of(this::deleteManifests),
        () -> {
          run.waitForRows(2 * ROWS_PER_PARTITION);
          assertThat(run.getStatus().recoveries())
              .noneMatch(recovery -> recovery.cause().contains("has no object"));
        });
  }

  @Test
  void haltsIfItAlsoNeedsAnEarlierManifest() {
    runJob(listActionsOfSecondPartition(this::deleteManifests), () -> assertHalt("has no object"));
  }

  /** The collector of a copy of the job's state has deleted the manifests. */
  @Test
  void namesTheOutputIfItIsAhead() {
    run.sink =
        CopyingCluster.interceptMethod(
            Sink.class,
            run.output,
            "readLastCommit",
            (_, original) ->
                ((Optional<?>) original.call())
                    .map(CommitRecord.class::cast)
                    .map(isOutputAhead ? LostManifestTest::advanceCommit : Function.identity()));
    runJob(
        listActionsOfSecondPartition(
            () -> {
              deleteManifests();
              isOutputAhead = true;
            }),
        () -> assertHalt("is ahead of the state"));
  }

  private static CommitRecord advanceCommit(CommitRecord commit) {
    return new CommitRecord(
        commit.checkpoint() + 100, commit.offsets(), List.of(), commit.jobId(), commit.epoch());
  }

  /**
   * The preparation's discovery is the second. It is followed by a further partition, which only a
   * source with event time finds before the next save.
   */
  private List<Runnable> listActionsOfSecondPartition(Runnable lastAction) {
    run.hasEventTime = true;
    return List.of(() -> {}, this::addPartition, lastAction);
  }

  private void assertHalt(String expectedText) {
    assertThat(run.waitForStatus(job -> job.state() == JobState.HALTED).message())
        .contains(expectedText);
  }

  private void runJob(List<Runnable> actions, Runnable script) {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "discoverPartitions",
            (_, original) -> {
              List<?> partitions = (List<?>) original.call();
              if (partitions.size() == run.input.getPartitionCount() && !discoveryActions.isEmpty())
                discoveryActions.remove().run();
              return partitions;
            });
    run.runScript(
        () -> {
          addPartition();
          run.submitJob(2);
          run.waitForRows(ROWS_PER_PARTITION);
          addPartition();
          discoveryActions.addAll(actions);
          script.run();
          assertThat(discoveryActions).isEmpty();
        });
  }

  private void addPartition() {
    int firstNumber = run.input.getPartitionCount() * ROWS_PER_PARTITION;
    run.input.addPartition(
        CountingCluster.listEntries(firstNumber, firstNumber + ROWS_PER_PARTITION), 1, 1);
  }

  private void deleteManifests() {
    var objects = run.cluster.getStoredObjects();
    objects.deleteObjects(
        objects.listObjects("").stream()
            .map(ObjectInfo::name)
            .filter(name -> name.contains("-manifest-"))
            .toList());
  }
}
