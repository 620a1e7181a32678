package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Pipeline;
import dev.weir.api.sink.RowFormat;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Requests that overlap, and resumption from metadata or code that does not fit the output. */
final class JobLifecycleTest {
  private static final String JOB_NAME = "numbers";

  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop = new EventLoop(1, false);
  private SimulatedCluster cluster;
  private ClusterClient client;
  private SimulatedSource<Long> source;
  private SimulatedSink sink;
  private Duration loadDelay = Duration.ZERO;
  private List<String> columnNames = List.of("first", "second");

  @Test
  void namesMetadataRollbackIfTheSavedManifestWasCollected() {
    runScript(
        1,
        () -> {
          startJob();
          Map<String, MetadataStore.Entry> backup = cluster.getMetadata().createBackup();
          for (int count = 0; count < 10; count++) publishSavepoint();

          cluster.getMetadata().restoreBackup(backup);
          // The checkers would report the restored record, whose manifest is deleted.
          cluster.getMetadata().removeWriteObservers();
          assertThat(sendRequest(control -> control.createSavepoint(JOB_NAME))).isEmpty();
          waitForStatus(status -> status.state() == JobState.HALTED);

          assertThat(getStatus().message()).contains("The snapshot store is ahead of the state");
        });
  }

  @Test
  void haltsBeforeReusingACheckpointNumberAfterMetadataRollback() {
    runScript(
        1,
        () -> {
          startJob();
          publishSavepoint();
          Map<String, MetadataStore.Entry> backup = cluster.getMetadata().createBackup();
          // The last of these has the number with which the next epoch of the backup starts.
          for (int count = 0; count < 3; count++) publishSavepoint();
          int publicationCount = sink.getPublications().size();
          long epoch = getStatus().epoch();

          cluster.getMetadata().restoreBackup(backup);
          // The save conflicts, so a new term starts from the restored record.
          assertThat(sendRequest(control -> control.createSavepoint(JOB_NAME))).isEmpty();
          waitForStatus(status -> status.state() == JobState.HALTED);

          assertThat(getStatus().message()).contains("is ahead of the state");
          assertThat(sink.getPublications()).hasSize(publicationCount);
          assertThat(cluster.getStoredObjects().listObjects(""))
              .extracting(ObjectInfo::name)
              .noneMatch(name -> name.contains("-e" + (epoch + 1) + "-"));
        });
  }

  @Test
  void refusesChangedColumnsWhileOutputIsUnpublished() {
    runScript(
        1,
        () -> {
          startJob();
          sink.getService().startOutage("worker0", Duration.ofSeconds(30).toNanos());
          assertThat(sendRequest(control -> control.createSavepoint(JOB_NAME))).isEmpty();
          assertThat(cancelJob()).isPresent();
          loop.sleepFor(Duration.ofSeconds(45).toNanos());
          assertThat(getStatus().publishedCheckpoint()).isLessThan(getStatus().latestCheckpoint());

          columnNames = columnNames.reversed();
          assertThatThrownBy(this::submitJob).hasMessageContaining("columns cannot change");
          columnNames = columnNames.reversed();
          assertThat(submitJob()).isPresent();
        });
  }

  @Test
  void repeatedStopReturnsTheSavepointOfTheFirst() {
    runScript(
        1,
        () -> {
          startJob();
          sink.getService().startOutage("worker0", Duration.ofSeconds(20).toNanos());
          assertThat(client.sendRequest(control -> control.stopJob(JOB_NAME), SHORT_TIMEOUT))
              .isEmpty();

          long savepoint =
              client.sendRequest(control -> control.stopJob(JOB_NAME), TIMEOUT).orElseThrow();

          assertThat(getStatus().state()).isEqualTo(JobState.STOPPED);
          assertThat(getStatus().savepoints()).containsExactly(savepoint);
        });
  }

  @Test
  void rescaleSurvivesThePreparationForANewPartition() {
    runScript(
        1,
        () -> {
          startJob();
          loadDelay = SHORT_TIMEOUT;
          addPartition();
          waitForStatus(status -> status.state() == JobState.WAITING);

          assertThat(
                  client.sendRequest(
                      control -> control.rescaleJob(JOB_NAME, 3).thenApply(_ -> 3), TIMEOUT))
              .isPresent();

          assertThat(getStatus().settings().parallelism()).isEqualTo(3);
        });
  }

  @Test
  void cancelsAFirstSubmissionThatWaitsForAWorker() {
    runScript(
        0,
        () -> {
          assertThat(submitJob()).isEmpty();

          assertThat(cancelJob()).isPresent();

          assertThatThrownBy(this::cancelJob).hasMessageContaining("There is no job");
        });
  }

  private void runScript(int workerCount, Runnable script) {
    try (SimulatedCluster opened =
        new SimulatedCluster(loop, new ClusterSettings(1, workerCount, 1, 16 << 20, 0, 64 << 20))) {
      cluster = opened;
      client = new ClusterClient(cluster);
      source = cluster.addSource(false);
      sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      addPartition();
      cluster.startNodes((_, _) -> buildPipeline());
      loop.runScenario(
          () -> {
            assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
            script.run();
          });
    }
  }

  private void addPartition() {
    source.addPartition(
        LongStream.range(0, 1000).<LogEntry<Long>>mapToObj(LogEntry.Valid::new).toList(),
        Duration.ofMinutes(1).toNanos(),
        100);
  }

  private Pipeline buildPipeline() {
    loop.sleepFor(loadDelay.toNanos());
    RowFormat<Long> format = new RowFormat<>();
    for (String name : columnNames) format = format.withLong(name, number -> number);
    Pipeline pipeline = new Pipeline(sink);
    pipeline.readSource("input", source).writeAppends("numbers", format);
    return pipeline;
  }

  private void startJob() {
    assertThat(submitJob()).isPresent();
    waitForStatus(status -> status.state() == JobState.RUNNING);
    loop.sleepFor(SHORT_TIMEOUT.toNanos());
  }

  private Optional<Boolean> submitJob() {
    JobSubmission submission =
        new JobSubmission(
            JOB_NAME,
            new JobDefinition(JOB_NAME, null, Map.of(), "/", Map.of()),
            new JobSettings(1, Duration.ofHours(1).toMillis(), 1, Map.of()),
            false,
            null);
    return sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
  }

  private Optional<Boolean> cancelJob() {
    return sendRequest(control -> control.cancelJob(JOB_NAME).thenApply(_ -> true));
  }

  private void publishSavepoint() {
    long savepoint = sendRequest(control -> control.createSavepoint(JOB_NAME)).orElseThrow();
    waitForStatus(status -> status.publishedCheckpoint() == savepoint);
    loop.sleepFor(SHORT_TIMEOUT.toNanos());
  }

  private <T> Optional<T> sendRequest(Function<ClusterControl, CompletableFuture<T>> request) {
    return client.sendRequest(request, SHORT_TIMEOUT);
  }

  private void waitForStatus(Predicate<JobStatus> condition) {
    assertThat(
            loop.waitUntil(
                () -> client.findJobStatus(JOB_NAME).filter(condition).isPresent(), TIMEOUT))
        .isTrue();
  }

  private JobStatus getStatus() {
    return client.findJobStatus(JOB_NAME).orElseThrow();
  }
}
