package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.DataStream;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sinks;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job that starts from a savepoint gets one {@code processSavedKey} for each key. */
final class SavedKeyScanTest {
  private static final int KEY_COUNT = 30_000;
  private static final long LARGE_MEMORY_BYTES = 256 << 20;
  private static final long SMALL_MEMORY_BYTES = 1 << 20;

  /** It divides a scan into many more checkpoints than its own limit does. */
  private static final long SMALL_STAGED_LIMIT_BYTES = 4 << 10;

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** Only a record with {@code time} 0 writes history. */
  record Event(long key, long time) {}

  record SavedRow(long key, long history) {}

  private static final class Fixture implements AutoCloseable {
    final EventLoop loop;
    final SimulatedCluster cluster;
    final ClusterClient client;
    final Map<String, SimulatedSource<Event>> sources = new HashMap<>();
    final Map<String, SimulatedSink> sinks = new HashMap<>();

    Fixture(long seed, long memoryBytes, long stagedLimitBytes) {
      loop = new EventLoop(seed, false);
      cluster =
          new SimulatedCluster(
              loop, new ClusterSettings(2, 3, 1, memoryBytes, 0, stagedLimitBytes));
      client = new ClusterClient(cluster);
    }

    /**
     * Runs {@code script} with a savepoint of the job {@code parent}, in which each key has state.
     */
    void runScript(LongConsumer script) {
      cluster.startNodes((_, arguments) -> buildPipeline(arguments));
      loop.runScenario(
          () -> {
            addJob("parent", false, KEY_COUNT, 0, Duration.ofMillis(1));
            submitJob("parent", 2, null);
            waitUntil(
                () ->
                    getPublications("parent").stream()
                        .anyMatch(each -> each.commit().offsets().get("0") == KEY_COUNT));
            assertThat(getPublications("parent"))
                .allMatch(each -> each.commit().isComplete() && each.getRows("saved").isEmpty());
            script.accept(sendRequest(control -> control.stopJob("parent")));
          });
    }

    void addJob(String name, boolean isBounded, int recordCount, long time, Duration duration) {
      SimulatedSource<Event> source = cluster.addSource(isBounded);
      source.addPartition(
          LongStream.range(0, recordCount)
              .<LogEntry<Event>>mapToObj(key -> new LogEntry.Valid<>(new Event(key, time)))
              .toList(),
          duration.toNanos(),
          200);
      sources.put(name, source);
      sinks.put(name, cluster.addSink(new SimulatedSink.Settings(2, true, 1)));
    }

    /** The fork's input changes keys, and its watermark passes the retention of all history. */
    void startFork(String name, boolean isBounded, String parent, long savepoint) {
      addJob(name, isBounded, 2000, 1_000_000, Duration.ofSeconds(isBounded ? 0 : 5));
      // A slow sink lets the script act between the checkpoints of the scan.
      SimulatedSink sink = sinks.get(name);
      sink.setPublicationObserver(
          publication -> {
            if (!publication.commit().isComplete())
              sink.getService().freezeServer(Duration.ofMillis(500).toNanos());
          });
      submitJob(name, 3, new SavepointOrigin(parent, savepoint, true, false));
    }

    private Pipeline buildPipeline(JobArguments arguments) {
      String name = arguments.getRequiredSetting("job");
      boolean hasAddedSink = arguments.findSetting("added").isPresent();
      Sinks jobSinks = new Sinks(sinks.get(name));
      Pipeline pipeline =
          new Pipeline(hasAddedSink ? jobSinks.withSink("keys", sinks.get("added")) : jobSinks);
      DataStream<SavedRow> rows =
          pipeline
              .readSource(
                  "input", sources.get(name), EventTime.fromClock(Event::time, Duration.ZERO))
              .partitionByKey(event -> "key" + event.key(), String.class, Event.class)
              .applyFunction("function", ScanFunction::new);
      rows.writeAppends("saved", SavedRow.class);
      if (hasAddedSink)
        rows.writeUpserts(
            "keys", new RowFormat<SavedRow>().withString("key", row -> "key" + row.key()), "key");
      return pipeline;
    }

