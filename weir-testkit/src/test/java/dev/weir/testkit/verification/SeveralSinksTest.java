package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Sinks;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.BackupResult;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus.SinkStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.testkit.simulation.SimulatedSink;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What waits for a sink that is down, and what does not. {@link SinksChecker} verifies all rows.
 */
final class SeveralSinksTest {
  private static final SimulatedSink.Settings SINK = new SimulatedSink.Settings(1, false, 1);
  private static final ScenarioSettings SETTINGS =
      ScriptedRun.createSettings(3, 1, 3, Duration.ofMillis(500), 2000);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final String LAKE = "accounts";

  private static void runWithLake(
      Consumer<ScriptedRun> setup, BiConsumer<ScriptedRun, SimulatedSink> script) {
    ScriptedRun.runSeeds(
        SETTINGS,
        run -> {
          run.job.addSink(run.cluster, SINK, LAKE, "windows");
          setup.accept(run);
        },
        run -> {
          SimulatedSink lake = run.job.listSinks().getLast();
          run.waitUntil("output in the lake", () -> !lake.getPublications().isEmpty());
          script.accept(run, lake);
        });
  }

  private static void startOutage(ScriptedRun run, SimulatedSink sink) {
    run.workers.forEach(
        worker -> sink.getService().startOutage(worker, Duration.ofDays(1).toNanos()));
  }

  private static void endOutage(ScriptedRun run, SimulatedSink sink) {
    run.workers.forEach(sink.getService()::endOutage);
    Map<String, Long> offsets = run.input.getReadableOffsets();
    run.waitUntil(
        "output in the lake up to " + offsets, () -> MonitoredJob.coversOffsets(sink, offsets));
  }

  private static SinkStatus getLakeStatus(ScriptedRun run) {
    return run.getJobStatus().sinks().stream()
        .filter(sink -> sink.name().equals(LAKE))
        .findAny()
        .orElseThrow();
  }

  private static <T> T sendRequest(
      ScriptedRun run, Function<ClusterControl, CompletableFuture<T>> request) {
    return run.client.sendRequest(request, REQUEST_TIMEOUT).orElseThrow();
  }

  private static void upgradeJob(ScriptedRun run, String workingDirectory, String... droppedNames) {
    JobSubmission submission =
        run.operator
            .createSubmission(3, workingDirectory, null)
            .withDroppedNames(List.of(droppedNames));
    sendRequest(run, control -> control.upgradeJob(submission).thenApply(_ -> true));
  }

  @Test
  void continuesThroughFaultsAndPlannedChangesWhileOneSinkIsDown() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          String name = run.job.getName();
          startOutage(run, lake);
          assertThat(run.measureWorstLag(Duration.ofSeconds(20)))
              .isLessThanOrEqualTo(Duration.ofSeconds(1));
          sendRequest(run, control -> control.rescaleJob(name, 4).thenApply(_ -> true));
          upgradeJob(run, "/second");
          run.waitForOutputOfReadableInput();
          run.input.addPartition(0, Duration.ofSeconds(10).toNanos());
          run.waitForOutputOfReadableInput();
          for (String node : List.of(run.getLeaderName(), "worker1")) {
            run.cluster.crashNode(node, Duration.ofSeconds(5).toNanos());
            assertThat(run.measureWorstLag(Duration.ofSeconds(20)))
                .isLessThan(Duration.ofSeconds(6));
          }

