package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobStatus;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.MemoryObjectStore;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Bounds the requests of small checkpoints, as the servers count them. */
final class RequestCostTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int WORKER_COUNT = 4;
  private static final int CHECKPOINT_COUNT = 150;
  private static final int WARM_UP_COUNT = 30;
  private static final ScenarioSettings SETTINGS =
      new ScenarioSettings(
          new ClusterSettings(1, WORKER_COUNT, 1, 512 << 20, 64 << 20, 64 << 20),
          new LedgerJob.Options(0, 0, false, true, false, 600_000, true),
          /* parallelism= */ 10,
          /* minWorkerCount= */ WORKER_COUNT,
          /* checkpointIntervalMillis= */ 1000,
          Duration.ofSeconds(200),
          /* isBounded= */ false,
          /* sourceCount= */ 1,
          /* partitionCount= */ 4,
          /* addedPartitionCount= */ 0,
          /* entryCount= */ 3000,
          /* accountCount= */ 500,
          new SimulatedSink.Settings(1, false, 1000),
          /* hasClockJumps= */ false,
          /* hasSecondJob= */ false,
          /* hasFaults= */ false,
          /* hasOperations= */ false);

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster = new SimulatedCluster(loop, SETTINGS.cluster());
  private final MemoryObjectStore objects = cluster.getStoredObjects();
  private final PaymentInput input = new PaymentInput(cluster, SETTINGS);
  private final MonitoredJob job =
      new MonitoredJob("ledger", cluster, SETTINGS, input.getSources(), null);
  private final Operator operator = new Operator(cluster, SETTINGS, job);
  private int recordWriteCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void writesOneObjectForEachWorkerAndCollectsWithoutReading() {
    loop.runScenario(
        () -> {
          cluster.startNodes(
              (_, arguments) -> {
                arguments.getRequiredSetting(Scenario.JOB_FLAG);
                return job.buildPipeline();
              });
          assertThat(
                  loop.waitUntil(
                      () -> operator.superviseJob().isPresent() && job.findLastCommit().isPresent(),
                      TIMEOUT))
              .isTrue();
          cluster.getMetadata().addWriteObserver((_, key, value) -> countRecordWrite(key, value));
          waitUntilPublished(WARM_UP_COUNT);
          objects.takeRequestCounts();
          waitUntilPublished(WARM_UP_COUNT + CHECKPOINT_COUNT);
          checkRequests(objects.takeRequestCounts());
        });
  }

  private void checkRequests(Map<String, Integer> counts) {
    assertThat(counts.get("put"))
        .as("a bundle for each worker, and a manifest")
        .isBetween(WORKER_COUNT * CHECKPOINT_COUNT, (WORKER_COUNT + 1) * CHECKPOINT_COUNT);
    assertThat(counts.getOrDefault("get", 0))
        .as("only the leader's periodic probe reads; the writer receives the staged output")
        .isLessThan(CHECKPOINT_COUNT / 3);
    assertThat(counts.get("list")).as("the pauses between sweeps double").isLessThanOrEqualTo(3);
    assertThat(counts.get("delete")).isLessThanOrEqualTo(CHECKPOINT_COUNT + 3);

    List<JobStatus.CheckpointStatus> checkpoints =
        new ClusterClient(cluster).findJobStatus("ledger").orElseThrow().checkpoints();
    assertThat(
            checkpoints.stream()
                .filter(status -> status.checkpoint() > WARM_UP_COUNT)
                .mapToLong(status -> status.storeRequestCounts().get("put"))
                .sum())
        .as("the writes in the status")
        .isEqualTo((long) counts.get("put"));

    loop.sleepFor(Duration.ofMillis(300).toNanos());
    assertThat(job.getStorageChecker().listGarbage()).as("without a sweep").isEmpty();
    assertThat(recordWriteCount).as("a save and a publication").isEqualTo(2 * CHECKPOINT_COUNT);
  }

  /**
   * Attributes a write to the record's saved checkpoint. The write of a publication follows the
   * sink's commit, so it may fall on either side of {@link #waitUntilPublished}.
   */
  private void countRecordWrite(String key, byte[] value) {
    if (!key.equals(JobRecord.getKey("ledger"))) return;
    try {
      CheckpointRef saved = JobRecord.FORMAT.decodeDocument(key, value).checkpoints().saved();
      if (saved != null
          && saved.checkpoint() > WARM_UP_COUNT
          && saved.checkpoint() <= WARM_UP_COUNT + CHECKPOINT_COUNT) recordWriteCount++;
    } catch (IOException exception) {
      throw new AssertionError("Cannot decode the metadata of " + key, exception);
    }
  }

  private void waitUntilPublished(long checkpoint) {
    assertThat(
            loop.waitUntil(
                () -> job.findLastCommit().orElseThrow().checkpoint() >= checkpoint, TIMEOUT))
        .isTrue();
  }
}
