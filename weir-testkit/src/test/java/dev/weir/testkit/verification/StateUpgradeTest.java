package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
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
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Upgrades and rescales a job that has an enum in its key and in each kind of state. */
final class StateUpgradeTest {
  private static final String JOB_NAME = "plans";
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final BigDecimal PRICE = new BigDecimal("0.10");

  /** That many entries of an ordered state take several pages. */
  private static final int ORDERED_COUNT = 300;

  private enum FirstPlan {
    FLAT,
    PEAK
  }

  private enum SecondPlan {
    DYNAMIC,
    FLAT,
    FREE,
    PEAK
  }

  private enum ThirdPlan {
    PEAK,
    NIGHT,
    FREE,
    FLAT,
    DYNAMIC
  }

  private record Row(String key, List<String> plans, BigDecimal total) {}

  private final EventLoop loop = new EventLoop(1, false);
  private ClusterClient client;
  private SimulatedSource<String> source;
  private SimulatedSink sink;
  private Class<? extends Enum<?>> planType = FirstPlan.class;
  private Consumer<StateRegistry> otherDeclarations = _ -> {};
  private boolean declaresList = true;

  /** At the higher parallelism, some tasks start without any saved data. */
  @Test
  void addsEnumConstantsAnywhereInKeysAndValues() {
    runScript(
        () -> {
          stopJob();
          planType = SecondPlan.class;
          submitJob(16);
          addPartition("DYNAMIC", "FLAT", "FREE");
          stopJob();
          planType = ThirdPlan.class;
          submitJob(1);
          addPartition("DYNAMIC", "FLAT", "FREE", "NIGHT", "PEAK");

          assertThat(readRows())
              .containsExactlyInAnyOrder(
                  createRow("FLAT", 1),
                  createRow("PEAK", 1),
                  createRow("DYNAMIC", 1),
                  createRow("FLAT", 2),
                  createRow("FREE", 1),
                  createRow("DYNAMIC", 2),
                  createRow("FLAT", 3),
                  createRow("FREE", 2),
                  createRow("NIGHT", 1),
                  createRow("PEAK", 2));
          stopJob();
          planType = SecondPlan.class;
          assertThatThrownBy(() -> submitJob(1)).hasMessageContaining("NIGHT");
        });
  }

  @Test
  void dropsStateOnlyByItsExactNameAndNeverDeclaresItAgain() {
    runScript(
        () -> {
          stopJob();
          otherDeclarations = registry -> registry.dropState("list");
          assertThatThrownBy(() -> submitJob(1))
              .hasMessageContaining("declares the state list, which");
          declaresList = false;
          otherDeclarations = registry -> registry.dropState("lsit");
          assertThatThrownBy(() -> submitJob(1))
              .hasMessageContainingAll("would be lost", "dropState(\"list\")");

          otherDeclarations = registry -> registry.dropState("list");
          submitJob(3);
          addPartition("FLAT");
          stopJob();
          otherDeclarations = _ -> {};
          submitJob(2);
          addPartition("FLAT");

          assertThat(readRows().getLast()).containsExactly("FLAT", "[\"FLAT\",\"FLAT\"]", "0.30");
          stopJob();
          declaresList = true;
          assertThatThrownBy(() -> submitJob(1)).hasMessageContaining("Use another state name");
        });
  }

  @Test
  void checksAndDropsOrderedStateLikeOthers() {
    otherDeclarations = registry -> registry.declareOrderedState("sorted", Long.class, Long.class);
    runScript(
        () -> {
          stopJob();
          otherDeclarations =
              registry -> registry.declareOrderedState("sorted", Integer.class, Long.class);
          assertThatThrownBy(() -> submitJob(1))
              .hasMessageContainingAll("state sorted", "ordered<long>", "ordered<int>");
          otherDeclarations =
              registry -> registry.declareOrderedState("sorted", Long.class, String.class);
          assertThatThrownBy(() -> submitJob(1))
              .hasMessageContainingAll("state sorted", "of long", "of string");
          otherDeclarations = _ -> {};
          assertThatThrownBy(() -> submitJob(1)).hasMessageContaining("dropState(\"sorted\")");

          otherDeclarations = registry -> registry.dropState("sorted");
          submitJob(3);
          addPartition("FLAT");

          assertThat(readRows().getLast()).isEqualTo(createRow("FLAT", 2));
        });
  }

