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
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One record writes so much state that it spills, and then reads it without a local copy. */
final class UnsavedTableTest {
  private static final long ENTRY_COUNT = 50_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 1 << 20, 0, 256 << 10));
  private final SimulatedSource<Long> source = cluster.addSource(false);
  private final SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
  private final List<String> lostNames = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversIfATaskReadsALostTableThatNoCheckpointNeeds(boolean isDamaged) {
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
                .containsExactly(List.of(ENTRY_COUNT));
            assertThat(lostNames).isNotEmpty();
            assertThat(status.recoveries())
                .singleElement()
                .matches(
                    recovery ->
                        lostNames.stream()
                            .map(name -> name.substring(name.indexOf("data/")))
                            .anyMatch(recovery.cause()::contains));
          });
    }
  }

  private Pipeline buildPipeline(boolean isDamaged) {
    Pipeline pipeline = new Pipeline(sink);
    pipeline
        .readSource("input", source)
        .partitionByKey(number -> number, Codecs.LONG, Codecs.LONG)
        .applyFunction(
            "sum",
            registry -> {
              var entries = registry.declareMapState("entries", Codecs.LONG, Codecs.LONG);
              return (KeyedFunction<Long, Long, Row>)
                  (_, context) -> {
                    for (long key = 0; key < ENTRY_COUNT; key++) entries.putValue(key, 1L);
                    if (lostNames.isEmpty()) loseSpilledTables(isDamaged);
                    long sum = 0;
                    for (long key = 0; key < ENTRY_COUNT; key++)
                      sum += Objects.requireNonNull(entries.getValue(key));
                    context.emitRecord(new Row(sum));
                  };
            })
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  private void loseSpilledTables(boolean isDamaged) {
    MemoryObjectStore objects = cluster.getStoredObjects();
    objects.listObjects("").stream()
        .map(ObjectInfo::name)
        .filter(name -> name.contains("-spilled-state-"))
        .forEach(lostNames::add);
    if (isDamaged) lostNames.forEach(objects::invertContent);
    else objects.deleteObjects(lostNames);
  }
}
