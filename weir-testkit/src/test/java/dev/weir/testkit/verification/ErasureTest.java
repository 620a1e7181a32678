package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.FunctionStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.OutputTag;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.Erasure;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.ErasureResult;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.platform.ProtocolStep;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each published checkpoint has the rows of its input and of the erasures in its commit records.
 */
final class ErasureTest {
  /** So many keys write the time 0 at once that its run is dense, and their timer a bulk timer. */
  private static final int KEY_COUNT = 8000;

  /** The first keys get further records, whose map entries exceed a row. */
  private static final int BUSY_KEY_COUNT = 4;

  private static final int BUSY_RECORD_COUNT = 2000;
  private static final long FIRST_TIMER = 1_000_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final OutputTag<FiredTimer> TIMERS = new OutputTag<>("timers");

  record Event(long key, long time) {}

  record Totals(long key, long count, long mapSize, long historySize) {}

  record FiredTimer(long key, long time) {}

  private static final class TotalsFunction implements KeyedFunction<Long, Event, Totals> {
    private final ValueState<Long> count;
    private final MapState<Long, Long> entries;
    private final TimeMapState<Long> history;
    private final boolean isReadOnly;

    TotalsFunction(StateRegistry registry, boolean isReadOnly) {
      this.isReadOnly = isReadOnly;
      count = registry.declareValueState("count", Codecs.LONG);
      entries = registry.declareMapState("entries", Codecs.LONG, Codecs.LONG);
      history = registry.declareTimeMapState("history", Codecs.LONG, Duration.ofDays(1));
    }

    @Override
    public void processRecord(Event event, KeyedContext<Long, Totals> context) {
      count.setValue(count.getValueOrDefault(0L) + 1);
      entries.putValue(event.time(), event.key());
      history.putValue(event.time() / 100, event.key());
      history.putValue(-1, event.key());
      history.removeValue(-1);
      context.registerTimer(FIRST_TIMER + event.time());
      context.requestCheckpointCallback();
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Totals> context) {
      context.emitRecord(TIMERS, new FiredTimer(context.getKey(), timestamp - FIRST_TIMER));
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Totals> context) {
      long[] mapSize = {0};
      entries.forEachEntry((_, _) -> mapSize[0]++);
      long lastTime = context.getKey() < BUSY_KEY_COUNT ? BUSY_RECORD_COUNT / 100 : 0;
      long historySize =
          LongStream.rangeClosed(-1, lastTime)
              .filter(time -> history.getValue(time) != null)
              .count();
      context.emitRecord(
          new Totals(context.getKey(), count.getValueOrDefault(0L), mapSize[0], historySize));
    }

    @Override
    public void processErasure(KeyedContext<Long, Totals> context) {
      context.emitRecord(new Totals(context.getKey(), -1, 0, 0));
    }

    @Override
    public boolean isCheckpointCallbackReadOnly() {
      return isReadOnly;
    }
  }

  private static final class Fixture implements AutoCloseable {
    final EventLoop loop;
    final SimulatedCluster cluster;
    final ClusterClient client;
    final SimulatedSource<Event> source;
    final SimulatedSink sink;
    final List<List<Event>> partitions =
        List.of(
            LongStream.range(0, KEY_COUNT).mapToObj(key -> new Event(key, 0)).toList(),
            LongStream.rangeClosed(100, BUSY_RECORD_COUNT)
                .mapToObj(time -> new Event(time % BUSY_KEY_COUNT, time))
                .toList());
    final Map<Long, List<Erasure>> confirmedErasures = new HashMap<>();