  /** Each state returns the key's plan; the list once for each record. */
  private static List<Object> createRow(String plan, int recordCount) {
    List<String> plans = Stream.generate(() -> '"' + plan + '"').limit(recordCount + 2).toList();
    return List.of(plan, "[" + String.join(",", plans) + "]", "0.%d0".formatted(recordCount));
  }

  private void runScript(Runnable script) {
    try (SimulatedCluster cluster =
        new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 64 << 20))) {
      client = new ClusterClient(cluster);
      source = cluster.addSource(false);
      sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      cluster.startNodes((_, _) -> buildPipeline(planType));
      loop.runScenario(
          () -> {
            addPartition("FLAT", "PEAK");
            submitJob(1);
            script.run();
          });
    }
  }

  private <E> Pipeline buildPipeline(Class<E> type) {
    Pipeline pipeline = new Pipeline(sink);
    pipeline
        .readSource("input", source)
        .partitionByKey(
            name ->
                Stream.of(type.getEnumConstants())
                    .filter(plan -> plan.toString().equals(name))
                    .findAny()
                    .orElseThrow(),
            type,
            String.class)
        .applyFunction("collect", registry -> createFunction(registry, type))
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  private <E> KeyedFunction<E, String, Row> createFunction(StateRegistry registry, Class<E> type) {
    otherDeclarations.accept(registry);
    MapState<E, BigDecimal> totals = registry.declareMapState("totals", type, BigDecimal.class);
    TimeMapState<E> history =
        registry.declareTimeMapState("history", Codecs.forClass(type), Duration.ofDays(1));
    ListState<E> list = declaresList ? registry.declareListState("list", type) : null;
    OrderedState<Long, E> ordered = registry.declareOrderedState("ordered", Long.class, type);
    return (_, context) -> {
      E plan = context.getKey();
      if (ordered.isEmpty()) {
        for (long index = 0; index < ORDERED_COUNT; index++) ordered.putValue(index, plan);
      }
      ordered.putValue(0L, plan);
      List<E> orderedPlans = new ArrayList<>();
      ordered.scanRange(null, null, (_, value) -> orderedPlans.add(value));
      assertThat(orderedPlans).isEqualTo(Collections.nCopies(ORDERED_COUNT, plan));
      BigDecimal previous = totals.getValue(plan);
      BigDecimal total = previous == null ? PRICE : previous.add(PRICE);
      totals.putValue(plan, total);
      if (previous == null) history.putValue(1, plan);
      List<String> plans = new ArrayList<>(List.of(String.valueOf(history.getValue(1))));
      totals.forEachEntry((key, _) -> plans.add(key.toString()));
      if (list != null) {
        list.addValue(plan);
        list.forEachValue(value -> plans.add(value.toString()));
      }
      context.emitRecord(new Row(plan.toString(), plans, total));
    };
  }

  private void addPartition(String... plans) {
    source.addPartition(Stream.of(plans).<LogEntry<String>>map(LogEntry.Valid::new).toList(), 1, 1);
    loop.sleepFor(Duration.ofMinutes(1).toNanos());
  }

  private void submitJob(int parallelism) {
    JobSubmission submission =
        new JobSubmission(
            JOB_NAME,
            new JobDefinition(JOB_NAME, null, Map.of(), "/", Map.of()),
            new JobSettings(parallelism, 1000, 1, Map.of()),
            true,
            null);
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
    loop.sleepFor(TIMEOUT.toNanos());
  }

  private void stopJob() {
    assertThat(client.sendRequest(control -> control.stopJob(JOB_NAME), TIMEOUT)).isPresent();
  }

  private List<List<Object>> readRows() {
    return sink.getPublications().stream()
        .flatMap(publication -> publication.getRows("rows").stream())
        .toList();
  }
}
