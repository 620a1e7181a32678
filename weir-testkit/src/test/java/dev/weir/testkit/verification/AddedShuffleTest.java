package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.DataStream;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A running job continues when a release gives its upsert stream a shuffle. */
final class AddedShuffleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  record Total(long key, long count) {}

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 8 << 20));
  private final ClusterClient client = new ClusterClient(cluster);
  private final SimulatedSource<Long> source = cluster.addSource(false);
  private final SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(2, false, 1));
  private boolean hasShuffle;

  @Test
  void continuesWithoutACommand() {
    try (cluster) {
      source.addPartition(
          CountingCluster.listEntries(0, 1000), Duration.ofSeconds(30).toNanos(), 100);
      cluster.startNodes((_, _) -> buildPipeline());
      loop.runScenario(
          () -> {
            JobSubmission submission =
                new JobSubmission(
                    "job",
                    new JobDefinition("totals", null, Map.of(), "/", Map.of()),
                    new JobSettings(2, 1000, 1, Map.of()),
                    true,
                    null);
            assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
            assertThat(
                    client.sendRequest(
                        control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
                .isPresent();
            assertThat(loop.waitUntil(() -> sink.getPublications().size() > 5, TIMEOUT)).isTrue();

            hasShuffle = true;
            cluster.crashNode(client.findStatus().orElseThrow().workers().getFirst().name(), 1);
            loop.sleepFor(TIMEOUT.toNanos());

            assertThat(client.findJobStatus("job").orElseThrow())
                .satisfies(
                    job -> {
                      assertThat(job.state()).as(job.message()).isEqualTo(JobState.RUNNING);
                      assertThat(job.stages().getLast().name()).isEqualTo("totals.upserts");
                    });
            Map<Object, Object> totals = new HashMap<>();
            CountingCluster.readRows(sink, "totals")
                .forEach(row -> totals.put(row.getFirst(), row.get(1)));
            assertThat(totals.values()).hasSize(10).containsOnly(100L);
          });
    }
  }

  private Pipeline buildPipeline() {
    Pipeline pipeline = new Pipeline(sink);
    DataStream<Total> totals =
        pipeline
            .readSource("input", source)
            .partitionByLongKey(number -> number % 10, Codecs.LONG)
            .<Total>applyFunction(
                "counter",
                registry -> {
                  ValueState<Long> count = registry.declareValueState("count", Codecs.LONG);
                  return (_, context) -> {
                    count.setValue(count.getValueOrDefault(0L) + 1);
                    context.emitRecord(new Total(context.getKey(), count.getValueOrDefault(0L)));
                  };
                });
    if (hasShuffle) totals.writeUpsertsByDerivedKey("totals", Total.class, "key");
    else totals.writeUpserts("totals", Total.class, "key");
    return pipeline;
  }
}
