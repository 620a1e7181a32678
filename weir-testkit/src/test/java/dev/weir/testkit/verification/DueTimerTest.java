package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One watermark makes a timer of each key due, with very little state memory and no disk cache. */
final class DueTimerTest {
  private static final int KEY_COUNT = 5000;
  private static final Duration READ_DELAY = Duration.ofMillis(50);

  private final EventLoop loop = new EventLoop(1, false);
  private int firedCount;

  /** One read for each timer would take 250 s. */
  @Test
  void sharesRemoteReadsAmongDueTimers() {
    try (SimulatedCluster cluster =
        new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 16_000, 0, 64 << 20))) {
      SimulatedSource<Long> source = cluster.addSource(false);
      SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      cluster.startNodes((_, _) -> buildPipeline(source, sink));
      JobSubmission submission =
          new JobSubmission(
              "timers",
              new JobDefinition("timers", null, Map.of(), "/", Map.of()),
              new JobSettings(1, 500, 1, Map.of()),
              false,
              null);
      loop.runScenario(
          () -> {
            // The first of the two bursts registers the timers, and the second advances the
            // watermark.
            source.addPartition(
                LongStream.range(0, 2 * KEY_COUNT)
                    .<LogEntry<Long>>mapToObj(LogEntry.Valid::new)
                    .toList(),
                Duration.ofMinutes(8).toNanos(),
                2);
            loop.sleepFor(Duration.ofSeconds(15).toNanos());
            assertThat(
                    new ClusterClient(cluster)
                        .sendRequest(
                            control -> control.submitJob(submission).thenApply(_ -> true),
                            Duration.ofMinutes(1)))
                .isPresent();
            waitUntil(() -> firedCount > 0);
            cluster.getService("objects").setReadDelay("worker0", READ_DELAY);
            long startNanos = loop.getNanos();
            int publicationCount = sink.getPublications().size();
            // The first publication may be of a barrier that preceded the timers.
            waitUntil(
                () ->
                    sink.getPublications().size()
                        > publicationCount + (firedCount < KEY_COUNT ? 1 : 0));
            assertThat(Duration.ofNanos(loop.getNanos() - startNanos))
                .isLessThan(Duration.ofSeconds(30));
          });
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(loop.waitUntil(condition, Duration.ofHours(1))).isTrue();
  }

  private Pipeline buildPipeline(SimulatedSource<Long> source, SimulatedSink sink) {
    Pipeline pipeline = new Pipeline(sink);
    pipeline
        .readSource("input", source, EventTime.fromClock((Long offset) -> offset, Duration.ZERO))
        .partitionByLongKey(offset -> Math.min(offset, KEY_COUNT), Codecs.LONG)
        .applyFunction(
            "timers",
            registry -> new TimerFunction(registry.declareValueState("value", Codecs.LONG)))
        .writeAppends("values", new RowFormat<Long>().withLong("value", value -> value));
    return pipeline;
  }

  private final class TimerFunction implements KeyedFunction<Long, Long, Long> {
    private final ValueState<Long> state;

    TimerFunction(ValueState<Long> state) {
      this.state = state;
    }

    @Override
    public void processRecord(Long offset, KeyedContext<Long, Long> context) {
      if (offset >= KEY_COUNT) return;
      state.setValue(offset);
      context.registerTimer(KEY_COUNT);
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Long> context) {
      firedCount++;
      context.emitRecord(state.getValueOrDefault(-1L));
    }
  }
}
