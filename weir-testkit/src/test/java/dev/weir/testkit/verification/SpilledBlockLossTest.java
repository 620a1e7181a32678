package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.MemoryObjectStore;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import dev.weir.testkit.verification.CopyingCluster.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One record emits so much into a shuffle that it spills, and the store loses those blocks. */
final class SpilledBlockLossTest {
  private static final long RECORD_COUNT = 100_000;
  private static final String BLOCK_KIND = "-spilled-batches-";
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 1 << 20, 0, 256 << 10));
  private final SimulatedSource<Long> source = cluster.addSource(false);
  private final SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
  private final List<String> lostNames = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromLostShuffleBlock(boolean isDamaged) {
    try (cluster) {
      cluster.startNodes((_, _) -> buildPipeline(isDamaged));
      ClusterClient client = new ClusterClient(cluster);
      loop.runScenario(
          () -> {
            source.addPartition(CountingCluster.listEntries(0, 1), 1, 1);
            assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
            client.sendRequest(
                control -> control.submitJob(CopyingCluster.createSubmission(1, Map.of())),
                TIMEOUT);
            loop.waitUntil(() -> !CountingCluster.readRows(sink, "rows").isEmpty(), TIMEOUT);

            JobStatus status = client.findJobStatus(CopyingCluster.JOB_NAME).orElseThrow();
            assertThat(status.state()).as(status.message()).isEqualTo(JobState.RUNNING);
            assertThat(CountingCluster.readRows(sink, "rows"))
                .containsExactly(List.of(RECORD_COUNT));
            assertThat(status.recoveries())
                .singleElement()
                .matches(recovery -> recovery.cause().contains(BLOCK_KIND));
          });
    }
  }

  private Pipeline buildPipeline(boolean isDamaged) {
    Pipeline pipeline = new Pipeline(sink);
    pipeline
        .readSource("input", source)
        .partitionByKey(number -> number, Codecs.LONG, Codecs.LONG)
        .applyFunction(
            "emit",
            _ ->
                (KeyedFunction<Long, Long, Long>)
                    (_, context) -> {
                      for (long number = 1; number <= RECORD_COUNT; number++) {
                        context.emitRecord(number);
                        if (lostNames.isEmpty()) loseSpilledBlocks(isDamaged);
                      }
                    })
        .partitionByKey(_ -> 0L, Codecs.LONG, Codecs.LONG)
        .applyFunction(
            "count",
            registry -> {
              var countState = registry.declareValueState("count", Codecs.LONG);
              return (KeyedFunction<Long, Long, Row>)
                  (number, context) -> {
                    long count = countState.getValueOrDefault(0L) + 1;
                    countState.setValue(count);
                    if (number == RECORD_COUNT) context.emitRecord(new Row(count));
                  };
            })
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  private void loseSpilledBlocks(boolean isDamaged) {
    MemoryObjectStore objects = cluster.getStoredObjects();
    objects.listObjects("").stream()
        .map(ObjectInfo::name)
        .filter(name -> name.contains(BLOCK_KIND))
        .forEach(lostNames::add);
    if (isDamaged) lostNames.forEach(objects::invertContent);
    else objects.deleteObjects(lostNames);
  }
}