    JobSubmission createSubmission(String name, int parallelism, SavepointOrigin origin) {
      return new JobSubmission(
          name,
          new JobDefinition("scan", null, Map.of("job", name), "/", Map.of()),
          new JobSettings(parallelism, 1000, 1, Map.of()),
          true,
          origin);
    }

    void submitJob(String name, int parallelism, SavepointOrigin origin) {
      sendCommand(control -> control.submitJob(createSubmission(name, parallelism, origin)));
    }

    void sendCommand(Function<ClusterControl, CompletableFuture<Void>> command) {
      sendRequest(control -> command.apply(control).thenApply(_ -> true));
    }

    <T> T sendRequest(Function<ClusterControl, CompletableFuture<T>> request) {
      waitUntil(() -> client.findStatus().isPresent());
      return client.sendRequest(request, TIMEOUT).orElseThrow();
    }

    void waitUntil(BooleanSupplier condition) {
      assertThat(loop.waitUntil(condition, TIMEOUT)).as("%s", client.findStatus()).isTrue();
    }

    List<Publication> getPublications(String name) {
      return sinks.get(name).getPublications();
    }

    List<List<Object>> listSavedRows(String name) {
      return CountingCluster.readRows(sinks.get(name), "saved");
    }

    boolean isComplete(String name) {
      return !getPublications(name).isEmpty()
          && getPublications(name).getLast().commit().isComplete();
    }

    /** Waits for further saved rows, which must not be the last ones. */
    void waitForProgress(String name) {
      int rowCount = listSavedRows(name).size();
      waitUntil(() -> listSavedRows(name).size() > rowCount);
      assertThat(isComplete(name)).isFalse();
    }

    void checkOutput(String name) {
      waitUntil(() -> isComplete(name));
      loop.sleepFor(Duration.ofSeconds(3).toNanos());
      int rowCount = 0;
      for (Publication publication : getPublications(name)) {
        assertThat(publication.getRows("saved").size()).isLessThan(KEY_COUNT * 3 / 5);
        rowCount += publication.getRows("saved").size();
        if (publication.commit().isComplete()) assertThat(rowCount).isEqualTo(KEY_COUNT);
      }
      assertThat(getPublications(name).stream().map(each -> each.commit().isComplete()).toList())
          .isSorted();
      assertThat(
              listSavedRows(name).stream()
                  .filter(row -> row.getFirst().equals(row.getLast()))
                  .distinct()
                  .count())
          .as("keys that were called with their history")
          .isEqualTo(KEY_COUNT);
    }

    @Override
    public void close() {
      cluster.close();
    }
  }

  private static final class ScanFunction implements KeyedFunction<String, Event, SavedRow> {
    private final ValueState<Long> count;
    private final MapState<Long, Long> entries;
    private final TimeMapState<Long> history;

    ScanFunction(StateRegistry registry) {
      count = registry.declareValueState("count", Codecs.LONG);
      entries = registry.declareMapState("entries", Codecs.LONG, Codecs.LONG);
      history = registry.declareTimeMapState("history", Codecs.LONG, Duration.ofSeconds(1));
    }

    @Override
    public void processRecord(Event event, KeyedContext<String, SavedRow> context) {
      if (event.time() == 0) history.putValue(0, event.key());
      if (event.key() % 5000 == 0) {
        // This key has only a map, whose buckets exceed a page of the scan.
        for (long index = 0; index < (event.key() == 5000 ? 40_000 : 200); index++)
          entries.putValue(index, index);
      } else {
        count.setValue(count.getValueOrDefault(0L) + 1);
      }
    }

