package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Sinks;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After the loss of the metadata, a continuation publishes the backlog of a sink that is behind.
 * {@link SinksChecker} verifies all rows.
 */
final class BacklogRepairTest {
  private static final SimulatedSink.Settings SINK = new SimulatedSink.Settings(1, false, 1);
  private static final ScenarioSettings SETTINGS =
      ScriptedRun.createSettings(3, 1, 3, Duration.ofMillis(500), 2000);
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** A request during an outage may take effect 13 s later, and would fence the repair. */
  private static final Duration LATE_EFFECT_TIME = Duration.ofSeconds(14);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void completesSinkThatIsBehind(boolean hasCommit) {
    ScriptedRun.runSeeds(
        SETTINGS,
        run ->
            run.job.addSink(run.cluster, SINK, "accounts", "windows").setRefusesCommits(!hasCommit),
        run -> {
          SimulatedSink lake = run.job.listSinks().getLast();
          if (hasCommit) {
            run.waitUntil("output in the lake", () -> !lake.getPublications().isEmpty());
            run.workers.forEach(
                worker -> lake.getService().startOutage(worker, Duration.ofDays(1).toNanos()));
          }
          run.loop.sleepFor(Duration.ofSeconds(20).toNanos());
          leaveUnsavedManifest(run);
          String jobId = run.job.findLastCommit().orElseThrow().jobId();
          SimulatedCluster next = run.cluster.createCopy(true);
          run.cluster.stopNodes();
          run.loop.sleepFor(LATE_EFFECT_TIME.toNanos());
          run.workers.forEach(lake.getService()::endOutage);
          lake.setRefusesCommits(false);
          lake.setTransactionObserver((_, _) -> {});
          long end = run.job.findLastCommit().orElseThrow().checkpoint();
          next.getMetadata().restoreBackup(Map.of());
          Sinks newSinks = new Sinks(next.addSink(SINK));
          next.startNodes(
              (_, arguments) -> {
                var _ = arguments.getRequiredSetting(Scenario.JOB_FLAG);
                boolean isNew = arguments.resolvePath("").toString().equals("/new");
                return run.job.buildPipeline(isNew ? newSinks : run.job.getSinks());
              });
          try (next) {
            int publicationCount = lake.getPublications().size();
            assertThatThrownBy(() -> continueJob(run, next, jobId, end - 1))
                .hasMessageContaining("ends at checkpoint %d; start from that one", end);
            assertThat(lake.getPublications()).hasSize(publicationCount);

            continueJob(run, next, jobId, end);

            assertThat(lake.getPublications().size() - publicationCount).isGreaterThan(32);
            assertThat(lake.getPublications().getLast().commit().checkpoint()).isEqualTo(end);
            next.stopNodes();
          }
        });
  }

  @Test
  void refusesRepairOfAJobThatThisClusterCanStillResume() {
    ScriptedRun.runSeeds(
        SETTINGS,
        run -> run.job.addSink(run.cluster, SINK, "accounts", "windows").setRefusesCommits(true),
        run -> {
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
          var _ =
              run.client.sendRequest(
                  control -> control.cancelJob(run.job.getName()).thenApply(_ -> true), TIMEOUT);
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
          SimulatedSink lake = run.job.listSinks().getLast();
          lake.setRefusesCommits(false);
          CommitRecord end = run.job.findLastCommit().orElseThrow();
          MonitoredJob copy =
              new MonitoredJob("copy", run.cluster, SETTINGS, run.input.getSources(), run.job);
          run.otherJobsByName.put("copy", copy);
          JobSubmission submission =
              new Operator(run.cluster, SETTINGS, copy)
                  .createSubmission(
                      3, "/", new SavepointOrigin(end.jobId(), end.checkpoint(), false, false));

          assertThatThrownBy(
                  () ->
                      run.client.sendRequest(
                          control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
              .hasMessageContaining("Resume and stop it first");
          assertThat(lake.getPublications()).isEmpty();
        });
  }

  /** Its rows are emitted again by the next epoch, so they must never be published. */
  private static void leaveUnsavedManifest(ScriptedRun run) {
    long epoch = run.getJobStatus().epoch();
    AtomicBoolean hasCrashed = new AtomicBoolean();
    run.cluster.addObserver(
        step -> {
          if (step == ProtocolStep.MANIFEST_STORED && !hasCrashed.getAndSet(true)) {
            run.cluster.crashNode(
                run.loop.getCurrentProcess().getNodeName(), Duration.ofSeconds(1).toNanos());
            run.loop.sleepFor(1);
          }
        });
    run.waitForOutputAfterEpoch(epoch);
    run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
  }

  private static void continueJob(
      ScriptedRun run, SimulatedCluster cluster, String jobId, long checkpoint) {
    ClusterClient client = new ClusterClient(cluster);
    run.loop.waitUntil(
        () -> client.findStatus().filter(status -> !status.workers().isEmpty()).isPresent(),
        TIMEOUT);
    JobSubmission submission =
        run.operator.createSubmission(
            3, "/new", new SavepointOrigin(jobId, checkpoint, false, false));
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
  }
}
