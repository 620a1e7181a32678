package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.RemoteService;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A restarted worker without a disk cache gets a burst of records for keys that it has evicted. */
final class UncachedStateTest {
  private static final int KEY_COUNT = 10_000;
  private static final int BACKLOG_COUNT = 6000;

  private final EventLoop loop = new EventLoop(1, false);
  private long processedCount;
  private long triggerNanos;
  private long maxCheckpointNanos;
  private long burstNanos;
  private long overtakingCount;
  private Function<StateRegistry, KeyedFunction<Long, Long, Long>> functionFactory =
      registry -> new ValueFunction(registry.declareValueState("value", Codecs.BYTES));
  private ToLongFunction<Long> keyFunction = offset -> offset % KEY_COUNT;

  /** The reads of the whole burst take 200 s. */
  @Test
  void savesCheckpointsWhileStoreIsSaturated() {
    runBurst(store -> store.setReadPeriod(Duration.ofMillis(20)));

    assertThat(Duration.ofNanos(maxCheckpointNanos)).isLessThan(Duration.ofMillis(7500));
  }

  /** The 192 parallel reads of a worker need 5.2 s for the burst. */
  @Test
  void overlapsReadsThatTakeLongerThanTargetQueueTime() {
    runBurst(store -> store.setReadDelay("worker0", Duration.ofMillis(100)));

    assertThat(Duration.ofNanos(burstNanos)).isLessThan(Duration.ofSeconds(10));
  }

  /** The 192 parallel reads of a worker need 31 s for the burst. */
  @Test
  void overlapsReadsThatTakeLongerThanWatermarkPeriod() {
    runBurst(store -> store.setReadDelay("worker0", Duration.ofMillis(600)));

    assertThat(Duration.ofNanos(burstNanos)).isLessThan(Duration.ofSeconds(60));
    assertThat(Duration.ofNanos(maxCheckpointNanos)).isLessThan(Duration.ofMillis(7500));
  }

  /** In sequence, the reads of the backlog take 30 s. */
  @Test
  void overlapsReadsOfOneKeyAndProcessesOtherKeysMeanwhile() {
    functionFactory = HistoryFunction::new;
    keyFunction =
        offset ->
            isInBacklog(offset)
                ? HistoryFunction.BACKLOG_KEY
                : offset < KEY_COUNT ? offset % 100 : -1;
    runBurst(store -> store.setReadDelay("worker0", Duration.ofMillis(300)));

    assertThat(Duration.ofNanos(burstNanos)).isLessThan(Duration.ofSeconds(5));
    assertThat(overtakingCount).isPositive();
  }

  private static boolean isInBacklog(long offset) {
    return offset >= KEY_COUNT && offset < KEY_COUNT + BACKLOG_COUNT;
  }