    @Override
    public void processSavedKey(KeyedContext<String, SavedRow> context) {
      Long value = history.getValue(0);
      context.emitRecord(
          new SavedRow(Long.parseLong(context.getKey().substring(3)), value == null ? -1 : value));
    }
  }

  @Test
  void sendsSavedRowsOnlyToAddedSink() {
    try (Fixture run = new Fixture(1, LARGE_MEMORY_BYTES, 64 << 20)) {
      run.runScript(
          _ -> {
            SimulatedSink added = run.cluster.addSink(new SimulatedSink.Settings(1, false, 1));
            added.setLocation("the added output");
            run.sinks.put("added", added);
            JobDefinition definition =
                new JobDefinition(
                    "scan", null, Map.of("job", "parent", "added", "true"), "/", Map.of());
            run.sendCommand(
                control ->
                    control.submitJob(
                        new JobSubmission(
                            "parent",
                            definition,
                            new JobSettings(3, 1000, 1, Map.of()),
                            true,
                            null)));
            run.waitUntil(() -> !added.getPublications().isEmpty());
            assertThat(run.isComplete("added")).isFalse();
            run.cluster.crashNode("worker1", Duration.ofSeconds(1).toNanos());
            run.waitUntil(() -> run.isComplete("added"));

            assertThat(CountingCluster.readRows(added, "keys"))
                .hasSize(KEY_COUNT)
                .doesNotHaveDuplicates();
            assertThat(run.listSavedRows("parent")).isEmpty();
            assertThat(run.getPublications("parent")).allMatch(each -> each.commit().isComplete());
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false, false", "2, true, false", "3, false, true", "4, true, true"})
  void callsEachKeyOnceThroughFaults(long seed, boolean isBounded, boolean exceedsMemory) {
    try (Fixture run =
        new Fixture(seed, exceedsMemory ? SMALL_MEMORY_BYTES : LARGE_MEMORY_BYTES, 64 << 20)) {
      run.runScript(
          savepoint -> {
            run.startFork("fork", isBounded, "parent", savepoint);
            run.waitForProgress("fork");
            run.cluster.crashNode("worker0", Duration.ofSeconds(1).toNanos());
            new FaultInjector(run.cluster).startFaults(Duration.ofSeconds(20));
            run.checkOutput("fork");
            JobState expected = isBounded ? JobState.FINISHED : JobState.RUNNING;
            run.waitUntil(
                () ->
                    run.client
                        .findJobStatus("fork")
                        .filter(job -> job.state() == expected)
                        .isPresent());
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 7", "true, 1"})
  void continuesAfterRescaleUpgradeAndStop(boolean isBounded, int parallelism) {
    try (Fixture run = new Fixture(1, LARGE_MEMORY_BYTES, SMALL_STAGED_LIMIT_BYTES)) {
      run.runScript(
          savepoint -> {
            run.startFork("fork", isBounded, "parent", savepoint);
            run.waitForProgress("fork");
            run.sendCommand(control -> control.rescaleJob("fork", parallelism));
            run.sendRequest(control -> control.stopJob("fork"));
            assertThat(run.isComplete("fork")).isFalse();
            run.submitJob("fork", 2, null);
            run.sendCommand(control -> control.upgradeJob(run.createSubmission("fork", 4, null)));
            assertThat(run.isComplete("fork")).isFalse();
            run.checkOutput("fork");
          });
    }
  }

  @Test
  void jobFromSavepointInTheMiddleOfAScanCallsAllKeys() {
    try (Fixture run = new Fixture(1, LARGE_MEMORY_BYTES, SMALL_STAGED_LIMIT_BYTES)) {
      run.runScript(
          savepoint -> {
            run.startFork("fork", false, "parent", savepoint);
            run.waitForProgress("fork");
            long middle = run.sendRequest(control -> control.stopJob("fork"));
            assertThat(run.isComplete("fork")).isFalse();
            run.startFork("second", true, "fork", middle);
            run.checkOutput("second");
          });
    }
  }
}
