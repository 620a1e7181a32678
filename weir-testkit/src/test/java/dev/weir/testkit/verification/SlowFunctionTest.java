package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A backlog of distinct keys reaches a function that takes 1 ms of simulated time for each. */
final class SlowFunctionTest {
  private static final int RECORD_COUNT = 30_000;
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 1, 2, 64 << 20, 0, 64 << 20));
  private final SimulatedSource<TableChange<Long, Long>> table = cluster.addSource(false);
  private final List<Duration> checkpointDurations = new ArrayList<>();
  private long processedCount;
  private long triggerNanos;

  @Test
  void keepsIntervalAfterTableLoad() {
    runBacklog(
        (pipeline, keys) ->
            applySlowFunction(
                partitionKeys(keys)
                    .connectTable(
                        pipeline.readKeyedTable("table", table, Long.class, Long.class))));

    assertThat(checkpointDurations).allMatch(duration -> duration.compareTo(INTERVAL) < 0);
  }

  private Long delayRecord(Long key) {
    loop.sleepFor(Duration.ofMillis(1).toNanos());
    processedCount++;
    return key;
  }

  private static KeyedStream<Long, Long> partitionKeys(DataStream<Long> keys) {
    return keys.partitionByLongKey(key -> key, Codecs.LONG);
  }

  private DataStream<Long> applySlowFunction(KeyedStream<Long, Long> keys) {
    return keys.<Long>applyFunction(
        "slow", _ -> (key, context) -> context.emitRecord(delayRecord(key)));
  }

  private static <T> void addBacklog(SimulatedSource<T> source, LongFunction<T> recordFactory) {
    source.addPartition(
        LongStream.range(0, RECORD_COUNT)
            .mapToObj(recordFactory)
            .<LogEntry<T>>map(LogEntry.Valid::new)
            .toList(),
        1,
        1);
  }

  private void runBacklog(BiFunction<Pipeline, DataStream<Long>, DataStream<Long>> operators) {
    try (cluster) {
      ClusterClient client = new ClusterClient(cluster);
      SimulatedSource<Long> source = cluster.addSource(false);
      SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      cluster.addObserver(this::measureCheckpoint);
      cluster.startNodes(
          (_, _) -> {
            Pipeline pipeline = new Pipeline(sink);
            EventTime<Long> eventTime = EventTime.fromClock((Long key) -> key, Duration.ZERO);
            operators
                .apply(pipeline, pipeline.readSource("input", source, eventTime))
                .writeAppends("keys", new RowFormat<Long>().withLong("key", key -> key));
            return pipeline;
          });
      loop.runScenario(
          () -> {
            addBacklog(source, key -> key);
            addBacklog(table, key -> new TableChange<>(key, key));
            loop.sleepFor(Duration.ofSeconds(10).toNanos());
            JobSubmission submission =
                new JobSubmission(
                    "slow",
                    new JobDefinition("slow", null, Map.of(), "/", Map.of()),
                    new JobSettings(1, INTERVAL.toMillis(), 1, Map.of()),
                    false,
                    null);
            client.sendRequest(control -> control.submitJob(submission), Duration.ofSeconds(10));
            assertThat(loop.waitUntil(() -> processedCount == RECORD_COUNT, Duration.ofMinutes(5)))
                .isTrue();
            loop.sleepFor(INTERVAL.multipliedBy(3).toNanos());
          });
    }
    assertThat(checkpointDurations).isNotEmpty();
  }

  private void measureCheckpoint(ProtocolStep step) {
    if (step == ProtocolStep.CHECKPOINT_TRIGGERED) triggerNanos = loop.getNanos();
    if (step == ProtocolStep.CHECKPOINT_SAVED)
      checkpointDurations.add(Duration.ofNanos(loop.getNanos() - triggerNanos));
  }
}
