package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.CountingCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.ColdStartLog;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start of all processes may be that of a copy of the metadata. A failover never is. */
final class ColdStartTest {
  private static final String TWO_SINK_JOB = "two-sinks";
  private static final Duration DELAY = Duration.ofSeconds(30);

  private final CountingCluster run = new CountingCluster(0);
  private SimulatedSink firstSink;
  private SimulatedSink secondSink;

  @AfterEach
  void closeCluster() {
    run.close();
  }

  @Test
  void copyKeepsTheOriginalsCheckpointForALimitedTime() {
    run.cluster.setSelfContained(false);
    run.runScript(
        () -> {
          long savepoint = run.stopJob();
          CheckpointRef original = run.readRecord().checkpoints().saved();
          run.switchCluster(run.createCopy());
          run.resumeJob();
          run.sendRequest(
              control -> control.deleteSavepoint(JOB_NAME, savepoint).thenApply(_ -> true));
          run.addRandomKeys(20_000, DELAY);
          run.sleepFor(DELAY.multipliedBy(2));
          assertThat(isIntact(original)).isTrue();

          JobRecord record = run.readRecord();
          ColdStartLog.StartCheckpoint expired =
              new ColdStartLog.StartCheckpoint(
                  original,
                  record.coldStarts().startCheckpoints().getFirst().startEpochMillis()
                      - Duration.ofDays(4).toMillis());
          restartWithRecord(
              record.withColdStarts(record.coldStarts().withStartCheckpoints(List.of(expired))));
          run.sleepFor(DELAY.multipliedBy(2));
          assertThat(isIntact(original)).isFalse();
        });
  }

  /** The copy has published nothing, so the original can still save and publish these objects. */
  @Test
  void copyKeepsWhatTheOriginalHasWrittenSince() {
    run.cluster.setSelfContained(false);
    run.runScript(
        () -> {
          run.addRandomKeys(1000, DELAY);
          run.sleepFor(DELAY.dividedBy(2));
          run.getSink().setRefusesCommits(true);
          SimulatedCluster copy = run.createCopy();
          run.sleepFor(Duration.ofSeconds(5));
          CheckpointRef original = run.readRecord().checkpoints().saved();
          run.cluster.getStoredObjects().setQuota(0);
          Set<String> names = listNames();

          startCopy(copy);
          restartNode("worker0");

          assertThat(run.readRecord().checkpoints().saved().checkpoint())
              .isLessThan(original.checkpoint());
          assertThat(listNames())
              .containsAll(
                  names.stream()
                      .filter(
                          name ->
                              ObjectNames.parseCheckpoint(name).orElseThrow()
                                  == original.checkpoint())
                      .toList());
          assertThat(isIntact(original)).isTrue();
        });
  }

  private Set<String> listNames() {
    String prefix = JobRecord.getPrefix(run.readRecord().id());
    return run.cluster.getStoredObjects().listObjects(prefix + ObjectNames.DATA_PREFIX).stream()
        .map(object -> object.name().substring(prefix.length()))
        .collect(Collectors.toSet());
  }

  @Test
  void keepsAtMostThreeCheckpointsAndNoneForAFailover() {
    run.cluster.setSelfContained(false);
    run.runScript(
        () -> {
          for (String node : List.of("coordinator0", "worker0", "coordinator0")) restartNode(node);
          assertThat(run.readRecord().coldStarts().startCheckpoints()).isEmpty();

          for (int count = 0; count < 5; count++) startCopy(run.createCopy());
          assertThat(run.readRecord().coldStarts().startCheckpoints()).hasSize(3);
        });
  }

  @Test
  void onlyOneOfTwoCopiesPublishesAlthoughEachReachesAnotherSink() {
    run.runScript(
        () -> {
          startJobWithTwoSinks();
          SimulatedCluster first = run.createCopy();
          SimulatedCluster second = run.createCopy();
          firstSink.setRefusesCommits(true);
          startCopy(second);
          second = run.createCopy();
          firstSink.setRefusesCommits(false);
          secondSink.setRefusesCommits(true);
          startCopy(first);
          secondSink.setRefusesCommits(false);
          run.sleepFor(DELAY);

          assertThat(getState()).isEqualTo(JobState.RUNNING);
          assertThat(getLastCheckpoint(secondSink))
              .isGreaterThanOrEqualTo(getLastCheckpoint(firstSink) - 1);
          startCopy(second);
          assertThat(
                  run.loop.waitUntil(() -> getState() == JobState.HALTED, Duration.ofMinutes(10)))
              .isTrue();
        });
  }

