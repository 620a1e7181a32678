package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's declared heap fits or is refused, and no job takes another's. */
final class HeapReservationTest {
  private static final String JOB_NAME = CopyingCluster.JOB_NAME;

  private CopyingCluster run = new CopyingCluster(2);

  @Test
  void refusesJobUntilAnotherEnds() {
    runWithCapacities(
        List.of(32, 32),
        () -> {
          submitJob("first", 20, 1);
          assertRefused(() -> submitJob("second", 13, 1), "13 MiB", "has 12 MiB", "--job-memory");
          submitJob("third", 12, 1);
          assertRunningJobs("first", "third");
          run.sendRequest(control -> control.stopJob("first"));
          submitJob("second", 13, 1);
          assertRefused(() -> submitJob("first", 20, 1), "20 MiB", "has 7 MiB");
          assertRunningJobs("second", "third");
        });
  }

  @Test
  void acceptsOnlyThoseConcurrentSubmissionsThatFit() {
    runWithCapacities(
        List.of(32, 32),
        () -> {
          ClusterControl leader = run.getLeader();
          Map<String, CompletableFuture<Void>> resultsByName = new HashMap<>();
          for (int index = 0; index < 8; index++)
            resultsByName.put(
                "job" + index, leader.submitJob(createSubmission("job" + index, 2, 12, 1)));
          run.sleepFor(Duration.ofSeconds(10));
          assertThat(resultsByName.values()).allMatch(CompletableFuture::isDone);
          resultsByName.values().removeIf(CompletableFuture::isCompletedExceptionally);
          assertThat(resultsByName).hasSize(2);
          assertRunningJobs(resultsByName.keySet().toArray(String[]::new));
        });
  }

  @Test
  void acceptsOneOfTwoConcurrentRescales() {
    runWithCapacities(
        List.of(32, 32),
        () -> {
          submitJob("first", 8, 1);
          submitJob("second", 8, 1);
          ClusterControl leader = run.getLeader();
          List<CompletableFuture<Void>> results =
              List.of(leader.rescaleJob("first", 68), leader.rescaleJob("second", 68));
          assertRunningJobs("first", "second");
          assertThat(results).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
        });
  }

  @Test
  void refusesRescaleAndUpgradeAboveCapacity() {
    runWithCapacities(
        List.of(16, 16),
        () -> {
          run.submitJob(24);
          assertRefused(
              () -> run.sendRequest(control -> control.rescaleJob(JOB_NAME, 65)),
              "17 MiB",
              "--parallelism");
          assertRefused(() -> upgradeJob(65), "17 MiB", "--parallelism");
          assertRunningJobs(JOB_NAME);
          assertThat(listTaskCounts()).containsExactly(12, 12);
          upgradeJob(64);
          run.waitForRows(1000);
          assertThat(listTaskCounts()).containsExactly(32, 32);
        });
  }

  @Test
  void keepsEarlierJobsOnWorkersWithUnequalHeaps() {
    runWithCapacities(
        List.of(96, 32, 32),
        () -> {
          submitJob("first", 20, 1);
          submitJob("second", 10, 2);
          assertRefused(() -> submitJob("third", 12, 2), "worker1 has 2 MiB");
          submitJob("third", 12, 1);
          assertRefused(
              () ->
                  run.sendRequest(
                      control -> control.upgradeJob(createSubmission("second", 2, 13, 2))),
              "13 MiB");
          // The larger reservation becomes the last, and fits only on the first worker.
          run.sendRequest(control -> control.upgradeJob(createSubmission("first", 2, 70, 1)));
          assertRunningJobs("first", "second", "third");
          for (String nodeName : List.of("worker0", run.getLeaderName(), "worker1")) {
            run.cluster.restartNode(nodeName, Duration.ofSeconds(5));
            assertRunningJobs("first", "second", "third");
          }
        });
  }

