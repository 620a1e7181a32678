package dev.weir.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Aggregates;
import dev.weir.api.DistinctValues;
import dev.weir.api.GroupedStream;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestTag;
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
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  private Function<KeyedStream<Long, ?>, GroupedStream<Long, ?>> topGrouping =
      KeyedStream::groupUnbounded;
  private Function<KeyedStream<Long, ?>, GroupedStream<Long, ?>> countGrouping =
      KeyedStream::groupUnbounded;
  private long clock;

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

  /** At the clock 20,000, the key has ended and has no state. */
  @ParameterizedTest
  @ValueSource(longs = {0, 20_000})
  void refusesAnotherDurationOfAGroup(long oldClock) {
    clock = oldClock;
    var oldGrouping = createGrouping(0, 10);
    topGrouping = oldGrouping;
    countGrouping = oldGrouping;
    runScript(
        () -> {
          topGrouping = createGrouping(0, 60);
          assertUpgradeRefused("top", "duration=60000ms");
          topGrouping = KeyedStream::groupUnbounded;
          assertUpgradeRefused("top", "unbounded");
          topGrouping = oldGrouping;
          countGrouping = createGrouping(0, 60);
          assertUpgradeRefused("counts", "duration=60000ms");
          countGrouping = KeyedStream::groupUnbounded;
          assertUpgradeRefused("counts", "unbounded");
        });
  }

  @Test
  void refusesAnErasure() {
    runScript(
        () -> {
          submitJob("job", null, List.of());
          for (String function : List.of("top", "counts", "counts-distinct-0")) {
            ErasureRequest request = new ErasureRequest(function, "0", null);
            assertThatThrownBy(
                    () ->
                        client.sendRequest(
                            control -> control.eraseKey("job", request, new RequestTag(function)),
                            TIMEOUT))
                .hasMessageContaining("is a running aggregate or top list");
          }
        });
  }

  private static Function<KeyedStream<Long, ?>, GroupedStream<Long, ?>> createGrouping(
      long start, int seconds) {
    return keyed -> keyed.groupUntil(_ -> start, Duration.ofSeconds(seconds));
  }

  private void assertUpgradeRefused(String function, String schema) {
    assertThatThrownBy(() -> submitJob("job", null, List.of()))
        .hasMessageContainingAll(function, "duration=10000ms", schema);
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

  @SuppressWarnings("unchecked") // A grouping keeps the record type.
  private <E extends Enum<E>> Pipeline buildPipeline(Class<E> type) {
    Pipeline pipeline = new Pipeline(sink);
    KeyedStream<Long, E> keyed =
        pipeline
            .readSource("plans", plans, EventTime.fromClock(_ -> clock, Duration.ZERO))
            .mapRecords(name -> Enum.valueOf(type, name))
            .partitionByKey(_ -> 0L, Long.class, type);
    if (isOldVersion) pipeline.readSource("audit", audit).filterRecords(String::isEmpty);
    ((GroupedStream<Long, E>) topGrouping.apply(keyed))
        .selectTop("top", 4, _ -> 0, (key, rank, plan) -> new Ranked(key, rank, plan.name()))
        .discardLateRecords()
        .writeUpserts("top", Ranked.class, "key", "rank");
    ((GroupedStream<Long, E>) countGrouping.apply(keyed))
        .aggregateRecords(
            "counts",
            Aggregates.countRecords(),
            List.of(DistinctValues.<E, String>fromSelector(Enum::name, String.class)),
            (key, count, distinctCounts) -> new Counts(key, count, distinctCounts.getFirst()))
        .discardLateRecords()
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
                origin)
            .withDroppedNames(droppedNames);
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
