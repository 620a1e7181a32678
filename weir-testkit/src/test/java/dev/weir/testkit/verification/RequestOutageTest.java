package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.sink.RowFormat;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.CheckpointLocation;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus.WorkerStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobLoader;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's requests through faults of a store or the leader. Each is sent only once. */
final class RequestOutageTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration OUTAGE = Duration.ofSeconds(30);
  private static final List<String> JOB_NAMES = List.of("original", "by-name", "by-id");

  private final EventLoop loop = new EventLoop(1, false);
  private SimulatedCluster cluster;
  private ClusterClient client;
  private boolean hasFailedInitializer;

  @ParameterizedTest
  @CsvSource({"objects,worker0", "objects,coordinator0", "metadata,worker0"})
  void completesEachRequestThroughAnOutage(String service, String node) {
    Runnable outageStarter = () -> cluster.getService(service).startOutage(node, OUTAGE.toNanos());
    runScript(
        () -> {
          outageStarter.run();
          submitJob("original", null);
          waitUntilRunning("original");
          outageStarter.run();
          long savepoint = sendRequest(control -> control.stopJob("original"));
          outageStarter.run();
          submitJob("by-name", new SavepointOrigin("original", savepoint, false, false));
          String jobPrefix =
              sendRequest(control -> control.locateLatestCheckpoint("original")).jobPrefix();
          outageStarter.run();
          submitJob(
              "by-id", new SavepointOrigin(jobPrefix.split("/", -1)[1], savepoint, false, false));
          outageStarter.run();
          assertThat(sendRequest(control -> control.getSubmission("original")).name())
              .isEqualTo("original");
          outageStarter.run();
          submitJob("original", null);
          JOB_NAMES.forEach(this::waitUntilRunning);
        });
  }

  @ParameterizedTest
  @CsvSource({"objects,worker0", "objects,coordinator0", "source,worker0", "sink,worker0"})
  void distinguishesLongOutageFromRefusal(String service, String node) {
    runScript(
        () -> {
          submitJob("original", null);
          waitUntilRunning("original");
          sendRequest(control -> control.stopJob("original"));
          cluster.getService(service).startOutage(node, TIMEOUT.toNanos());

          assertThatThrownBy(() -> submitJob("original", null))
              .isInstanceOfSatisfying(
                  RequestException.class,
                  failure ->
                      assertThat(failure.getReason()).isEqualTo(RequestException.Reason.OUTAGE));
        });
  }

  /** The address in a first submission may be wrong, so that one is refused at once. */
  @ParameterizedTest
  @CsvSource({"source", "sink"})
  void resumesThroughAnOutageOfInputOrOutput(String service) {
    runScript(
        () -> {
          cluster.getService(service).startOutage("worker0", OUTAGE.toNanos());
          assertThatThrownBy(() -> submitJob("original", null))
              .hasMessageContaining("Simulated timeout");
          loop.sleepFor(OUTAGE.toNanos());
          submitJob("original", null);
          waitUntilRunning("original");
          sendRequest(control -> control.stopJob("original"));

          cluster.getService(service).startOutage("worker0", OUTAGE.toNanos());
          submitJob("original", null);

          waitUntilRunning("original");
        });
  }

  @Test
  void recoversWithNewClassesAfterAStaticInitializerHasFailed() {
    hasFailedInitializer = true;
    runScript(
        () -> {
          submitJob("original", null);
          loop.sleepFor(OUTAGE.toNanos());
          sendRequest(control -> control.createSavepoint("original"));

          assertThat(client.findJobStatus("original").orElseThrow().consumedOffsetCount())
              .isEqualTo(100);
        });
  }

  @Test
  void refusesSubmissionOnceTheOutageExceedsTheTimeout() {
    runScript(
        () -> {
          cluster.getService("objects").startOutage("worker0", Duration.ofHours(1).toNanos());
          assertThatThrownBy(() -> submitJob("original", null))
              .hasMessageContaining("Simulated timeout");
        });
  }

  @Test
  void loadsJobOnceItsRecordIsReadableAgain() {
    runScript(
        () -> {
          submitJob("original", null);
          waitUntilRunning("original");
          cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          // A write that is in flight at the crash would replace the damaged entry.
          loop.sleepFor(Duration.ofMillis(500).toNanos());
          String key = JobRecord.getKey("original");
          MetadataStore.Entry intactEntry = cluster.getMetadata().createBackup().get(key);
          replaceEntry(key, new MetadataStore.Entry(new byte[] {1}, intactEntry.version()));
          loop.sleepFor(OUTAGE.toNanos());
          Throwable refusal =
              catchThrowable(() -> sendRequest(control -> control.getSubmission("original")));
          JobStatus status = client.findJobStatus("original").orElseThrow();

          replaceEntry(key, intactEntry);

          waitUntilRunning("original");
          assertThat(status.state()).isEqualTo(JobState.HALTED);
          assertThat(status.message()).contains("Cannot load the job original");
          assertThat(refusal).hasMessageContaining("Cannot load the job original");
        });
  }

  @Test
  void reportsGarbageCollectionFailureUntilItsCauseIsRemoved() {
    runScript(
        () -> {
          submitJob("original", null);
          waitUntilRunning("original");
          long damagedSavepoint = sendRequest(control -> control.createSavepoint("original"));
          CheckpointLocation location =
              sendRequest(control -> control.locateLatestCheckpoint("original"));
          cluster
              .getStoredObjects()
              .invertContent(location.jobPrefix() + location.manifestObject());
          sendRequest(control -> control.createSavepoint("original"));
          loop.sleepFor(OUTAGE.toNanos());

          JobStatus status = client.findJobStatus("original").orElseThrow();
          assertThat(status.message()).contains("cannot be restored", location.manifestObject());
          assertThat(status.garbageCollectionFailure()).contains(location.manifestObject());

          sendRequest(
              control ->
                  control.deleteSavepoint("original", damagedSavepoint).thenApply(_ -> true));
          loop.sleepFor(OUTAGE.toNanos());
          assertThat(client.findJobStatus("original").orElseThrow().garbageCollectionFailure())
              .isEmpty();
        });
  }

  @Test
  void keepsWorkerDrainedThroughALeaderChange() {
    runScript(
        2,
        () -> {
          assertThat(loop.waitUntil(() -> listWorkers().size() == 2, TIMEOUT)).isTrue();
          sendRequest(control -> control.drainWorker("worker0").thenApply(_ -> true));
          cluster.crashNode("coordinator0", Duration.ofSeconds(1).toNanos());
          loop.sleepFor(OUTAGE.toNanos());
          submitJob("original", null);
          waitUntilRunning("original");

          assertThat(listWorkers())
              .extracting(WorkerStatus::name, WorkerStatus::isDraining, WorkerStatus::taskCount)
              .containsExactly(tuple("worker0", true, 0), tuple("worker1", false, 1));
        });
  }

  @Test
  void reportsRepeatedRecoveriesOfAllLeadersUntilTheyStop() {
    runScript(
        () -> {
          submitJob("original", null);
          for (String node : List.of("worker0", "worker0", "coordinator0")) {
            waitUntilRunning("original");
            loop.sleepFor(Duration.ofSeconds(2).toNanos());
            cluster.crashNode(node, Duration.ofSeconds(1).toNanos());
            loop.sleepFor(Duration.ofSeconds(10).toNanos());
          }

          JobStatus status = client.findJobStatus("original").orElseThrow();
          assertThat(status.state()).isEqualTo(JobState.RUNNING);
          assertThat(status.isDegraded()).isTrue();
          assertThat(status.message()).startsWith("The job restarts repeatedly.");
          loop.sleepFor(Duration.ofMinutes(1).toNanos());
          assertThat(client.findJobStatus("original").orElseThrow().isDegraded()).isFalse();
        });
  }

  private List<WorkerStatus> listWorkers() {
    return client.findStatus().orElseThrow().workers();
  }

  private void replaceEntry(String key, MetadataStore.Entry entry) {
    Map<String, MetadataStore.Entry> entries = new HashMap<>(cluster.getMetadata().createBackup());
    entries.put(key, entry);
    cluster.getMetadata().restoreBackup(entries);
  }

  private void runScript(Runnable script) {
    runScript(1, script);
  }

  private void runScript(int workerCount, Runnable script) {
    try (SimulatedCluster opened =
        new SimulatedCluster(loop, new ClusterSettings(1, workerCount, 1, 16 << 20, 0, 64 << 20))) {
      cluster = opened;
      client = new ClusterClient(cluster);
      SimulatedSource<Long> source = cluster.addSource(false);
      source.addPartition(
          LongStream.range(0, 100).<LogEntry<Long>>mapToObj(LogEntry.Valid::new).toList(),
          Duration.ofSeconds(10).toNanos(),
          100);
      Map<String, SimulatedSink> sinksByJob = new HashMap<>();
      for (String name : JOB_NAMES) {
        sinksByJob.put(name, cluster.addSink(new SimulatedSink.Settings(1, false, 1)));
      }
      cluster.startNodes(
          new JobLoader() {
            @Override
            public Pipeline loadPipeline(JobDefinition definition, JobArguments arguments) {
              Pipeline pipeline = new Pipeline(sinksByJob.get(definition.jobType()));
              pipeline
                  .readSource("input", source)
                  .mapRecords(
                      value -> {
                        if (hasFailedInitializer) throw new NoClassDefFoundError("Lookup");
                        return value;
                      })
                  .writeAppends("numbers", new RowFormat<Long>().withLong("value", value -> value));
              return pipeline;
            }

            @Override
            public void forgetClasses(JobDefinition definition) {
              hasFailedInitializer = false;
            }
          });
      loop.runScenario(
          () -> {
            assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
            script.run();
          });
    }
  }

  private void submitJob(String name, SavepointOrigin origin) {
    JobSubmission submission =
        new JobSubmission(
            name,
            new JobDefinition(name, null, Map.of(), "/", Map.of()),
            new JobSettings(1, Duration.ofHours(1).toMillis(), 1, Map.of()),
            false,
            origin);
    sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
  }

  private <T> T sendRequest(Function<ClusterControl, CompletableFuture<T>> request) {
    return client.sendRequest(request, TIMEOUT).orElseThrow();
  }

  private void waitUntilRunning(String name) {
    assertThat(
            loop.waitUntil(
                () ->
                    client
                        .findJobStatus(name)
                        .filter(status -> status.state() == JobState.RUNNING)
                        .isPresent(),
                TIMEOUT))
        .as("job %s is running", name)
        .isTrue();
  }
}