          assertThat(getLakeStatus(run).backlog()).isGreaterThan(100);
          assertThat(getLakeStatus(run).lagMillis()).isGreaterThan(60_000);
          assertThat(run.getJobStatus().isDegraded()).isTrue();
          int publicationCount = lake.getPublications().size();
          endOutage(run, lake);
          assertThat(lake.getPublications().size() - publicationCount).isLessThan(20);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"savepoint", "backup"})
  void confirmsCheckpointOnlyWhenAllSinksHavePublishedIt(String command, @TempDir Path directory) {
    AtomicInteger seedCount = new AtomicInteger();
    runWithLake(
        run -> run.job.listSinks().getLast().setCommitInterval(Duration.ofHours(1)),
        (run, lake) -> {
          String name = run.job.getName();
          String location = directory.resolve("seed" + seedCount.getAndIncrement()).toString();
          Function<ClusterControl, CompletableFuture<Long>> request =
              control ->
                  command.equals("savepoint")
                      ? control.createSavepoint(name)
                      : control
                          .createBackup(name, new BackupRequest(location, name, null, 1))
                          .thenApply(BackupResult::checkpoint);
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());

          long checkpoint = sendRequest(run, request);
          assertThat(lake.getPublications().getLast().commit().checkpoint())
              .isGreaterThanOrEqualTo(checkpoint);

          List<Long> savepoints = run.getJobStatus().savepoints();
          startOutage(run, lake);
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
          assertThatThrownBy(() -> run.client.sendRequest(request, Duration.ofMinutes(2)))
              .hasMessageContaining("The sink accounts has not published checkpoint");
          assertThat(run.getJobStatus().savepoints()).isEqualTo(savepoints);
          run.waitForOutputOfReadableInput();
        });
  }

  /** Otherwise no column separates the rows that a job from that checkpoint emits again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsCommitAtEachSavepointAndBackup(boolean hasCommitInterval, @TempDir Path directory) {
    AtomicInteger seedCount = new AtomicInteger();
    runWithLake(
        run -> {
          if (hasCommitInterval)
            run.job.listSinks().getLast().setCommitInterval(Duration.ofHours(1));
        },
        (run, lake) -> {
          String name = run.job.getName();
          String location = directory.resolve("seed" + seedCount.getAndIncrement()).toString();
          startOutage(run, lake);
          run.loop.sleepFor(Duration.ofSeconds(2).toNanos());
          upgradeJob(run, "/second");
          List<Long> checkpoints = new ArrayList<>(run.getJobStatus().savepoints());
          ClusterControl leader = sendRequest(run, CompletableFuture::completedFuture);
          List<CompletableFuture<Long>> requests = new ArrayList<>();
          for (int index = 0; index < 3; index++) {
            run.loop.sleepFor(Duration.ofSeconds(3).toNanos());
            requests.add(
                index == 1
                    ? leader
                        .createBackup(name, new BackupRequest(location, name, null, 1))
                        .thenApply(BackupResult::checkpoint)
                    : leader.createSavepoint(name));
          }
          run.loop.sleepFor(Duration.ofSeconds(3).toNanos());
          run.workers.forEach(lake.getService()::endOutage);
          run.waitUntil("all answers", () -> requests.stream().allMatch(CompletableFuture::isDone));
          requests.forEach(request -> checkpoints.add(request.join()));

          assertThat(checkpoints).hasSize(4);
          for (SimulatedSink sink : run.job.listSinks())
            assertThat(sink.getPublications())
                .extracting(publication -> publication.commit().checkpoint())
                .containsAll(checkpoints);
        });
  }

  @Test
  void refusesForkFromSavepointThatASinkOfAnEndedJobLacks() {
    runWithLake(
        run -> run.job.listSinks().getLast().setCommitInterval(Duration.ofHours(1)),
        (run, _) -> {
          String name = run.job.getName();
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
          upgradeJob(run, "/second");
          sendRequest(run, control -> control.cancelJob(name).thenApply(_ -> true));
          MonitoredJob fork =
              new MonitoredJob("fork", run.cluster, SETTINGS, run.input.getSources(), run.job);
          run.otherJobsByName.put("fork", fork);
          SavepointOrigin origin =
              new SavepointOrigin(name, run.getJobStatus().savepoints().getLast(), false, false);
          JobSubmission submission =
              new Operator(run.cluster, SETTINGS, fork).createSubmission(3, "/", origin);

          assertThatThrownBy(
                  () ->
                      sendRequest(
                          run, control -> control.submitJob(submission).thenApply(_ -> true)))
              .hasMessageContainingAll("The sink accounts has not published", "Resume the job");
        });
  }

  @Test
  void movesOnlyTaskOffWorkerThatIsCutOffFromOneSink() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          rescaleJob(run, 1);
          lake.getService()
              .startOutage(run.listTaskOwners().getFirst(), Duration.ofDays(1).toNanos());
          long checkpoint = run.getJobStatus().latestCheckpoint() + 2;

          run.waitUntil(
              "output in the lake", () -> getLakeStatus(run).publishedCheckpoint() > checkpoint);

          startOutage(run, lake);
          run.loop.sleepFor(Duration.ofSeconds(10).toNanos());
          rescaleJob(run, 3);
        });
  }

  private static void rescaleJob(ScriptedRun run, int parallelism) {
    sendRequest(
        run, control -> control.rescaleJob(run.job.getName(), parallelism).thenApply(_ -> true));
    run.waitUntil(
        "the rescale",
        () ->
            run.getJobStatus().state() == JobState.RUNNING
                && run.listTaskOwners().size() == parallelism);
    run.waitForOutputOfReadableInput();
  }

  @Test
  void stopsIntakeAtFullBacklog() {
    runWithLake(
        run -> run.job.setSinkLimits(10, Sinks.DEFAULT_MAX_COMBINED_ROWS),
        (run, lake) -> {
          startOutage(run, lake);
          run.loop.sleepFor(Duration.ofSeconds(20).toNanos());

          assertThat(getLakeStatus(run).backlog()).isEqualTo(10);
          assertThat(run.getJobStatus().message())
              .contains("the sink accounts is 10 checkpoints behind", "--max-sink-backlog=10");
          endOutage(run, lake);
          run.waitForOutputOfReadableInput();
        });
  }

  @Test
  void keepsLongCommitIntervalUntilStop() {
    runWithLake(
        run -> run.job.listSinks().getLast().setCommitInterval(Duration.ofSeconds(10)),
        (run, lake) -> {
          // The first commit after a restart repeats the recorded range.
          run.loop.sleepFor(Duration.ofSeconds(15).toNanos());
          int publicationCount = lake.getPublications().size();
          run.loop.sleepFor(Duration.ofSeconds(35).toNanos());

          assertThat(lake.getPublications().size() - publicationCount).isBetween(3, 4);
          assertThat(run.getJobStatus().message()).doesNotContain("sink", "Output lags");
          long savepoint = sendRequest(run, control -> control.stopJob(run.job.getName()));
          assertThat(lake.getPublications().getLast().commit().checkpoint()).isEqualTo(savepoint);
        });
  }

  @Test
  void completesStopOnlyWhenAllSinksHavePublished() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          startOutage(run, lake);
          assertThat(
                  run.client.sendRequest(
                      control -> control.stopJob(run.job.getName()), REQUEST_TIMEOUT))
              .isEmpty();
          assertThat(run.job.findLastCommit().orElseThrow().checkpoint())
              .isEqualTo(run.getJobStatus().savepoints().getLast());

          run.workers.forEach(lake.getService()::endOutage);
          run.waitUntil("the stop", () -> run.getJobStatus().state() == JobState.STOPPED);
          assertThat(lake.getPublications().getLast().commit().checkpoint())
              .isEqualTo(run.getJobStatus().savepoints().getLast());
        });
  }

  @Test
  void answersStopWhoseSavepointIsDeletedWhileItWaitsForASink() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          String name = run.job.getName();
          startOutage(run, lake);
          CompletableFuture<Long> stop =
              sendRequest(run, CompletableFuture::completedFuture).stopJob(name);
          run.waitUntil("the savepoint", () -> !run.getJobStatus().savepoints().isEmpty());
          long savepoint = run.getJobStatus().savepoints().getLast();
          sendRequest(
              run, control -> control.deleteSavepoint(name, savepoint).thenApply(_ -> true));
          run.workers.forEach(lake.getService()::endOutage);

          run.waitUntil("the answer", stop::isDone);
          assertThat(run.getJobStatus().state()).isEqualTo(JobState.STOPPED);
        });
  }

  @Test
  void givesAddedSinkAllSavedRows() {
    ScriptedRun.runSeeds(
        SETTINGS,
        run -> run.job.expectSeveralSinks(run.cluster),
        run -> {
          run.loop.sleepFor(Duration.ofSeconds(30).toNanos());
          run.sinksByWorkingDirectory.put("/", run.job.getSinks());
          SimulatedSink added = run.job.addSink(run.cluster, SINK, LAKE);
          upgradeJob(run, "/second");
          run.cluster.crashNode("worker0", Duration.ofSeconds(1).toNanos());

          run.waitUntil(
              "a complete output",
              () ->
                  MonitoredJob.findLastCommit(added).filter(CommitRecord::isComplete).isPresent());
          assertThat(
                  added.getPublications().stream()
                      .mapToInt(publication -> publication.getRows(LAKE).size())
                      .sum())
              .isGreaterThan(50);
          assertThat(run.job.getSink().getPublications())
              .allMatch(publication -> publication.commit().isComplete());
        });
  }

  @Test
  void refusesReturnOfUpsertStreamToItsFormerSink() {
    ScriptedRun.runSeeds(
        SETTINGS,
        run -> run.job.expectSeveralSinks(run.cluster),
        run -> {
          run.sinksByWorkingDirectory.put("/", run.job.getSinks());
          SimulatedSink added = run.job.addSink(run.cluster, SINK, LAKE);
          upgradeJob(run, "/second");
          run.waitUntil("output in the new sink", () -> !added.getPublications().isEmpty());
          upgradeJob(run, "/third");
          run.waitForOutputOfReadableInput();

          assertThatThrownBy(() -> upgradeJob(run, "/"))
              .hasMessageContaining("The upsert stream accounts cannot return");
          run.waitForOutputOfReadableInput();
        });
  }

  @Test
  void movesStreamAfterWhichItsSinkIsNamed() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          run.sinksByWorkingDirectory.put("/", run.job.getSinks());
          SimulatedSink added = run.job.addSink(run.cluster, SINK, LAKE + "-2", List.of(LAKE));
          run.sinksByWorkingDirectory.put(
              "/replaced", run.job.getSinks().withSink("windows", added));
          assertThatThrownBy(() -> upgradeJob(run, "/replaced"))
              .hasMessageContaining("A sink that changes its location must keep its data");

          upgradeJob(run, "/second");
          run.cluster.crashNode("worker0", Duration.ofSeconds(1).toNanos());

          endOutage(run, added);
          endOutage(run, lake);
          assertThat(getLakeStatus(run).streams()).containsExactly("windows");
        });
  }

  @Test
  void refusesRemovalOfSinkThatIsDownWhileOthersContinue() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          startOutage(run, lake);
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
          run.sinksByWorkingDirectory.put("/without", new Sinks(run.job.getSink()));

          JobSubmission submission = run.operator.createSubmission(3, "/without", null);
          assertThatThrownBy(
                  () ->
                      run.client.sendRequest(
                          control -> control.upgradeJob(submission), Duration.ofMinutes(1)))
              .hasMessageContaining("add --drop-saved sink:accounts");
          assertThat(run.getJobStatus().lagMillis()).isLessThan(10_000);
          long epoch = run.getJobStatus().epoch();
          upgradeJob(run, "/without", "sink:accounts");

          // The savepoint may cover all readable input, before the new version is deployed.
          run.waitForOutputAfterEpoch(epoch);
          run.waitForOutputOfReadableInput();
          assertThat(run.getJobStatus().sinks())
              .extracting(SinkStatus::name)
              .containsExactly("default");
        });
  }

  @Test
  void refusesRemovalOfSilentSinkWithoutPausingOthers() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          lake.getService().freezeServer(Duration.ofDays(1).toNanos());
          run.sinksByWorkingDirectory.put("/without", new Sinks(run.job.getSink()));
          CompletableFuture<Void> upgrade =
              sendRequest(run, CompletableFuture::completedFuture)
                  .upgradeJob(run.operator.createSubmission(3, "/without", null));

          assertThat(run.measureWorstLag(Duration.ofSeconds(45))).isLessThan(Duration.ofSeconds(2));
          assertThat(upgrade).isCompletedExceptionally();
          assertThat(upgrade.exceptionNow())
              .hasMessageContaining("no response from the sink accounts");
        });
  }

  @Test
  void movesTaskOffWorkerThatIsCutOffFromInputWhileOneSinkIsDown() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          rescaleJob(run, 1);
          startOutage(run, lake);
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
          String worker = run.listTaskOwners().getFirst();
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("source").startOutage(worker, Duration.ofDays(1).toNanos());

          run.waitForOutputAfterEpoch(epoch);
          run.assertExcluded(worker);
          run.waitForOutputOfReadableInput();
        });
  }

  @Test
  void movesTasksToIdleWorkerThatAloneReachesOneSink() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          rescaleJob(run, 2);
          run.listTaskOwners()
              .forEach(
                  worker -> lake.getService().startOutage(worker, Duration.ofDays(1).toNanos()));
          long checkpoint = run.getJobStatus().latestCheckpoint() + 2;
          run.loop.sleepFor(Duration.ofSeconds(30).toNanos());

          run.waitUntil(
              "output in the lake", () -> getLakeStatus(run).publishedCheckpoint() > checkpoint);
        });
  }

  @Test
  void dropsSinkThatIsDownWithAFullBacklog() {
    runWithLake(
        run -> run.job.setSinkLimits(10, Sinks.DEFAULT_MAX_COMBINED_ROWS),
        (run, lake) -> {
          startOutage(run, lake);
          run.waitUntil("a full backlog", () -> getLakeStatus(run).backlog() == 10);
          run.sinksByWorkingDirectory.put("/without", new Sinks(run.job.getSink()));

          upgradeJob(run, "/without", "sink:accounts");
          run.waitForOutputOfReadableInput();
        });
  }

  @Test
  void advisesCancelAndResumeForUpgradeAfterTheLastCheckpoint() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          startOutage(run, lake);
          assertThat(
                  run.client.sendRequest(
                      control -> control.stopJob(run.job.getName()), REQUEST_TIMEOUT))
              .isEmpty();

          assertThatThrownBy(() -> upgradeJob(run, "/second"))
              .hasMessageContaining("run weir cancel");
        });
  }

  @Test
  void abandonsUnpublishedRowsOnlyByName() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          startOutage(run, lake);
          run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
          run.sinksByWorkingDirectory.put("/without", new Sinks(run.job.getSink()));
          sendRequest(run, control -> control.cancelJob(run.job.getName()).thenApply(_ -> true));
          JobSubmission submission = run.operator.createSubmission(3, "/without", null);

          assertThatThrownBy(
                  () ->
                      sendRequest(
                          run, control -> control.submitJob(submission).thenApply(_ -> true)))
              .hasMessageContaining("add --drop-saved sink:accounts");
          sendRequest(
              run,
              control ->
                  control
                      .submitJob(submission.withDroppedNames(List.of("sink:accounts")))
                      .thenApply(_ -> true));
          run.waitForOutputOfReadableInput();
          assertThat(run.getJobStatus().sinks())
              .extracting(SinkStatus::name)
              .containsExactly("default");
          sendRequest(run, control -> control.stopJob(run.job.getName()));
        });
  }

  @Test
  void refusesOutputOfAnotherSink() {
    runWithLake(
        _ -> {},
        (run, lake) -> {
          SimulatedSink first = run.job.getSink();
          run.sinksByWorkingDirectory.put(
              "/swapped", new Sinks(lake).withSink(LAKE, first).withSink("windows", first));

          assertThatThrownBy(() -> upgradeJob(run, "/swapped"))
              .hasMessageContaining("belongs to another job");
        });
  }

  @Test
  void fencesPublisherThatPausesBeforeCombinedCommit() {
    runWithLake(
        run -> run.job.listSinks().getLast().setCommitInterval(Duration.ofSeconds(5)),
        (run, lake) -> {
          String primary = run.job.getProtocolChecker().getPlacement().workers().get(1).name();
          AtomicBoolean hasPaused = new AtomicBoolean();
          run.cluster.addObserver(
              step -> {
                if (step == ProtocolStep.ROWS_WRITTEN
                    && run.loop.getCurrentProcess().getNodeName().equals(primary)
                    && !hasPaused.getAndSet(true)) {
                  run.cluster.pauseNode(primary, Duration.ofSeconds(15));
                  run.loop.sleepFor(1);
                }
              });

          run.waitUntil(
              "a refused commit",
              () -> run.loop.getTrace().getCounts().containsKey("fenced sink write"));
          endOutage(run, lake);
        });
  }
}