  private void runBurst(Consumer<RemoteService> storeFault) {
    try (SimulatedCluster cluster =
        new SimulatedCluster(loop, new ClusterSettings(1, 1, 2, 8_000_000, 0, 64 << 20))) {
      ClusterClient client = new ClusterClient(cluster);
      SimulatedSource<Long> source = cluster.addSource(false);
      SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      cluster.addObserver(this::measureCheckpoint);
      cluster.startNodes((_, _) -> buildPipeline(source, sink));
      loop.runScenario(
          () -> {
            // Each key has one record before 60 s, and one after 90 s.
            source.addPartition(
                LongStream.range(0, 2 * KEY_COUNT)
                    .<LogEntry<Long>>mapToObj(LogEntry.Valid::new)
                    .toList(),
                Duration.ofMinutes(2).toNanos(),
                2);
            loop.sleepFor(Duration.ofSeconds(10).toNanos());
            JobSubmission submission =
                new JobSubmission(
                    "values",
                    new JobDefinition("values", null, Map.of(), "/", Map.of()),
                    new JobSettings(1, 500, 1, Map.of()),
                    false,
                    null);
            client.sendRequest(control -> control.submitJob(submission), Duration.ofSeconds(10));
            loop.sleepFor(Duration.ofMinutes(1).toNanos());
            assertThat(processedCount).isEqualTo(KEY_COUNT);
            cluster.crashNode("worker0", Duration.ofSeconds(1).toNanos());
            loop.sleepFor(Duration.ofSeconds(15).toNanos());

            storeFault.accept(cluster.getService("objects"));
            waitUntil(() -> source.getReadableEndOffset(0) > KEY_COUNT);
            long startNanos = loop.getNanos();
            maxCheckpointNanos = 0;
            waitUntil(() -> processedCount == 2 * KEY_COUNT);
            burstNanos = loop.getNanos() - startNanos;
            int publicationCount = sink.getPublications().size();
            waitUntil(() -> sink.getPublications().size() > publicationCount + 1);
          });
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(loop.waitUntil(condition, Duration.ofHours(1))).isTrue();
  }

  private void measureCheckpoint(ProtocolStep step) {
    if (step == ProtocolStep.CHECKPOINT_TRIGGERED) triggerNanos = loop.getNanos();
    if (step == ProtocolStep.CHECKPOINT_SAVED)
      maxCheckpointNanos = Math.max(maxCheckpointNanos, loop.getNanos() - triggerNanos);
  }

  private Pipeline buildPipeline(SimulatedSource<Long> source, SimulatedSink sink) {
    Pipeline pipeline = new Pipeline(sink);
    pipeline
        .readSource("input", source, EventTime.fromClock((Long offset) -> offset, Duration.ZERO))
        .partitionByLongKey(keyFunction, Codecs.LONG)
        .applyFunction("values", functionFactory)
        .writeAppends("offsets", new RowFormat<Long>().withLong("offset", offset -> offset));
    return pipeline;
  }

  private static byte[] createValue(long seed, int length) {
    byte[] value = new byte[length];
    new SplittableRandom(seed).nextBytes(value);
    return value;
  }

  /** Writes 100 times of 100 keys. Then one key reads each of its times for 60 records. */
  private final class HistoryFunction implements KeyedFunction<Long, Long, Long> {
    static final long BACKLOG_KEY = 7;

    private final TimeMapState<byte[]> history;
    private final ValueState<Long> backlogCount;
    private boolean isBacklogComplete;

    HistoryFunction(StateRegistry registry) {
      history = registry.declareTimeMapState("history", Codecs.BYTES, Duration.ofDays(1));
      backlogCount = registry.declareValueState("count", Codecs.LONG);
    }

    @Override
    public void prefetchState(Long offset, KeyedContext<Long, Long> context) {
      if (!isInBacklog(offset)) return;
      history.prefetchValue((offset - KEY_COUNT) / 60);
      if (backlogCount.getValueOrDefault(0L) != offset - KEY_COUNT)
        throw new IllegalStateException("An earlier record is not processed");
    }

    @Override
    public void processRecord(Long offset, KeyedContext<Long, Long> context) {
      if (offset < KEY_COUNT) {
        history.putValue(offset / 100, createValue(offset, 200));
      } else if (isInBacklog(offset)) {
        long index = offset - KEY_COUNT;
        assertThat(backlogCount.getValueOrDefault(0L)).isEqualTo(index);
        assertThat(history.getValue(index / 60))
            .isEqualTo(createValue(index / 60 * 100 + BACKLOG_KEY, 200));
        backlogCount.setValue(index + 1);
        isBacklogComplete = index + 1 == BACKLOG_COUNT;
      } else if (!isBacklogComplete) {
        overtakingCount++;
      }
      processedCount++;
      context.emitRecord(offset);
    }
  }

  private final class ValueFunction implements KeyedFunction<Long, Long, Long> {
    private final ValueState<byte[]> state;

    ValueFunction(ValueState<byte[]> state) {
      this.state = state;
    }

    @Override
    public void processRecord(Long offset, KeyedContext<Long, Long> context) {
      byte[] value = createValue(context.getKey(), 1000);
      if (offset < KEY_COUNT) state.setValue(value);
      else assertThat(state.getValue()).isEqualTo(value);
      processedCount++;
      context.emitRecord(offset);
    }
  }
}
