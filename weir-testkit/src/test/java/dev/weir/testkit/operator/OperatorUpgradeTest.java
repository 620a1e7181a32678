package dev.weir.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Aggregates;
import dev.weir.api.DistinctValues;
import dev.weir.api.GroupedStream;
import dev.weir.api.Pipeline;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Continues the saved state of a top list and a distinct count in other versions of their job. */
final class OperatorUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private enum OldPlan {
    FLAT,
    PEAK
  }

  private enum NewPlan {
    DYNAMIC,
    PEAK,
    FLAT
  }

  private record Ranked(long key, long rank, String plan) {}

  private record Counts(long key, long count, long distinctCount) {}

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 64 << 20));
  private final ClusterClient client = new ClusterClient(cluster);
  private final SimulatedSource<String> plans = cluster.addSource(false);
  private final SimulatedSource<String> audit = cluster.addSource(false);
  private SimulatedSink sink = addSink();
  private boolean isOldVersion = true;

  /** All scores are equal, so the partitions decide. The dropped source's name sorts first. */
  @Test
  void keepsTiesAndEnumsWhenASourceIsDropped() {
    runScript(
        () -> {
          isOldVersion = false;
          submitJob("job", null, List.of("audit"));
          addPartition("DYNAMIC", "FLAT");
          assertThat(readRows("top"))
              .containsExactlyInAnyOrder(
                  "[0, 1, FLAT]", "[0, 2, PEAK]", "[0, 3, DYNAMIC]", "[0, 4, FLAT]");
        });
  }

  @Test
  void writesTheSavedRowsToANewOutputAndCountsNothingTwice() {
    runScript(
        () -> {
          long savepoint = client.findJobStatus("job").orElseThrow().savepoints().getLast();
          sink = addSink();
          submitJob("copy", new SavepointOrigin("job", savepoint, false, false), List.of());
          assertThat(readRows("top")).containsExactlyInAnyOrder("[0, 1, FLAT]", "[0, 2, PEAK]");
          assertThat(readRows("counts")).containsExactly("[0, 2, 2]");
          addPartition("FLAT");
          assertThat(readRows("counts")).containsExactly("[0, 2, 2]", "[0, 3, 2]");
        });
  }

  /** Runs {@code script} after the old version has read two records and has stopped. */
  private void runScript(Runnable script) {
    try (cluster) {
      cluster.startNodes(
          (_, _) -> isOldVersion ? buildPipeline(OldPlan.class) : buildPipeline(NewPlan.class));
      loop.runScenario(
          () -> {
            audit.addPartition(List.of(new LogEntry.Valid<>("")), 1, 1);
            addPartition("FLAT", "PEAK");
            submitJob("job", null, List.of());
            assertThat(client.sendRequest(control -> control.stopJob("job"), TIMEOUT)).isPresent();
            script.run();
          });
    }
  }

  private <E extends Enum<E>> Pipeline buildPipeline(Class<E> type) {
    Pipeline pipeline = new Pipeline(sink);
    GroupedStream<Long, E> group =
        pipeline
            .readSource("plans", plans)
            .mapRecords(name -> Enum.valueOf(type, name))
            .partitionByKey(_ -> 0L, Long.class, type)
            .groupUnbounded();
    if (isOldVersion) pipeline.readSource("audit", audit).filterRecords(String::isEmpty);
    group
        .selectTop("top", 4, _ -> 0, (key, rank, plan) -> new Ranked(key, rank, plan.name()))
        .writeUpserts("top", Ranked.class, "key", "rank");
    group
        .aggregateRecords(
            "counts",
            Aggregates.countRecords(),
            List.of(DistinctValues.<E, String>fromSelector(Enum::name, String.class)),
            (key, count, distinctCounts) -> new Counts(key, count, distinctCounts.getFirst()))
        .writeUpserts("counts", Counts.class, "key");
    return pipeline;
  }

  private SimulatedSink addSink() {
    return cluster.addSink(new SimulatedSink.Settings(1, false, 1));
  }

  private void addPartition(String... names) {
    plans.addPartition(Stream.of(names).<LogEntry<String>>map(LogEntry.Valid::new).toList(), 1, 1);
    loop.sleepFor(Duration.ofMinutes(1).toNanos());
  }

  private void submitJob(String name, @Nullable SavepointOrigin origin, List<String> droppedNames) {
    JobSubmission submission =
        new JobSubmission(
            name,
            new JobDefinition("job", null, Map.of(), "/", Map.of()),
            new JobSettings(2, 1000, 1, Map.of()),
            true,
            origin,
            null,
            null,
            droppedNames);
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
    loop.sleepFor(TIMEOUT.toNanos());
  }

  /** Returns each different row that the stream has ever had. */
  private List<String> readRows(String stream) {
    return sink.getPublications().stream()
        .flatMap(publication -> publication.getRows(stream).stream())
        .map(List::toString)
        .distinct()
        .toList();
  }
}
