package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job that starts from another's savepoint. {@link StorageChecker} checks each deletion. */
final class SavepointShareTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final ScenarioSettings SETTINGS =
      new ScenarioSettings(
          new ClusterSettings(1, 2, 1, 512 << 20, 0, 64 << 20),
          new LedgerJob.Options(0, 0, false, true, false, 600_000, true),
          /* parallelism= */ 3,
          /* minWorkerCount= */ 2,
          /* checkpointIntervalMillis= */ 1000,
          Duration.ofSeconds(200),
          /* isBounded= */ false,
          /* sourceCount= */ 1,
          /* partitionCount= */ 4,
          /* addedPartitionCount= */ 0,
          /* entryCount= */ 3000,
          /* accountCount= */ 12,
          new SimulatedSink.Settings(1, false, 1000),
          /* hasClockJumps= */ false,
          /* hasSecondJob= */ false,
          /* hasFaults= */ false,
          /* hasOperations= */ false);

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster = new SimulatedCluster(loop, SETTINGS.cluster());
  private final ClusterClient client = new ClusterClient(cluster);
  private final PaymentInput input = new PaymentInput(cluster, SETTINGS);
  private final MonitoredJob parent =
      new MonitoredJob("parent", cluster, SETTINGS, input.getSources(), null);
  private final MonitoredJob fork =
      new MonitoredJob("fork", cluster, SETTINGS, input.getSources(), parent);
  private List<JobRecord.Share> shares = List.of();
  private boolean hasHadShare;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsDeletedSavepointUntilTheForkHasReplacedItsTables() {
    loop.runScenario(
        () -> {
          long savepoint = startParent();
          assertThat(submitFork(savepoint, "fork")).isPresent();
          var _ =
              client
                  .sendRequest(control -> control.cancelJob("fork").thenApply(_ -> true), TIMEOUT)
                  .orElseThrow();
          var _ =
              client
                  .sendRequest(
                      control -> control.deleteSavepoint("parent", savepoint).thenApply(_ -> true),
                      TIMEOUT)
                  .orElseThrow();
          List<String> sharedNames = listSharedNames();

          cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          loop.sleepFor(Duration.ofSeconds(60).toNanos());
          assertThat(sharedNames).allMatch(cluster.getStoredObjects()::containsObject);

          new Operator(cluster, SETTINGS, fork).resumeJob();
          assertThat(
                  loop.waitUntil(
                      () ->
                          sharedNames.stream()
                              .noneMatch(cluster.getStoredObjects()::containsObject),
                      TIMEOUT))
              .isTrue();
          assertThat(shares).isEmpty();
          assertThat(fork.findLastCommit()).isPresent();
        });
  }

  enum MarkerOrigin {
    SUBMISSION,
    /** The submission has stored no marker, as in 6e56040. */
    NEXT_LEADER,
    /** The marker has the literal name of version 1 in docs/formats.md. */
    FIXTURE,
    /** An earlier revision has started the fork, and no later leader has seen its share. */
    NONE
  }

  /** With {@code hasShare}, the backup has the share, but not the acceptance of the fork. */
  @ParameterizedTest
  @CsvSource({
    "false,SUBMISSION",
    "true,SUBMISSION",
    "false,NEXT_LEADER",
    "false,FIXTURE",
    "false,NONE",
    "true,NONE"
  })
  void keepsSavepointOfForkThatRestoredMetadataLacks(boolean hasShare, MarkerOrigin origin) {
    loop.runScenario(
        () -> {
          long savepoint = startParent();
          loop.sleepFor(Duration.ofSeconds(60).toNanos());
          sendRequest(control -> control.cancelJob("parent"));
          Map<String, MetadataStore.Entry> backup =
              new HashMap<>(cluster.getMetadata().createBackup());
          cluster
              .getMetadata()
              .addWriteObserver(
                  (_, key, _) -> {
                    String forkKey = JobRecord.getKey("fork");
                    if (hasShare
                        && hasHadShare
                        && key.equals(forkKey)
                        && !backup.containsKey(forkKey))
                      backup.putAll(cluster.getMetadata().createBackup());
                  });
          assertThat(submitFork(savepoint, "fork")).isPresent();
          assertThat(loop.waitUntil(() -> fork.findLastCommit().isPresent(), TIMEOUT)).isTrue();
          sendRequest(control -> control.cancelJob("fork"));
          List<String> sharedNames = listSharedNames();
          replaceMarker(origin);

          cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          cluster.getMetadata().restoreBackup(backup);
          // The checkers would report the restored records as a violation of fencing.
          cluster.getMetadata().removeWriteObservers();
          observeShares();
          assertThat(loop.waitUntil(() -> client.findJobStatus("parent").isPresent(), TIMEOUT))
              .isTrue();
          // A backup may have the fork's submission, which blocks the deletion until it is decided.
          assertThat(loop.waitUntil(() -> !hasPendingForkSpec(), TIMEOUT)).isTrue();
          sendRequest(control -> control.deleteSavepoint("parent", savepoint));
          loop.sleepFor(Duration.ofSeconds(30).toNanos());
          assertThat(shares).isEmpty();
          assertThat(sharedNames).allMatch(cluster.getStoredObjects()::containsObject);
          if (hasShare) assertThat(listMarkers()).allMatch(name -> name.contains("/fork."));
        });
  }

  private boolean hasPendingForkSpec() {
    String key = JobRecord.getKey("fork");
    MetadataStore.Entry entry = cluster.getMetadata().createBackup().get(key);
    return entry != null && decodeRecord(key, entry.value()).spec().target() != null;
  }

  private void replaceMarker(MarkerOrigin origin) {
    String expectedPrefix =
        "%sdata/shares-v1/fork.%s/%s."
            .formatted(
                parent.getStorageChecker().getJobPrefix(),
                fork.getStorageChecker().getJobPrefix().split("/", -1)[1],
                shares.getFirst().savepoint().manifestObject().substring("data/".length()));
    if (origin != MarkerOrigin.SUBMISSION) cluster.getStoredObjects().deleteObjects(listMarkers());
    if (origin == MarkerOrigin.NONE) return;
    if (origin == MarkerOrigin.FIXTURE) {
      String name = expectedPrefix + "3f2b8c1e-7a54-4d09-b6e3-91c0d5a7f248-try2";
      cluster.getStoredObjects().putObject(name, new byte[1], 0, 1);
    }
    if (origin == MarkerOrigin.NEXT_LEADER) {
      cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
      loop.sleepFor(Duration.ofSeconds(30).toNanos());
    }
    assertThat(listMarkers())
        .singleElement()
        .asString()
        .matches(Pattern.quote(expectedPrefix) + "[\\w-]+");
  }

  private List<String> listMarkers() {
    return cluster.getStoredObjects().listObjects("").stream()
        .map(ObjectInfo::name)
        .filter(name -> name.contains("/shares-"))
        .toList();
  }

  private void sendRequest(Function<ClusterControl, CompletableFuture<Void>> request) {
    assertThat(client.sendRequest(control -> request.apply(control).thenApply(_ -> true), TIMEOUT))
        .isPresent();
  }

  private List<String> listSharedNames() {
    List<String> sharedNames =
        fork.getStorageChecker().getNeededNames().stream()
            .filter(name -> name.startsWith(parent.getStorageChecker().getJobPrefix()))
            .toList();
    assertThat(sharedNames).isNotEmpty();
    return sharedNames;
  }

  @Test
  void releasesTheShareOfRefusedSubmission() {
    loop.runScenario(
        () -> {
          long savepoint = startParent();
          assertThatThrownBy(() -> submitFork(savepoint, "unknown"))
              .hasMessageContaining("No job unknown");
          assertThat(hasHadShare).isTrue();
          assertThat(loop.waitUntil(() -> shares.isEmpty(), TIMEOUT)).isTrue();
        });
  }

  private void observeShares() {
    cluster
        .getMetadata()
        .addWriteObserver(
            (_, key, value) -> {
              if (key.equals(JobRecord.getKey("parent")))
                shares = decodeRecord(key, value).shares();
              hasHadShare |= !shares.isEmpty();
            });
  }

  /** Returns a savepoint of the running parent. */
  private long startParent() {
    observeShares();
    cluster.startNodes(
        (_, arguments) ->
            switch (arguments.getRequiredSetting(Scenario.JOB_FLAG)) {
              case "parent" -> parent.buildPipeline();
              case "fork" -> fork.buildPipeline();
              case String name -> throw new ConfigurationException("No job " + name);
            });
    Operator operator = new Operator(cluster, SETTINGS, parent);
    assertThat(
            loop.waitUntil(
                () ->
                    operator.superviseJob().isPresent()
                        && parent
                            .findLastCommit()
                            .filter(commit -> commit.checkpoint() > 10)
                            .isPresent(),
                TIMEOUT))
        .isTrue();
    return client.sendRequest(control -> control.createSavepoint("parent"), TIMEOUT).orElseThrow();
  }

  private static JobRecord decodeRecord(String key, byte[] record) {
    try {
      return JobRecord.FORMAT.decodeDocument(key, record);
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  private Optional<Boolean> submitFork(long savepoint, String jobFlag) {
    JobSubmission submission =
        new JobSubmission(
            "fork",
            new JobDefinition("ledger", null, Map.of(Scenario.JOB_FLAG, jobFlag), "/", Map.of()),
            new JobSettings(2, SETTINGS.checkpointIntervalMillis(), 1, Map.of()),
            false,
            new SavepointOrigin("parent", savepoint, false, false));
    return client.sendRequest(
        control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT);
  }
}