  @Test
  void keepsJobsRunningWhenSmallWorkerJoins() {
    runWithCapacities(
        List.of(96, 96, 16),
        () -> {
          run.cluster.restartNode("worker2", Duration.ofSeconds(20));
          run.sleepFor(Duration.ofSeconds(5));
          submitJob("first", 60, 1);
          submitJob("second", 10, 2);
          assertRunningJobs("first", "second");
          assertRunningJobs("first", "second");
          assertThat(listTaskCounts()).containsExactly(2, 2, 0);
          assertThat(run.client.findJobStatus("second").orElseThrow().epoch()).isOne();
        });
  }

  @Test
  void waitsWhileOnlySmallWorkerRemains() {
    runWithCapacities(
        List.of(32, 4),
        () -> {
          run.submitJob(2);
          assertRunningJobs(JOB_NAME);
          run.cluster.restartNode("worker0", Duration.ofSeconds(50));
          assertWaitsForHeap();
          run.cluster.restartNode(run.getLeaderName(), Duration.ofSeconds(1));
          assertWaitsForHeap();
          run.waitForRows(1000);
        });
  }

  @Test
  void refusesDrainOfWorkerWhoseHeapIsNeededJustAfterFailover() {
    runWithCapacities(
        List.of(32, 4, 32),
        () -> {
          run.submitJob(2);
          assertRunningJobs(JOB_NAME);
          run.cluster.restartNode(run.getLeaderName(), Duration.ofSeconds(30));
          run.cluster.restartNode("worker2", Duration.ofHours(1));
          run.sleepFor(Duration.ofMillis(1));
          run.waitForStatus(_ -> true);
          assertRefused(() -> run.sendRequest(control -> control.drainWorker("worker0")), "heap");
          run.waitForRows(1000);
        });
  }

  @Test
  void usesDrainedWorkerOnlyAsLastResort() {
    runWithCapacities(
        List.of(32, 32, 4),
        () -> {
          run.submitJob(2);
          run.sendRequest(control -> control.drainWorker("worker1"));
          assertRunningJobs(JOB_NAME);
          assertThat(listTaskCounts()).containsExactly(2, 0, 0);
          run.cluster.restartNode("worker0", Duration.ofSeconds(40));
          assertRunningJobs(JOB_NAME);
          assertThat(listTaskCounts()).containsExactly(2, 0);
          assertRefused(() -> submitJob("added", 8, 1), "worker2");
          run.waitForRows(1000);
          assertThat(listTaskCounts()).containsExactly(2, 0, 0);
        });
  }