    Fixture(long seed, long memoryBytes, boolean isReadOnly, boolean hasDeletes) {
      loop = new EventLoop(seed, false);
      cluster = new SimulatedCluster(loop, new ClusterSettings(2, 3, 1, memoryBytes, 0, 64 << 20));
      client = new ClusterClient(cluster);
      source = cluster.addSource(true);
      source.enableCaughtUpStatus();
      sink = cluster.addSink(new SimulatedSink.Settings(2, true, 1));
      addPartition(0, Duration.ofMillis(1));
      addPartition(1, Duration.ofSeconds(90));
      RowFormat<Totals> format = RowFormat.forRecord(Totals.class);
      cluster.startNodes(
          (_, _) -> {
            Pipeline pipeline = new Pipeline(sink);
            FunctionStream<Totals> totals =
                pipeline
                    .readSource("input", source, EventTime.fromClock(Event::time, Duration.ZERO))
                    .partitionByLongKey(Event::key, Codecs.forRecord(Event.class))
                    .applyFunction("totals", registry -> new TotalsFunction(registry, isReadOnly));
            totals.writeUpserts(
                "totals", hasDeletes ? format.withDeletes(row -> row.count() < 0) : format, "key");
            totals.getSideOutput(TIMERS).writeAppends("timers", FiredTimer.class);
            return pipeline;
          });
    }

    private void addPartition(int index, Duration duration) {
      source.addPartition(
          partitions.get(index).stream().<LogEntry<Event>>map(LogEntry.Valid::new).toList(),
          duration.toNanos(),
          200);
    }

    void runScript(Runnable script) {
      loop.runScenario(
          () -> {
            JobSubmission submission =
                new JobSubmission(
                    "job",
                    new JobDefinition("erasure", null, Map.of(), "/", Map.of()),
                    new JobSettings(3, 2000, 1, Map.of()),
                    true,
                    null);
            waitUntil(() -> client.findStatus().isPresent());
            var _ =
                client
                    .sendRequest(
                        control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT)
                    .orElseThrow();
            waitUntil(() -> sink.getPublications().size() >= 4);
            script.run();
          });
    }

    /** Repeats one request until it has an answer. */
    ErasureResult eraseKey(String function, String key) {
      RequestTag tag =
          new RequestTag("request-%d-%s-%s".formatted(confirmedErasures.size(), function, key));
      while (true) {
        Optional<ErasureResult> result =
            client.sendRequest(
                control -> control.eraseKey("job", new ErasureRequest(function, key, null), tag),
                Duration.ofSeconds(2));
        if (result.isPresent()) {
          confirmedErasures.put(result.get().checkpoint(), List.of(new Erasure(function, key)));
          return result.get();
        }
        loop.sleepFor(Duration.ofMillis(100).toNanos());
      }
    }

    void waitUntil(BooleanSupplier condition) {
      assertThat(loop.waitUntil(condition, TIMEOUT)).as("%s", client.findStatus()).isTrue();
    }

    void checkOutput() {
      waitUntil(
          () ->
              client
                  .findJobStatus("job")
                  .filter(job -> job.state() == JobState.FINISHED)
                  .isPresent());
      Map<Long, Set<Long>> timesByKey = new HashMap<>();
      Map<Object, List<Object>> table = new HashMap<>();
      Map<Long, List<Erasure>> publishedErasures = new HashMap<>();
      int[] offsets = new int[partitions.size()];
      for (Publication publication : sink.getPublications()) {
        for (int index = 0; index < offsets.length; index++) {
          while (offsets[index] < publication.commit().offsets().get(String.valueOf(index))) {
            Event event = partitions.get(index).get(offsets[index]++);
            timesByKey.computeIfAbsent(event.key(), _ -> new HashSet<>()).add(event.time());
          }
        }
        List<Erasure> erasures = publication.commit().erasures();
        erasures.forEach(erasure -> timesByKey.remove(Long.valueOf(erasure.key())));
        if (!erasures.isEmpty()) publishedErasures.put(publication.commit().checkpoint(), erasures);
        assertThat(publication.getRows("totals").stream().map(List::getFirst))
            .doesNotHaveDuplicates();
        for (List<Object> row : publication.getRows("totals")) {
          if (row.getLast().equals(true)) table.remove(row.getFirst());
          else table.put(row.getFirst(), row);
        }
        assertThat(table.size())
            .as("rows at %s", publication.commit())
            .isEqualTo(timesByKey.size());
        timesByKey.forEach(
            (key, times) -> {
              long count = times.size();
              long historySize = times.stream().map(time -> time / 100).distinct().count();
              assertThat(table.get(key)).isEqualTo(List.of(key, count, count, historySize));
            });
      }
      assertThat(publishedErasures).isEqualTo(confirmedErasures);
      List<List<Object>> firedTimers = new ArrayList<>(CountingCluster.readRows(sink, "timers"));
      Set<List<Object>> expectedTimers = new HashSet<>();
      timesByKey.forEach(
          (key, times) -> times.forEach(time -> expectedTimers.add(List.of(key, time))));
      assertThat(firedTimers.stream().filter(timer -> !expectedTimers.contains(timer))).isEmpty();
      assertThat(firedTimers.size()).isEqualTo(expectedTimers.size());
    }

