package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.KeyedStream;
import dev.weir.api.KeyedTable;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.api.window.Windows;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.ErasureResult;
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
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure is refused, or else its key has no row and no state from earlier input. */
final class CompleteErasureTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final long ERASED_KEY = 7;
  private static final int KEY_COUNT = 10;
  private static final RowFormat<Total> FORMAT =
      RowFormat.forRecord(Total.class).withDeletes(row -> row.count() < 0);
  private static final Windows WINDOWS = Windows.ofTumbling(Duration.ofMinutes(1));

  record Event(long key, long time) {}

  record Total(long key, long count) {}

  /** The operator named {@code totals}, and what precedes it. */
  enum Graph {
    FUNCTION(""),
    TABLE(""),
    SORT_BEFORE("sort precedes totals"),
    DEDUPLICATION_BEFORE("totals-distinct precedes totals"),
    JOIN_BEFORE("join precedes totals"),
    WINDOW_BEFORE("window precedes totals"),
    NO_CALLBACK("has no processErasure"),
    TWO_INPUTS("has no processErasure"),
    WINDOW("has no processErasure"),
    SORT("has no processErasure"),
    DEDUPLICATION("has no processErasure"),
    DISTINCT_COUNT("counts distinct values");

    final String refusal;

    Graph(String refusal) {
      this.refusal = refusal;
    }
  }

  /** Counts each key's records, in a state whose name resembles that of a table. */
  private static class Counter implements KeyedFunction<Long, Event, Total> {
    private final ValueState<Long> count;

    Counter(StateRegistry registry) {
      count = registry.declareValueState("table:count", Codecs.LONG);
    }

    @Override
    public void processRecord(Event event, KeyedContext<Long, Total> context) {
      count.setValue(count.getValueOrDefault(0L) + 1);
      context.emitRecord(new Total(event.key(), count.getValueOrDefault(0L)));
    }

    @Override
    public void processSavedKey(KeyedContext<Long, Total> context) {
      if (count.getValue() != null)
        context.emitRecord(new Total(context.getKey(), count.getValue()));
    }

    @Override
    public void processErasure(KeyedContext<Long, Total> context) {
      context.emitRecord(new Total(context.getKey(), -1));
    }
  }

  /** {@code log} without end offsets, which reads nothing while {@code isBlocked} holds. */
  private record OpaqueSource<T>(Source<T> log, BooleanSupplier isBlocked) implements Source<T> {
    @Override
    public String describeLocation() {
      return log.describeLocation();
    }

    @Override
    public boolean isBounded() {
      return log.isBounded();
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> saved)
        throws IOException {
      return log.discoverPartitions(saved);
    }

    @Override
    public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable listener)
        throws IOException {
      SourceReader<T> reader = log.openReader(positions, listener);
      return new SourceReader<>() {
        @Override
        public ReadStatus readRecords(int partition, int maxCount, RecordConsumer<T> consumer)
            throws IOException {
          return isBlocked.getAsBoolean()
              ? ReadStatus.FETCHING
              : reader.readRecords(partition, maxCount, consumer);
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return reader.getPosition(partition);
        }

        @Override
        public void close() {
          reader.close();
        }
      };
    }
  }

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 2, 1, 64 << 20, 64 << 20, 8 << 20));
  private final ClusterClient client = new ClusterClient(cluster);
  private final SimulatedSource<TableChange<Long, Long>> tableLog = cluster.addSource(false);
  private final Map<String, SimulatedSink> sinksByJob = new HashMap<>();
  private SimulatedSource<Event> log = cluster.addSource(false);
  private Graph graph = Graph.FUNCTION;
  private boolean hasEnds = true;
  private boolean isBlocked;
  private boolean writesAppends;
  private Duration inputDuration = Duration.ofMillis(1);
  private int requestCount;

  @ParameterizedTest
  @EnumSource
  void refusesOrLeavesNothingOfTheKey(Graph nextGraph) {
    graph = nextGraph;
    runScript(
        () -> {
          if (!graph.refusal.isEmpty()) {
            assertThatThrownBy(() -> eraseKey(false)).hasMessageContaining(graph.refusal);
            assertThat(getSink().getPublications())
                .allMatch(publication -> publication.commit().erasures().isEmpty());
            return;
          }
          eraseKey(false);
          sleepForSeconds(5);
          assertThat(readTotals()).hasSize(KEY_COUNT - 1).doesNotContainKey(ERASED_KEY);
          addEvents(
              List.of(new LogEntry.Valid<>(new Event(ERASED_KEY, 1000))), Duration.ofMillis(1));
          sleepForSeconds(20);
          assertThat(readTotals()).containsEntry(ERASED_KEY, 1L);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsEarlierInputOnlyForOneCommand(boolean isSorted) {
    graph = isSorted ? Graph.SORT_BEFORE : Graph.FUNCTION;
    hasEnds = isSorted;
    runScript(
        () -> {
          eraseKey(true);
          sleepForSeconds(5);
          assertThat(readTotals()).hasSize(KEY_COUNT - 1).doesNotContainKey(ERASED_KEY);
          assertThatThrownBy(() -> eraseKey(false)).hasMessageContaining("--allow-earlier-input");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsAllOfABoundedSourceWithoutEnds(boolean haltsJob) {
    log = cluster.addSource(true);
    hasEnds = false;
    List<LogEntry<Event>> entries = new ArrayList<>(listEvents());
    if (haltsJob) entries.add(50, new LogEntry.Invalid<>("not a record"));
    addEvents(entries, Duration.ofMinutes(1));
    runScript(
        () -> {
          if (haltsJob) {
            assertThatThrownBy(() -> eraseKey(false)).hasMessageContaining("was not erased");
            return;
          }
          eraseKey(false);
          sleepForSeconds(5);
          assertThat(readTotals())
              .hasSize(KEY_COUNT - 1)
              .doesNotContainKey(ERASED_KEY)
              .containsEntry(0L, 20L);
        });
  }

  @Test
  void stillDropsTheDuplicatesOfAnErasedKey() {
    graph = Graph.DEDUPLICATION;
    writesAppends = true;
    inputDuration = Duration.ofMinutes(1);
    runScript(
        () -> {
          sleepForSeconds(10);
          assertThat(readTotals()).containsKey(ERASED_KEY);
          eraseKey(false);
          sleepForSeconds(60);
          assertThat(CountingCluster.readRows(getSink(), "totals"))
              .hasSize(KEY_COUNT)
              .doesNotHaveDuplicates();
        });
  }

  @Test
  void waitsForTheLoadOfATable() {
    graph = Graph.TABLE;
    runScript(
        () -> {
          isBlocked = true;
          sendRequest(control -> control.stopJob("job"));
          submitJob("job", null);
          loop.scheduleAction(Duration.ofSeconds(30).toNanos(), () -> isBlocked = false);
          eraseKey(false);
          assertThat(isBlocked).isFalse();
          sleepForSeconds(5);
          assertThat(readTotals()).hasSize(KEY_COUNT - 1).doesNotContainKey(ERASED_KEY);
        });
  }

  @Test
  void listsTheForksOfForksAndASavepointInProgress() {
    runScript(
        () -> {
          long first = sendRequest(control -> control.createSavepoint("job"));
          submitJob("fork", new SavepointOrigin("job", first, false, false));
          sleepForSeconds(5);
          long forkSavepoint = sendRequest(control -> control.createSavepoint("fork"));
          submitJob("second-fork", new SavepointOrigin("fork", forkSavepoint, false, false));
          sleepForSeconds(5);
          assertThat(eraseKey(false).sharingJobs()).containsExactly("fork", "second-fork");
          sleepForSeconds(5);
          sendRequest(control -> control.cancelJob("fork").thenApply(_ -> true));
          sendRequest(
              control ->
                  control.deleteJob("fork", new RequestTag("deletion")).thenApply(_ -> true));
          // A savepoint reads the store, and an erasure the local copies.
          for (var worker : client.findStatus().orElseThrow().workers())
            cluster.getService("objects").setReadDelay(worker.name(), Duration.ofSeconds(10));
          List<CompletableFuture<Long>> savepoints = new ArrayList<>();
          sendRequest(
              control ->
                  CompletableFuture.completedFuture(
                      savepoints.add(control.createSavepoint("job"))));
          sleepForSeconds(2);

          ErasureResult result = eraseKey(false);

          assertThat(savepoints.getFirst()).isNotDone();
          assertThat(loop.waitUntil(savepoints.getFirst()::isDone, TIMEOUT)).isTrue();
          assertThat(result.savepoints()).containsExactly(first, savepoints.getFirst().join());
          assertThat(result.sharingJobs()).containsExactly("second-fork");
        });
  }

  @Test
  void listsALongChainOfForks() {
    runScript(
        () -> {
          String parent = "job";
          for (int index = 0; index < 40; index++) {
            String parentName = parent;
            long savepoint =
                sendRequest(
                    control ->
                        parentName.equals("job")
                            ? control.createSavepoint(parentName)
                            : control.stopJob(parentName));
            parent = "fork" + index;
            submitJob(parent, new SavepointOrigin(parentName, savepoint, false, false));
            sleepForSeconds(2);
          }

          assertThat(eraseKey(false).sharingJobs()).hasSize(40);
        });
  }

  private void runScript(Runnable script) {
    try (cluster) {
      log.enableCaughtUpStatus();
      tableLog.enableCaughtUpStatus();
      tableLog.addPartition(
          List.of(new LogEntry.Valid<>(new TableChange<>(ERASED_KEY, ERASED_KEY))), 1, 1);
      addEvents(listEvents(), inputDuration);
      cluster.startNodes((_, arguments) -> buildPipeline(arguments));
      loop.runScenario(
          () -> {
            assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
            submitJob("job", null);
            sleepForSeconds(5);
            script.run();
          });
    }
  }

  private Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline =
        new Pipeline(sinksByJob.get(arguments.getSetting("output", "", name -> name)));
    DataStream<Event> events =
        pipeline.readSource(
            "input",
            hasEnds ? log : new OpaqueSource<>(log, () -> false),
            EventTime.fromClock(Event::time, Duration.ZERO));
    KeyedStream<Long, Event> keyed = partitionEvents(events);
    var windows = events.windowByKey(Event::key, Long.class, Event::time, WINDOWS);
    DataStream<Total> totals =
        switch (graph) {
          case FUNCTION -> countEvents(events);
          case TABLE -> countWithTable(pipeline, keyed);
          case SORT_BEFORE ->
              countEvents(keyed.sortByTime("sort", Event::time).discardLateRecords());
          case DEDUPLICATION_BEFORE ->
              countEvents(
                  keyed
                      .deduplicateRecords("totals-distinct", Event::time, Duration.ofMillis(1))
                      .discardLateRecords());
          case JOIN_BEFORE ->
              countEvents(
                  keyed
                      .matchAsOf(keyed, Event::time, Event::time)
                      .<Event>joinInner("join", (left, _) -> left)
                      .discardLateRecords());
          case WINDOW_BEFORE ->
              countEvents(
                  windows
                      .aggregateRecords(
                          "window",
                          Aggregates.countRecords(),
                          (key, window, _) -> new Event(key, window.end()))
                      .discardLateRecords());
          case NO_CALLBACK ->
              keyed.applyFunction(
                  "totals", _ -> (event, context) -> context.emitRecord(new Total(event.key(), 1)));
          case TWO_INPUTS ->
              keyed.applyTwoInputFunction(
                  "totals",
                  keyed,
                  _ ->
                      new TwoInputFunction<>() {
                        @Override
                        public void processFirst(Event event, KeyedContext<Long, Total> context) {
                          context.emitRecord(new Total(event.key(), 1));
                        }

                        @Override
                        public void processSecond(Event event, KeyedContext<Long, Total> context) {}
                      });
          case WINDOW ->
              windows
                  .aggregateRecords(
                      "totals", Aggregates.countRecords(), (key, _, count) -> new Total(key, count))
                  .discardLateRecords();
          case SORT ->
              keyed
                  .sortByTime("totals", Event::time)
                  .discardLateRecords()
                  .mapRecords(event -> new Total(event.key(), 1));
          case DEDUPLICATION ->
              keyed
                  .deduplicateRecords("totals", Event::time, Duration.ofDays(1))
                  .discardLateRecords()
                  .mapRecords(event -> new Total(event.key(), 1));
          case DISTINCT_COUNT ->
              windows
                  .countDistinct(
                      "totals", Event::time, Long.class, (key, _, count) -> new Total(key, count))
                  .discardLateRecords();
        };
    if (writesAppends) totals.writeAppends("totals", Total.class);
    else totals.writeUpserts("totals", FORMAT, "key");
    return pipeline;
  }

  private static KeyedStream<Long, Event> partitionEvents(DataStream<Event> events) {
    return events.partitionByLongKey(Event::key, Codecs.forRecord(Event.class));
  }

  private static DataStream<Total> countEvents(DataStream<Event> events) {
    return partitionEvents(events).applyFunction("totals", Counter::new);
  }

  /** The key's row in the table must be readable in the erasure, and after it. */
  private DataStream<Total> countWithTable(Pipeline pipeline, KeyedStream<Long, Event> keyed) {
    KeyedTable<Long, Long> table =
        pipeline.readKeyedTable(
            "table", new OpaqueSource<>(tableLog, () -> isBlocked), Long.class, Long.class);
    return keyed
        .connectTable(table)
        .applyFunction(
            "totals",
            registry ->
                new Counter(registry) {
                  @Override
                  public void processRecord(Event event, KeyedContext<Long, Total> context) {
                    if (event.key() == ERASED_KEY) Objects.requireNonNull(table.getRow(context));
                    super.processRecord(event, context);
                  }

                  @Override
                  public void processErasure(KeyedContext<Long, Total> context) {
                    context.emitRecord(
                        new Total(Objects.requireNonNull(table.getRow(context)), -1));
                  }
                });
  }

  private static List<LogEntry<Event>> listEvents() {
    return LongStream.range(0, 100)
        .<LogEntry<Event>>mapToObj(time -> new LogEntry.Valid<>(new Event(time % KEY_COUNT, time)))
        .toList();
  }

  private void addEvents(List<LogEntry<Event>> entries, Duration duration) {
    log.addPartition(entries, duration.toNanos(), 10);
  }

  private void submitJob(String name, SavepointOrigin origin) {
    sinksByJob
        .computeIfAbsent(name, _ -> cluster.addSink(new SimulatedSink.Settings(1, false, 1)))
        .setLocation(name);
    JobSubmission submission =
        new JobSubmission(
            name,
            new JobDefinition("totals", null, Map.of("output", name), "/", Map.of()),
            new JobSettings(2, 1000, 1, Map.of()),
            true,
            origin);
    sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
  }

  private ErasureResult eraseKey(boolean allowsEarlierInput) {
    ErasureRequest request =
        new ErasureRequest("totals", "" + ERASED_KEY, null, allowsEarlierInput);
    return sendRequest(
        control -> control.eraseKey("job", request, new RequestTag("erasure-" + requestCount++)));
  }

  private <T> T sendRequest(Function<ClusterControl, CompletableFuture<T>> request) {
    return client.sendRequest(request, TIMEOUT).orElseThrow();
  }

  private void sleepForSeconds(int seconds) {
    loop.sleepFor(Duration.ofSeconds(seconds).toNanos());
  }

  private SimulatedSink getSink() {
    return sinksByJob.get("job");
  }

  private Map<Object, Object> readTotals() {
    Map<Object, Object> totals = new HashMap<>();
    for (List<Object> row : CountingCluster.readRows(getSink(), "totals"))
      totals.compute(row.getFirst(), (_, _) -> row.getLast().equals(true) ? null : row.get(1));
    return totals;
  }
}
