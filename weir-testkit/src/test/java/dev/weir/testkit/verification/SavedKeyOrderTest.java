package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The output of {@code processSavedKey} keeps its order while records wait for remote reads. */
final class SavedKeyOrderTest {
  private static final int KEY_COUNT = 3;
  private static final int RECORD_COUNT = 10 * KEY_COUNT;

  /** Each entry needs a read of its own. */
  private static final int HISTORY_ENTRY_BYTES = 64 << 10;

  /** Two waiting records block the input, so the scan becomes ready between two batches. */
  private static final String RECORD_PADDING = "x".repeat(600 << 10);

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** {@code number} counts the items that the first function has emitted for {@code key}. */
  record Item(long key, long number) {}

  record Event(long key, String padding) {}

  record Arrival(long key, long number, long previousNumber) {}

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 64 << 20));
  private final ClusterClient client = new ClusterClient(cluster);
  private final Map<String, SimulatedSource<Event>> sourcesByJob = new HashMap<>();
  private final Map<String, SimulatedSink> sinksByJob = new HashMap<>();

  private static final class NumberingFunction implements KeyedFunction<Long, Event, Item> {
    private final ValueState<Long> itemCount;
    private final TimeMapState<String> history;

    NumberingFunction(StateRegistry registry) {
      itemCount = registry.declareValueState("item-count", Long.class);
      history = registry.declareTimeMapState("history", Codecs.STRING, Duration.ofDays(1));
    }

    /** The fork has no local copy of the parent's history, so this defers the record. */
    @Override
    public void prefetchState(Event event, KeyedContext<Long, Item> context) {
      history.prefetchValue(context.getOffset());
    }

    @Override
    public void processRecord(Event event, KeyedContext<Long, Item> context) {
      history.putValue(context.getOffset(), "x".repeat(HISTORY_ENTRY_BYTES));
      emitItem(context);
    }

    @Override
    public void processSavedKey(KeyedContext<Long, Item> context) {
      emitItem(context);
    }

    private void emitItem(KeyedContext<Long, Item> context) {
      long number = itemCount.getValueOrDefault(0L) + 1;
      itemCount.setValue(number);
      context.emitRecord(new Item(context.getKey(), number));
    }
  }

  @Test
  void nextFunctionGetsItemsOfEachKeyInEmissionOrder() {
    try (cluster) {
      cluster.startNodes((_, arguments) -> buildPipeline(arguments));
      loop.runScenario(
          () -> {
            runJob("parent", RECORD_COUNT, null);
            long savepoint =
                client.sendRequest(control -> control.stopJob("parent"), TIMEOUT).orElseThrow();
            runJob(
                "fork",
                RECORD_COUNT + KEY_COUNT,
                new SavepointOrigin("parent", savepoint, true, false));

            assertThat(
                    readArrivals("fork").stream()
                        .filter(row -> (long) row.get(1) != (long) row.get(2) + 1))
                .as("arrivals whose number is not previous_number + 1")
                .isEmpty();
          });
    }
  }

  /** Submits a job whose input cycles through the keys, and waits for {@code rowCount} rows. */
  private void runJob(String name, int rowCount, SavepointOrigin origin) {
    SimulatedSource<Event> source = cluster.addSource(false);
    source.addPartition(
        LongStream.range(0, RECORD_COUNT)
            .<LogEntry<Event>>mapToObj(
                offset -> new LogEntry.Valid<>(new Event(offset % KEY_COUNT, RECORD_PADDING)))
            .toList(),
        0,
        1);
    sourcesByJob.put(name, source);
    sinksByJob.put(name, cluster.addSink(new SimulatedSink.Settings(2, true, 1)));
    JobSubmission submission =
        new JobSubmission(
            name,
            new JobDefinition("order", null, Map.of("job", name), "/", Map.of()),
            new JobSettings(1, 1000, 1, Map.of()),
            true,
            origin);
    assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
    assertThat(loop.waitUntil(() -> readArrivals(name).size() == rowCount, TIMEOUT)).isTrue();
  }

  private List<List<Object>> readArrivals(String name) {
    return CountingCluster.readRows(sinksByJob.get(name), "arrivals");
  }

  private Pipeline buildPipeline(JobArguments arguments) {
    String name = arguments.getRequiredSetting("job");
    Pipeline pipeline = new Pipeline(sinksByJob.get(name));
    pipeline
        .readSource("keys", sourcesByJob.get(name))
        .partitionByKey(Event::key, Long.class, Event.class)
        .applyFunction("numbering", NumberingFunction::new)
        .forwardSavedKeys()
        .partitionByKey(Item::key, Long.class, Item.class)
        .applyFunction("arrivals", SavedKeyOrderTest::createArrivalFunction)
        .writeAppends("arrivals", Arrival.class);
    return pipeline;
  }

  private static KeyedFunction<Long, Item, Arrival> createArrivalFunction(StateRegistry registry) {
    ValueState<Long> lastNumber = registry.declareValueState("last-number", Long.class);
    return (item, context) -> {
      context.emitRecord(new Arrival(item.key(), item.number(), lastNumber.getValueOrDefault(0L)));
      lastNumber.setValue(item.number());
    };
  }
}