    @Override
    public void close() {
      cluster.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 256000000, true", "2, 256000000, false", "3, 500000, true", "4, 500000, false"})
  void erasesEachKeyOnceThroughFaults(long seed, long memoryBytes, boolean isReadOnly) {
    try (Fixture run = new Fixture(seed, memoryBytes, isReadOnly, true)) {
      run.runScript(
          () -> {
            run.eraseKey("totals", "0");
            new FaultInjector(run.cluster).startFaults(Duration.ofSeconds(15));
            for (String key : List.of("1", "5000", "0", "-7", "2")) {
              run.eraseKey("totals", key);
              run.loop.sleepFor(Duration.ofSeconds(2).toNanos());
            }
            run.checkOutput();
          });
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {"CHECKPOINT_TRIGGERED", "SNAPSHOT_FROZEN", "MANIFEST_STORED", "CHECKPOINT_SAVED"})
  void erasesOnceAfterACrashAtEachStep(ProtocolStep step) {
    try (Fixture run = new Fixture(1, 256 << 20, true, true)) {
      run.runScript(
          () -> {
            long savepoint =
                run.client
                    .sendRequest(control -> control.createSavepoint("job"), TIMEOUT)
                    .orElseThrow();
            boolean[] hasCrashed = {false};
            new FaultInjector(run.cluster).crashAtStep(step, 1, () -> hasCrashed[0] = true);
            assertThat(run.eraseKey("totals", "1").savepoints()).containsExactly(savepoint);
            run.checkOutput();
            assertThat(hasCrashed[0]).isTrue();
          });
    }
  }

  @Test
  void erasesAfterTheBacklogThatPrecedesTheCommand() {
    try (Fixture run = new Fixture(1, 256 << 20, true, true)) {
      run.runScript(
          () -> {
            run.cluster.getService("source").freezeServer(Duration.ofSeconds(9).toNanos());
            run.loop.sleepFor(Duration.ofSeconds(3).toNanos());
            long endOffset = run.source.getReadableEndOffset(1);
            long checkpoint = run.eraseKey("totals", "1").checkpoint();
            run.checkOutput();
            assertThat(run.sink.getPublications())
                .filteredOn(publication -> publication.commit().checkpoint() == checkpoint)
                .singleElement()
                .satisfies(
                    publication ->
                        assertThat(publication.commit().offsets().get("1"))
                            .isGreaterThanOrEqualTo(endOffset));
          });
    }
  }

  @Test
  void refusesAnUnknownFunctionAnInvalidKeyAndAnEndedJob() {
    try (Fixture run = new Fixture(1, 256 << 20, true, true)) {
      run.runScript(
          () -> {
            assertThatThrownBy(() -> run.eraseKey("other", "1"))
                .isInstanceOf(RequestException.class)
                .hasMessageContaining("it has [totals]");
            assertThatThrownBy(() -> run.eraseKey("totals", "one"))
                .hasMessageContaining("Invalid key");
            run.checkOutput();
            assertThatThrownBy(() -> run.eraseKey("totals", "1"))
                .hasMessageContaining("not running");
          });
    }
  }

  @Test
  void refusesAJobWhoseUpsertsWouldRemain() {
    try (Fixture run = new Fixture(1, 256 << 20, true, false)) {
      run.runScript(
          () -> {
            assertThatThrownBy(() -> run.eraseKey("totals", "1"))
                .hasMessageContaining("stream totals has no deletes");
            run.checkOutput();
          });
    }
  }
}