  @Test
  void usesQuarantinedWorkerWhoseHeapIsNeeded() {
    runWithCapacities(
        List.of(32, 32, 4),
        () -> {
          submitJob("first", 8, 2);
          for (int index = 0; index < 4; index++) {
            run.cluster.resetConnections("worker0", "worker1");
            run.sleepFor(Duration.ofSeconds(3));
          }
          assertRunningJobs("first");
          assertThat(listTaskCounts()).containsExactly(1, 1, 0);

          // Only a quarantine that is still in effect leaves a worker with enough heap unused.
          run.sendRequest(control -> control.upgradeJob(createSubmission("first", 2, 8, 1)));
          assertRunningJobs("first");
          assertThat(listTaskCounts()).containsExactlyInAnyOrder(2, 0, 0);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void excludesWorkerWithoutStoreAlthoughLaterJobNeedsIt(boolean isSubmittedBeforeCut) {
    runWithCapacities(
        List.of(32, 32),
        () -> {
          submitJob(JOB_NAME, 20, 1);
          if (isSubmittedBeforeCut) submitJob("second", 12, 2);
          run.sleepFor(Duration.ofSeconds(5));
          run.cluster.getService("objects").startOutage("worker1", Duration.ofHours(1).toNanos());
          run.sleepFor(Duration.ofSeconds(35));
          assertPublishes(JOB_NAME);
          if (!isSubmittedBeforeCut) submitJob("second", 12, 2);
          run.sleepFor(Duration.ofSeconds(10));
          assertPublishes(JOB_NAME);
          run.waitForRows(1000);
        });
  }

  @Test
  void blamesWorkersAndNotHeapForUpgradeThatLacksWorkers() {
    runWithCapacities(
        List.of(32, 32),
        () -> {
          submitJob(JOB_NAME, 8, 1);
          assertThatThrownBy(
                  () ->
                      run.sendRequest(
                          control -> control.upgradeJob(createSubmission(JOB_NAME, 2, 8, 3))))
              .hasMessageContaining("2 workers are available")
              .hasMessageNotContaining("heap");
          assertPublishes(JOB_NAME);
        });
  }

  @Test
  void checksRescaleThatPrecedesTheWorkersOfANewLeader() {
    runWithCapacities(
        List.of(32),
        () -> {
          submitJob(JOB_NAME, 8, 1);
          run.cluster.pauseNode("worker0", Duration.ofSeconds(6));
          run.cluster.crashNode(run.getLeaderName(), Duration.ofDays(1).toNanos());
          run.sleepFor(Duration.ofSeconds(4));
          assertThat(run.client.findStatus().orElseThrow().workers()).isEmpty();

          assertThatThrownBy(() -> run.sendRequest(control -> control.rescaleJob(JOB_NAME, 200)))
              .hasMessageContaining("Lower --parallelism");
          assertPublishes(JOB_NAME);
        });
  }

  /** A worker's capacity, in MiB, is half of its heap. */
  private void runWithCapacities(List<Integer> capacities, Runnable script) {
    run = new CopyingCluster(capacities.size());
    for (int index = 0; index < capacities.size(); index++)
      run.cluster.setWorkerHeap("worker" + index, (2L * capacities.get(index)) << 20);
    run.runScript(
        () -> {
          run.addNumbers(1000, Duration.ofSeconds(100));
          script.run();
        });
  }

  private JobSubmission createSubmission(
      String name, int parallelism, long memoryMebibytes, int minWorkerCount) {
    if (!name.equals(JOB_NAME))
      run.sinksByDirectory.computeIfAbsent(
          "/" + name, _ -> run.cluster.addSink(new SimulatedSink.Settings(1, false, 1)));
    return new JobSubmission(
        name,
        new JobDefinition(name, null, Map.of(), "/" + name, Map.of()),
        new JobSettings(parallelism, 1000, minWorkerCount, Map.of(), memoryMebibytes << 20),
        false,
        null);
  }

  private void submitJob(String name, long memoryMebibytes, int minWorkerCount) {
    run.sendRequest(
        control -> control.submitJob(createSubmission(name, 2, memoryMebibytes, minWorkerCount)));
  }

  private void upgradeJob(int parallelism) {
    run.sendRequest(
        control -> control.upgradeJob(CopyingCluster.createSubmission(parallelism, Map.of())));
  }

  private static void assertRefused(Runnable request, String... expectedParts) {
    assertThatThrownBy(request::run).hasMessageContainingAll(expectedParts);
  }

  private void assertRunningJobs(String... names) {
    run.sleepFor(Duration.ofSeconds(20));
    for (String name : names) assertPublishes(name);
    assertThat(run.client.findStatus().orElseThrow().jobs())
        .filteredOn(status -> status.state() == JobState.RUNNING)
        .extracting(JobStatus::name)
        .containsExactlyInAnyOrder(names);
  }

  private void assertWaitsForHeap() {
    run.sleepFor(Duration.ofSeconds(20));
    assertThat(run.getStatus().state()).isEqualTo(JobState.WAITING);
    assertThat(run.getStatus().message()).contains("waits for heap", "--job-memory");
    assertThat(listTaskCounts()).containsExactly(0);
  }

  private void assertPublishes(String name) {
    long checkpoint = run.client.findJobStatus(name).orElseThrow().publishedCheckpoint();
    run.sleepFor(Duration.ofSeconds(3));
    assertThat(run.client.findJobStatus(name).orElseThrow().publishedCheckpoint())
        .as(name)
        .isGreaterThan(checkpoint);
  }

  private List<Integer> listTaskCounts() {
    return run.client.findStatus().orElseThrow().workers().stream()
        .map(ClusterStatus.WorkerStatus::taskCount)
        .toList();
  }
}