  @Test
  void secondSinkContinuesThroughAFailoverWhileTheFirstIsDown() {
    run.runScript(
        () -> {
          startJobWithTwoSinks();
          startCopy(run.createCopy());
          firstSink.setRefusesCommits(true);
          restartNode("coordinator0");

          assertThat(getLastCheckpoint(secondSink))
              .isGreaterThan(getLastCheckpoint(firstSink) + 10);
        });
  }

  @Test
  void upgradeDropsAFirstSinkThatIsDownAfterAColdStart() {
    run.runScript(
        () -> {
          startJobWithTwoSinks();
          firstSink.setRefusesCommits(true);
          startCopy(run.createCopy());
          JobSubmission upgrade =
              new JobSubmission(
                      TWO_SINK_JOB,
                      new JobDefinition(
                          JOB_NAME,
                          null,
                          Map.of(
                              "output",
                              "none",
                              "counts-output",
                              "second",
                              "second-output",
                              "second",
                              "second-input",
                              "second"),
                          "/",
                          Map.of()),
                      new JobSettings(1, 1000, 1, Map.of()),
                      true,
                      null)
                  .withDroppedNames(List.of("sink:default"));
          run.sendRequest(control -> control.upgradeJob(upgrade).thenApply(_ -> true));
          long checkpoint = getLastCheckpoint(secondSink);
          run.sleepFor(DELAY);

          assertThat(getLastCheckpoint(secondSink)).isGreaterThan(checkpoint + 10);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void secondSinkContinuesAfterAColdStartOnceTheOnlyCopyIsDeclared(boolean isRunning) {
    run.runScript(
        () -> {
          startJobWithTwoSinks();
          firstSink.setRefusesCommits(true);
          JobSubmission submission =
              run.sendRequest(control -> control.getSubmission(TWO_SINK_JOB))
                  .withDroppedNames(List.of("copy:others"));
          if (!isRunning)
            run.sendRequest(control -> control.cancelJob(TWO_SINK_JOB).thenApply(_ -> true));
          startCopy(run.createCopy());
          long checkpoint = getLastCheckpoint(secondSink);
          assertThat(checkpoint).isLessThanOrEqualTo(getLastCheckpoint(firstSink) + 2);

          run.sendRequest(
              control ->
                  (isRunning ? control.upgradeJob(submission) : control.submitJob(submission))
                      .thenApply(_ -> true));
          run.sleepFor(DELAY);

          assertThat(getLastCheckpoint(secondSink)).isGreaterThan(checkpoint + 10);
        });
  }

  private void startJobWithTwoSinks() {
    run.cancelJob();
    SimulatedSource<Long> source = run.cluster.addSource(false);
    source.addPartition(
        CountingCluster.listEntries(0, 1000), Duration.ofMinutes(5).toNanos(), 1000);
    run.sourcesByName.put("second", source);
    firstSink = run.addSink("first");
    secondSink = run.addSink("second");
    secondSink.setLocation("the second output");
    run.submitJob(
        TWO_SINK_JOB,
        Map.of("output", "first", "second-output", "second", "second-input", "second"),
        null);
    run.sleepFor(Duration.ofMillis(5500));
  }

  private void startCopy(SimulatedCluster copy) {
    run.switchCluster(copy);
    run.sleepFor(DELAY);
  }

  private void restartNode(String name) {
    run.cluster.crashNode(name, Duration.ofSeconds(1).toNanos());
    run.sleepFor(DELAY);
  }

  private void restartWithRecord(JobRecord record) {
    SimulatedCluster copy = run.createCopy();
    Map<String, MetadataStore.Entry> entries = new HashMap<>(copy.getMetadata().createBackup());
    entries.put(
        JobRecord.getKey(JOB_NAME),
        new MetadataStore.Entry(JobRecord.FORMAT.encodeDocument(record), 1));
    copy.getMetadata().restoreBackup(entries);
    run.switchCluster(copy);
  }

  private JobState getState() {
    return new ClusterClient(run.cluster).findJobStatus(TWO_SINK_JOB).orElseThrow().state();
  }

  private static long getLastCheckpoint(SimulatedSink sink) {
    return sink.getPublications().getLast().commit().checkpoint();
  }

  private boolean isIntact(CheckpointRef checkpoint) {
    ObjectStore objects =
        run.cluster.getStoredObjects().withPrefix(JobRecord.getPrefix(run.readRecord().id()));
    try {
      for (StateHandle handle :
          CheckpointManifest.FORMAT
              .readDocument(objects, checkpoint.manifestObject())
              .streamHandles()
              .toList()) assertThat(Snapshots.verifySnapshot(objects, handle)).isNotEmpty();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
