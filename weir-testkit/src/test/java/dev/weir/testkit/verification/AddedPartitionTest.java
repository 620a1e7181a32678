package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.control.JobState;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault must not let the known partitions leave an added one behind. */
final class AddedPartitionTest {
  private static final List<String> WORKERS = List.of("worker0", "worker1");
  private static final List<String> COORDINATORS = List.of("coordinator0", "coordinator1");
  private static final List<String> NODES =
      List.of("coordinator0", "coordinator1", "worker0", "worker1");
  private static final Duration OUTAGE = Duration.ofSeconds(41);
  private static final int RECORDS_PER_SECOND = 10;

  enum Fault {
    NONE,
    WORKER_LOSS,
    COORDINATOR_LOSS,
    RESTART_OF_ALL,
    PAUSE_OF_ALL,
    SHORT_ATTEMPTS,
    SOURCE_OUTAGE,
    SINK_OUTAGE,
    SNAPSHOT_STORE_OUTAGE,
    METADATA_OUTAGE
  }

  private final CopyingCluster run = new CopyingCluster(2);
  private List<String> workersWithoutDiscovery = List.of();
  private boolean isReaderCutOff;

  @Test
  void addsSuccessorBeforeTheEndOfTheLastPartitionIsSaved() {
    SimulatedSource<Long> segments = run.cluster.addSource(true);
    run.source =
        CopyingCluster.<Source<Long>>interceptMethod(
            Source.class, segments, "isBounded", (_, _) -> false);
    run.runScript(
        () -> {
          segments.addPartition(
              CountingCluster.listEntries(0, 100), Duration.ofSeconds(4).toNanos(), 100);
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(2));
          segments.addPartition(CountingCluster.listEntries(100, 200), 1, 1);

          run.waitForStatus(job -> job.state() == JobState.FINISHED);
          assertThat(CountingCluster.readRows(run.output, "rows")).hasSize(200);
        });
  }

  /** Each discovery takes 1.2 s, and lists a further segment that has ended. */
  @Test
  void savesCheckpointsWhileEachCheckFindsNewPartition() {
    SimulatedSource<Long> segments = run.cluster.addSource(true);
    run.source =
        CopyingCluster.<Source<Long>>interceptMethod(
            Source.class,
            CopyingCluster.<Source<Long>>interceptMethod(
                Source.class, segments, "isBounded", (_, _) -> false),
            "discoverPartitions",
            (_, original) -> {
              run.sleepFor(Duration.ofMillis(1200));
              return original.call();
            });
    run.runScript(
        () -> {
          segments.addPartition(CountingCluster.listEntries(0, 10), 1, 1);
          run.submitJob(2);
          for (int index = 1; index < 60; index++) {
            segments.addPartition(CountingCluster.listEntries(10L * index, 10L * index + 10), 1, 1);
            run.sleepFor(Duration.ofMillis(500));
          }
          assertThat(countRows()).isGreaterThan(400);

          run.waitForRows(600);
        });
  }

  /** Partition 1 stays open, ahead of the partition that ends and of its successor. */
  @Test
  void addsSuccessorBeforeTheEndOfItsPredecessorIsSaved() {
    SimulatedSource<Long> segments = run.cluster.addSource(true);
    run.hasEventTime = true;
    run.source =
        CopyingCluster.<Source<Long>>interceptMethod(
            Source.class, segments, "isBounded", (_, _) -> false);
    run.runScript(
        () -> {
          segments.addPartition(
              CountingCluster.listEntries(0, 100), Duration.ofMillis(2500).toNanos(), 100);
          segments.addPartition(
              CountingCluster.listEntries(200, 300), Duration.ofSeconds(20).toNanos(), 100);
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(2));
          segments.addPartition(CountingCluster.listEntries(100, 200), 1, 1);
          run.waitForRows(300);

          assertThat(run.output.getPublications())
              .map(publication -> publication.commit())
              .filteredOn(commit -> commit.finished().contains(0))
              .isNotEmpty()
              .allMatch(commit -> commit.offsets().containsKey("2"));
        });
  }

  @ParameterizedTest
  @EnumSource
  void addsPartitionBeforeTheBacklogOfAFaultIsSaved(Fault fault) {
    runJob(
        () -> {
          long endOffset = run.input.getReadableEndOffset(0);
          run.input.addPartition(List.of(), 1, 1);
          injectFault(fault);
          run.waitForRows(1000);

          assertThat(run.output.getPublications())
              .map(publication -> publication.commit().offsets())
              .filteredOn(offsets -> !offsets.containsKey("1"))
              .allMatch(offsets -> offsets.get("0") <= endOffset);
        });
  }

  @Test
  void loadsAddedPartitionOfATableBeforeAnyStreamRecord() {
    run.hasTable = true;
    runJob(
        () -> {
          injectFault(Fault.WORKER_LOSS);
          long endOffset = run.input.getReadableEndOffset(0);
          run.table.addPartition(List.of(), 1, 1);
          run.waitForRows(1000);

          assertThat(run.output.getPublications())
              .map(publication -> publication.commit().offsets())
              .filteredOn(offsets -> offsets.get("0") > endOffset)
              .allMatch(offsets -> offsets.containsKey("table/1"));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesWhileOneWorkerCannotDiscoverPartitions(boolean hangs) {
    interceptDiscovery(hangs);
    runJob(
        () -> {
          workersWithoutDiscovery = List.of("worker0");
          for (int second = 0; second < 60; second++) {
            run.sleepFor(Duration.ofSeconds(1));
            assertThat(run.input.getReadableEndOffset(0) - countRows())
                .isLessThan(4 * RECORDS_PER_SECOND);
          }
        });
  }

  /** No check can follow the last records before the outage, so only those wait for its end. */
  @Test
  void publishesWhatWasCheckedBeforeAnOutageOfTheSource() {
    assertPublicationDuringOutage();
  }

  @Test
  void endsTheCommitIntervalDuringAnOutageOfTheSource() {
    run.output.setCommitInterval(Duration.ofSeconds(30));
    assertPublicationDuringOutage();
  }

  private void assertPublicationDuringOutage() {
    runJob(
        () -> {
          long endOffset = run.input.getReadableEndOffset(0);
          run.sleepFor(Duration.ofSeconds(2));
          startOutage("source", Duration.ofMinutes(1));
          run.sleepFor(Duration.ofSeconds(50));
          assertThat(countRows()).isGreaterThanOrEqualTo(endOffset);
          run.waitForRows(1000);
        });
  }

  /** The reader opens without the source, as Kafka's does, and then reads nothing. */
  @Test
  void stopsWhileTheLastCheckpointWaitsForAnUnreachableSource() {
    interceptReader(
        "readRecords", (_, original) -> isReaderCutOff ? ReadStatus.FETCHING : original.call());
    interceptDiscovery(false);
    runJob(
        () -> {
          workersWithoutDiscovery = WORKERS;
          run.sleepFor(Duration.ofSeconds(3));
          isReaderCutOff = true;
          run.sendRequest(control -> control.stopJob(CopyingCluster.JOB_NAME));
          run.waitForStatus(job -> job.state() == JobState.STOPPED);
        });
  }

  @Test
  void publishesOneSourceWhileAnotherIsUnreachable() {
    interceptReader(
        "readRecords", (_, original) -> isReaderCutOff ? ReadStatus.FETCHING : original.call());
    interceptDiscovery(false);
    SimulatedSource<Long> other = run.cluster.addSource(false);
    EventTime<Long> eventTime = EventTime.fromClock(number -> number, Duration.ZERO);
    run.graph =
        pipeline -> {
          pipeline
              .readSource("input", run.source, eventTime)
              .mapRecords(CopyingCluster.Row::new)
              .writeAppends("rows", CopyingCluster.Row.class);
          pipeline
              .readSource("other", other, eventTime)
              .mapRecords(CopyingCluster.Row::new)
              .writeAppends("others", CopyingCluster.Row.class);
        };
    other.addPartition(CountingCluster.listEntries(0, 500), Duration.ofSeconds(50).toNanos(), 500);
    runJob(
        () -> {
          workersWithoutDiscovery = WORKERS;
          run.sleepFor(Duration.ofSeconds(1));
          isReaderCutOff = true;
          run.sleepFor(Duration.ofSeconds(30));
          assertThat(CountingCluster.readRows(run.output, "others")).hasSize(500);
        });
  }

  /** The simulated reader, like a custom one, cannot open during the outage. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void savesCheckpointsAfterARecoveryWhileNoReaderCanOpen(boolean isStopped) {
    runJob(
        () -> {
          startOutage("source", Duration.ofSeconds(100));
          run.cluster.crashNode("worker0", Duration.ofSeconds(1).toNanos());
          run.sleepFor(Duration.ofSeconds(10));
          CompletableFuture<Long> request =
              isStopped
                  ? run.getLeader().stopJob(CopyingCluster.JOB_NAME)
                  : run.getLeader().createSavepoint(CopyingCluster.JOB_NAME);
          run.sleepFor(Duration.ofSeconds(20));

          assertThat(request).isCompleted();
          if (!isStopped) run.waitForRows(1000);
        });
  }

  @Test
  void waitsAndNamesTheCauseWhileNoWorkerCanDiscoverPartitions() {
    interceptDiscovery(true);
    runJob(
        () -> {
          workersWithoutDiscovery = WORKERS;
          run.sleepFor(Duration.ofSeconds(60));
          assertThat(run.getStatus().message()).contains("source input for new partitions");

          workersWithoutDiscovery = List.of();
          run.waitForRows(1000);
        });
  }

  /** The reader knows {@code endOffset} from the start, and passes 1000 records on slowly. */
  @ParameterizedTest
  @ValueSource(longs = {500, 1000})
  void publishesRecordsThatPredateAnOutageOfDiscovery(long endOffset) {
    interceptReader("listEndOffsets", (_, _) -> List.of(new EndOffset(0, endOffset, 0)));
    interceptDiscovery(true);
    runJob(
        () -> {
          workersWithoutDiscovery = WORKERS;
          run.sleepFor(Duration.ofSeconds(100));

          assertThat(countRows()).isBetween(endOffset - 2 * RECORDS_PER_SECOND, endOffset);
        });
  }

  @Test
  void publishesRecordsThatArrivedWhileNothingWasRead() {
    AtomicLong endOffset = new AtomicLong();
    AtomicBoolean isPaused = new AtomicBoolean();
    interceptReader("listEndOffsets", (_, _) -> List.of(new EndOffset(0, endOffset.get(), 0)));
    interceptReader(
        "readRecords", (_, original) -> isPaused.get() ? ReadStatus.FETCHING : original.call());
    interceptDiscovery(true);
    runJob(
        () -> {
          isPaused.set(true);
          run.sleepFor(Duration.ofSeconds(1));
          endOffset.set(1000);
          run.sleepFor(Duration.ofSeconds(6)); // One periodic check follows the records.
          workersWithoutDiscovery = WORKERS;
          run.sleepFor(Duration.ofSeconds(20));
          isPaused.set(false);
          run.sleepFor(Duration.ofSeconds(80));

          assertThat(countRows()).isEqualTo(1000);
        });
  }

  private void interceptReader(String methodName, CopyingCluster.Interceptor interceptor) {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "openReader",
            (_, original) ->
                CopyingCluster.interceptMethod(
                    SourceReader.class,
                    (SourceReader<?>) original.call(),
                    methodName,
                    interceptor));
  }

  private void interceptDiscovery(boolean hangs) {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "discoverPartitions",
            (_, original) -> {
              if (!workersWithoutDiscovery.contains(run.loop.getCurrentProcess().getNodeName()))
                return original.call();
              if (hangs) run.sleepFor(Duration.ofSeconds(90));
              throw new IOException("Connection reset");
            });
  }

  private long countRows() {
    return CountingCluster.readRows(run.output, "rows").size();
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case NONE -> {}
      case WORKER_LOSS -> WORKERS.forEach(node -> run.cluster.restartNode(node, OUTAGE));
      case COORDINATOR_LOSS -> COORDINATORS.forEach(node -> run.cluster.restartNode(node, OUTAGE));
      case RESTART_OF_ALL -> NODES.forEach(node -> run.cluster.restartNode(node, OUTAGE));
      case PAUSE_OF_ALL -> NODES.forEach(node -> run.cluster.pauseNode(node, OUTAGE));
      case SHORT_ATTEMPTS -> {
        for (int index = 0; index < 12; index++) {
          run.cluster.restartNode(WORKERS.get(index % 2), Duration.ofMillis(100));
          run.sleepFor(Duration.ofSeconds(3));
        }
      }
      case SOURCE_OUTAGE -> startOutage("source", OUTAGE);
      case SINK_OUTAGE -> startOutage("sink", OUTAGE);
      case SNAPSHOT_STORE_OUTAGE -> startOutage("objects", OUTAGE);
      case METADATA_OUTAGE -> startOutage("metadata", OUTAGE);
    }
  }

  private void startOutage(String serviceName, Duration duration) {
    for (String node : NODES)
      run.cluster.getService(serviceName).startOutage(node, duration.toNanos());
  }

  private void runJob(Runnable script) {
    run.hasEventTime = true;
    run.runScript(
        () -> {
          run.addNumbers(1000, Duration.ofSeconds(1000 / RECORDS_PER_SECOND));
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(11));
          script.run();
        });
  }
}
