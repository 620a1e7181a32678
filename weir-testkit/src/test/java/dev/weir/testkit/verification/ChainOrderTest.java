package dev.weir.testkit.verification;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import dev.weir.testkit.verification.ChainJob.Options;
import dev.weir.testkit.verification.ChainJob.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks P3 in chains of keyed functions, on a simulated cluster. */
final class ChainOrderTest {
  private static final String JOB_NAME = "chain";
  private static final Duration TIMEOUT = Duration.ofMinutes(20);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final List<Long> publicationNanos = new ArrayList<>();
  private EventLoop loop;
  private SimulatedCluster cluster;
  private SimulatedSource<Step> source;
  private SimulatedSink sink;
  private long inputCount;
  private long rowCount;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("weir.chain.seeds", 8));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsOrderThroughRandomFaults(long seed) {
    createCluster(seed, 3, 256 << 10);
    List<Integer> keyCounts = List.of(61, 7, 13, 2).subList(0, loop.getRandom().nextInt(2, 5));
    Options options = new Options(keyCounts, 1, loop.getRandom().drawChance(0.5), false, () -> {});
    int parallelism = loop.getRandom().nextInt(3, 9);
    Duration duration = Duration.ofSeconds(20);
    runJob(
        options,
        parallelism,
        1,
        () -> {
          addPartition(3000, duration);
          addPartition(1000, duration);
          addPartition(20, duration);
        },
        () -> new FaultInjector(cluster).startFaults(duration));

    assertThat(readRows("violations")).isEmpty();
  }

  @Test
  void keepsOrderOverTwoHopsThroughKillAndRescale() {
    createCluster(1, 19, 4 << 20);
    runJob(
        new Options(List.of(61, 23, 3), 1, true, false, () -> {}),
        24,
        19,
        () -> LongStream.range(0, 5).forEach(_ -> addPartition(2000, Duration.ofSeconds(12))),
        () -> {
          assertThat(loop.waitUntil(() -> rowCount > 2000, TIMEOUT)).isTrue();
          cluster.restartNode("worker3", Duration.ofSeconds(1));
          assertThat(loop.waitUntil(() -> rowCount > 8000, TIMEOUT)).isTrue();
          sendRequest(control -> control.rescaleJob(JOB_NAME, 19).thenApply(_ -> true));
        });

    assertThat(readRows("violations")).isEmpty();
  }

  @Test
  void keepsOrderOfRecordsThatExceedTheHeapLimit() {
    createCluster(1, 2, 256 << 10);
    List<String> deletedNames = new ArrayList<>();
    cluster.getStoredObjects().addDeletionObserver(deletedNames::add);
    runJob(
        new Options(List.of(5, 1), 3000, false, false, () -> {}),
        4,
        2,
        () -> LongStream.range(0, 3).forEach(_ -> addPartition(10, Duration.ofMillis(1))),
        () -> {});

    assertThat(deletedNames).anyMatch(name -> name.contains("spilled-unordered"));
    assertThat(readRows("violations")).isEmpty();
  }

  @ParameterizedTest(name = "parallelism={0} keyCount={1}")
  @CsvSource({"4, 1, 12", "128, 1, 12", "16, 1000, 6"})
  void keepsIntervalAndThroughputWithSlowFunction(int parallelism, int keyCount, int maxSeconds) {
    createCluster(1, 2, 64 << 20);
    Runnable delay = () -> loop.sleepFor(Duration.ofMillis(10).toNanos());
    int partitionSize = 768 / parallelism;
    runJob(
        new Options(List.of(7, keyCount), 1, false, false, delay),
        parallelism,
        2,
        () ->
            LongStream.range(0, parallelism)
                .forEach(_ -> addPartition(partitionSize, Duration.ofMillis(1))),
        () -> {});

    assertThat(readRows("violations")).isEmpty();
    for (int index = 1; index < publicationNanos.size(); index++) {
      assertThat(Duration.ofNanos(publicationNanos.get(index) - publicationNanos.get(index - 1)))
          .isLessThan(INTERVAL.multipliedBy(2));
    }
    assertThat(Duration.ofNanos(publicationNanos.getLast() - publicationNanos.getFirst()))
        .isLessThan(Duration.ofSeconds(maxSeconds));
  }

  @Test
  void ignoreOrderKeepsOnlyTheOrderOfEachSender() {
    createCluster(1, 2, 256 << 10);
    runJob(
        new Options(List.of(61, 1), 1, false, true, () -> {}),
        4,
        2,
        () -> addPartition(3000, Duration.ofSeconds(1)),
        () -> {});

    assertThat(readRows("violations")).extracting(List::getFirst).containsOnly("log");
  }

  private void createCluster(long seed, int workerCount, long heapLimitBytes) {
    loop = new EventLoop(seed, false);
    cluster =
        new SimulatedCluster(
            loop, new ClusterSettings(2, workerCount, 2, 16 << 20, 0, heapLimitBytes));
    source = cluster.addSource(false);
    sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
    sink.setPublicationObserver(
        publication -> {
          rowCount += publication.getRows("steps").size();
          publicationNanos.add(loop.getNanos());
        });
  }

  private void addPartition(int recordCount, Duration duration) {
    long partition = source.getPartitionCount();
    source.addPartition(
        LongStream.range(0, recordCount)
            .<LogEntry<Step>>mapToObj(
                index ->
                    new LogEntry.Valid<>(
                        new Step(
                            partition,
                            index,
                            1 + index * duration.toMillis() / recordCount,
                            ChainJob.NONE,
                            0)))
            .toList(),
        duration.toNanos(),
        Math.min(recordCount, 200));
    inputCount += recordCount;
  }

  /** Runs the job until it has published all input, and checks that no row is lost or repeated. */
  private void runJob(
      Options options, int parallelism, int minWorkerCount, Runnable input, Runnable script) {
    long rowsPerRecord = options.copyCount() + (options.hasBypass() ? 1L : 0L);
    cluster.startNodes((_, _) -> ChainJob.buildPipeline(options, source, sink));
    loop.runScenario(
        () -> {
          input.run();
          JobSubmission submission =
              new JobSubmission(
                  JOB_NAME,
                  new JobDefinition(JOB_NAME, null, Map.of(), "/", Map.of()),
                  new JobSettings(parallelism, INTERVAL.toMillis(), minWorkerCount, Map.of()),
                  true,
                  null);
          sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
          script.run();
          loop.waitUntil(() -> rowCount >= inputCount * rowsPerRecord, TIMEOUT);
          loop.sleepFor(INTERVAL.toNanos());
        });
    Map<List<Object>, Long> countsByRecord =
        readRows("steps").stream().collect(groupingBy(row -> row.subList(0, 2), counting()));
    assertThat(countsByRecord.size()).isEqualTo(inputCount);
    assertThat(countsByRecord.values()).containsOnly(rowsPerRecord);
  }

  private void sendRequest(Function<ClusterControl, CompletableFuture<Boolean>> request) {
    ClusterClient client = new ClusterClient(cluster);
    assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
    assertThat(client.sendRequest(request, TIMEOUT)).isPresent();
  }

  private List<List<Object>> readRows(String stream) {
    return CountingCluster.readRows(sink, stream);
  }
}
