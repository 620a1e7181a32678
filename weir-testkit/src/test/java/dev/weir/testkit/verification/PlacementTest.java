package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.testkit.simulation.ClusterSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Tasks go to the workers whose disk caches hold their state. */
final class PlacementTest {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private static final int PARALLELISM = 12;

  @Test
  void keepsPlacementWhenAllProcessesRestartInAnyOrder() {
    runSeeds(
        run -> {
          List<String> owners = run.listTaskOwners();
          long epoch = run.getJobStatus().epoch();
          restartAllProcesses(run, Duration.ofMillis(1500));
          run.waitForOutputAfterEpoch(epoch);

          assertThat(run.listTaskOwners()).isEqualTo(owners);
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
        });
  }

  /** The worker that has returned has the oldest cache of its tasks, and is not settled yet. */
  @Test
  void keepsWorkersAndPrimaryThroughChangeOfLeader() {
    runSeeds(
        run -> {
          long firstEpoch = run.getJobStatus().epoch();
          run.cluster.pauseNode(
              run.job.getProtocolChecker().getPrimaryName(), Duration.ofSeconds(3));
          run.waitForOutputAfterEpoch(firstEpoch);
          run.loop.sleepFor(Duration.ofSeconds(3).toNanos());
          List<String> owners = run.listTaskOwners();
          String primary = run.job.getProtocolChecker().getPrimaryName();
          long epoch = run.getJobStatus().epoch();

          run.cluster.crashNode(run.getLeaderName(), Duration.ofMinutes(1).toNanos());
          run.waitForOutputAfterEpoch(epoch);

          assertThat(run.listTaskOwners()).isEqualTo(owners);
          assertThat(run.job.getProtocolChecker().getPrimaryName()).isEqualTo(primary);
          run.waitForOutputOfAllWorkers();
        });
  }

  @Test
  void returnsTasksToWorkersThatJoinAfterTheJobHasStarted() {
    runSeeds(
        run -> {
          List<String> owners = run.listTaskOwners();
          restartAllProcesses(run, Duration.ofSeconds(6));
          run.loop.sleepFor(Duration.ofSeconds(55).toNanos());

          assertThat(run.listTaskOwners()).isEqualTo(owners);
        });
  }

  @Test
  void keepsPlacementOfStoppedJobThroughRestartOfAllProcesses() {
    runSeeds(
        run -> {
          List<String> owners = run.listTaskOwners();
          long epoch = run.getJobStatus().epoch();
          run.client.sendRequest(control -> control.stopJob("ledger"), REQUEST_TIMEOUT);
          restartAllProcesses(run, Duration.ofMillis(500));
          run.loop.sleepFor(Duration.ofSeconds(6).toNanos());
          run.operator.resumeJob(PARALLELISM);
          run.waitForOutputAfterEpoch(epoch);

          assertThat(run.listTaskOwners()).isEqualTo(owners);
        });
  }

  @Test
  void keepsKeyGroupsOnTheirWorkersWhenParallelismDoubles() {
    runSeeds(
        run -> {
          List<String> owners = run.listTaskOwners();
          rescaleJob(run, 2 * PARALLELISM);

          assertThat(run.listTaskOwners())
              .isEqualTo(
                  owners.stream().flatMap(name -> Collections.nCopies(2, name).stream()).toList());
        });
  }

  @Test
  void placesJobFromSavepointOnTheCachesOfItsOrigin() {
    runSeeds(
        run -> {
          MonitoredJob fork =
              new MonitoredJob("fork", run.cluster, run.settings, run.input.getSources(), run.job);
          run.otherJobsByName.put(fork.getName(), fork);
          // The fork's checker learns the leader from a renewal of its record.
          run.loop.sleepFor(Duration.ofSeconds(1).toNanos());
          new Operator(run.cluster, run.settings, fork).superviseJob();
          run.waitUntil("output of the fork", () -> fork.findLastCommit().isPresent());

          assertThat(ScriptedRun.listTaskOwners(fork)).isEqualTo(run.listTaskOwners());
        });
  }

  private static void rescaleJob(ScriptedRun run, int parallelism) {
    long epoch = run.getJobStatus().epoch();
    run.client.sendRequest(control -> control.rescaleJob("ledger", parallelism), REQUEST_TIMEOUT);
    run.waitForOutputAfterEpoch(epoch);
  }

  private static void restartAllProcesses(ScriptedRun run, Duration gap) {
    List<String> workers = new ArrayList<>(run.workers);
    Collections.shuffle(workers, run.loop.getRandom());
    for (int index = 0; index < workers.size(); index++)
      run.cluster.restartNode(workers.get(index), gap.multipliedBy(index + 1));
    for (int index = 0; index < 3; index++) run.cluster.restartNode("coordinator" + index, gap);
  }

  /** A lost disk first makes the placement differ from the one that the names would give. */
  private static void runSeeds(Consumer<ScriptedRun> script) {
    ScriptedRun.runSeeds(
        ScriptedRun.createSettings(
            new ClusterSettings(3, 6, 1, 16 << 20, 16 << 20, 64 << 20),
            PARALLELISM,
            /* minWorkerCount= */ 1,
            /* partitionCount= */ 3,
            Duration.ofSeconds(1),
            /* entryCount= */ 500),
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.crashNode("worker0", Duration.ofSeconds(1).toNanos());
          run.cluster.crashNode("worker3", Duration.ofSeconds(1).toNanos());
          run.waitForOutputAfterEpoch(epoch);
          run.waitForOutputOfAllWorkers();
          script.accept(run);
        });
  }
}
