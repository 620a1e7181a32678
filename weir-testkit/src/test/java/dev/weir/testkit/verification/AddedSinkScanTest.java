package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.DataStream;
import dev.weir.api.FunctionStream;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.OutputTag;
import dev.weir.api.Pipeline;
import dev.weir.api.sink.Sinks;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The saved-key scan for an added sink repeats no appended row, whichever path its records take.
 */
final class AddedSinkScanTest {
  private static final int KEY_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final OutputTag<Row> SIDE_ROWS = new OutputTag<>("side-rows");

  record Row(long key) {}

  record Count(long key, long count) {}

  /** How {@code processSavedKey} reaches the upsert stream {@code keys}. */
  enum ScanPath {
    /** Directly. It also emits to the second function, which writes only appends. */
    DIRECT,
    CHECKPOINT_CALLBACK,
    TIMER,
    /** Through the second function, which also writes appends. */
    SECOND_FUNCTION,
    /** From the scan of the second function alone, which corrects the two previous paths. */
    SECOND_SCAN,
    SHUFFLE,
    /** Through an asynchronous call, whose results are also appended. */
    CALL,
    /** Through a function that counts its records, and writes only upserts. */
    COUNTER,
    /** As {@link #COUNTER}, from a checkpoint callback. */
    CALLBACK_TO_COUNTER
  }

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 16 << 20, 0, 16 << 20));
  private final ClusterClient client = new ClusterClient(cluster);
  private final SimulatedSource<Long> source = cluster.addSource(false);
  private final SimulatedSink defaultSink =
      cluster.addSink(new SimulatedSink.Settings(1, false, 1));
  private final SimulatedSink addedSink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));

  private static final class FirstFunction implements KeyedFunction<Long, Long, Row> {
    private final ValueState<Long> lastNumber;
    private final ScanPath path;

    FirstFunction(StateRegistry registry, ScanPath path) {
      lastNumber = registry.declareValueState("last-number", Long.class);
      this.path = path;
    }

    @Override
    public void processRecord(Long number, KeyedContext<Long, Row> context) {
      lastNumber.setValue(number);
      context.requestCheckpointCallback();
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Row> context) {
      context.emitRecord(new Row(context.getKey()));
      context.emitRecord(SIDE_ROWS, new Row(context.getKey()));
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Row> context) {
      processCheckpoint(context);
    }

    @Override
    public void processSavedKey(KeyedContext<Long, Row> context) {
      switch (path) {
        case CHECKPOINT_CALLBACK, CALLBACK_TO_COUNTER -> context.requestCheckpointCallback();
        case SECOND_SCAN -> {}
        case TIMER -> context.registerTimer(Long.MIN_VALUE);
        case DIRECT, SECOND_FUNCTION, SHUFFLE, CALL, COUNTER -> processCheckpoint(context);
      }
    }
  }

  private static class SecondFunction implements KeyedFunction<Long, Row, Row> {
    private final ValueState<Long> lastKey;

    SecondFunction(StateRegistry registry) {
      lastKey = registry.declareValueState("last-key", Long.class);
    }

    @Override
    public void processRecord(Row row, KeyedContext<Long, Row> context) {
      lastKey.setValue(row.key());
      context.emitRecord(row);
    }
  }

  private static final class ScanningSecondFunction extends SecondFunction {
    ScanningSecondFunction(StateRegistry registry) {
      super(registry);
    }

    @Override
    public void processSavedKey(KeyedContext<Long, Row> context) {
      context.emitRecord(new Row(context.getKey()));
    }
  }

  private static final class CountingFunction implements KeyedFunction<Long, Row, Count> {
    private final ValueState<Long> count;

    CountingFunction(StateRegistry registry) {
      count = registry.declareValueState("count", Long.class);
    }

    @Override
    public void processRecord(Row row, KeyedContext<Long, Count> context) {
      count.setValue(count.getValueOrDefault(0L) + 1);
      processSavedKey(context);
    }

    @Override
    public void processSavedKey(KeyedContext<Long, Count> context) {
      context.emitRecord(new Count(context.getKey(), count.getValueOrDefault(0L)));
    }
  }

  @Test
  void scansOnlyTheCounterSoThatItCountsNoSavedKeyTwice() {
    runWithAddedSink(
        ScanPath.COUNTER,
        () -> {
          checkOutput();
          assertThat(CountingCluster.readRows(addedSink, "keys"))
              .allSatisfy(row -> assertThat(row.get(1)).isEqualTo(1L));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNTER", "CALLBACK_TO_COUNTER"})
  void haltsForkBeforeCountingSavedKeysTwice(ScanPath path) {
    runAfterStop(
        path,
        savepoint -> {
          submitJob("fork", path, false, new SavepointOrigin("job", savepoint, false, false));
          waitUntil(() -> client.findJobStatus("fork").orElseThrow().state() == JobState.HALTED);
          assertThat(client.findJobStatus("fork").orElseThrow().message())
              .contains("\"counter\"", "could count it twice", "forwardSavedKeys");
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "CHECKPOINT_CALLBACK", "SHUFFLE", "CALL"})
  void fillsAddedSinkWithoutRepeatingAppends(ScanPath path) {
    runWithAddedSink(path, this::checkOutput);
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "SECOND_FUNCTION"})
  void haltsBeforeRepeatingAppendsAndResumesWithCorrectedCode(ScanPath path) {
    runWithAddedSink(
        path,
        () -> {
          waitUntil(() -> client.findJobStatus("job").orElseThrow().state() == JobState.HALTED);
          assertThat(client.findJobStatus("job").orElseThrow().message())
              .contains("could repeat rows of the append streams", "second-rows");
          submitJob(ScanPath.SECOND_SCAN, true);
          checkOutput();
        });
  }

  private void runWithAddedSink(ScanPath path, Runnable script) {
    runAfterStop(
        path,
        _ -> {
          submitJob(path, true);
          script.run();
        });
  }

  /** {@code script} gets the savepoint of the stop. */
  private void runAfterStop(ScanPath path, LongConsumer script) {
    try (cluster) {
      addedSink.setLocation("the added output");
      source.addPartition(CountingCluster.listEntries(0, KEY_COUNT), 0, 200);
      cluster.startNodes((_, arguments) -> buildPipeline(arguments));
      loop.runScenario(
          () -> {
            waitUntil(() -> client.findStatus().isPresent());
            submitJob(path, false);
            waitUntil(
                () -> CountingCluster.readRows(defaultSink, "second-rows").size() == KEY_COUNT);
            script.accept(
                client.sendRequest(control -> control.stopJob("job"), TIMEOUT).orElseThrow());
          });
    }
  }

  private void checkOutput() {
    waitUntil(
        () -> addedSink.getPublications().stream().anyMatch(each -> each.commit().isComplete()));
    loop.sleepFor(Duration.ofSeconds(5).toNanos());
    assertThat(CountingCluster.readRows(addedSink, "keys")).hasSize(KEY_COUNT);
    assertThat(CountingCluster.readRows(defaultSink, "first-rows")).hasSize(KEY_COUNT);
    assertThat(CountingCluster.readRows(defaultSink, "second-rows")).hasSize(KEY_COUNT);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(loop.waitUntil(condition, TIMEOUT)).as("%s", client.findStatus()).isTrue();
  }

  private void submitJob(ScanPath path, boolean hasAddedSink) {
    submitJob("job", path, hasAddedSink, null);
  }

  private void submitJob(String name, ScanPath path, boolean hasAddedSink, SavepointOrigin origin) {
    Map<String, String> flags =
        Map.of("name", name, "path", path.name(), "added", String.valueOf(hasAddedSink));
    JobSubmission submission =
        new JobSubmission(
            name,
            new JobDefinition("scan", null, flags, "/", Map.of()),
            new JobSettings(2, 1000, 1, Map.of()),
            origin == null,
            origin);
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
  }

  private Pipeline buildPipeline(JobArguments arguments) {
    ScanPath path = ScanPath.valueOf(arguments.getRequiredSetting("path"));
    boolean hasAddedSink = Boolean.parseBoolean(arguments.getRequiredSetting("added"));
    Sinks sinks =
        new Sinks(arguments.getRequiredSetting("name").equals("fork") ? addedSink : defaultSink);
    Pipeline pipeline = new Pipeline(hasAddedSink ? sinks.withSink("keys", addedSink) : sinks);
    FunctionStream<Row> first =
        pipeline
            .readSource("input", source)
            .partitionByKey(number -> number, Long.class, Long.class)
            .applyFunction("first", registry -> new FirstFunction(registry, path));
    DataStream<Row> sideRows = first.getSideOutput(SIDE_ROWS);
    if (path == ScanPath.CALL)
      sideRows = sideRows.mapRecordsAsync("call", CompletableFuture::completedFuture, 8, TIMEOUT);
    sideRows.writeAppends("first-rows", Row.class);
    FunctionStream<Row> second =
        first
            .forwardSavedKeys()
            .partitionByKey(Row::key, Long.class, Row.class)
            .applyFunction(
                "second",
                path == ScanPath.SECOND_SCAN ? ScanningSecondFunction::new : SecondFunction::new);
    second.writeAppends("second-rows", Row.class);
    switch (path) {
      case SECOND_FUNCTION, SECOND_SCAN -> second.writeUpserts("keys", Row.class, "key");
      case COUNTER, CALLBACK_TO_COUNTER ->
          first
              .partitionByKey(Row::key, Long.class, Row.class)
              .applyFunction("counter", CountingFunction::new)
              .writeUpserts("keys", Count.class, "key");
      case CALL -> sideRows.writeUpserts("keys", Row.class, "key");
      case SHUFFLE -> first.writeShuffledUpserts("keys", Row.class, "key");
      case DIRECT, CHECKPOINT_CALLBACK, TIMER -> first.writeUpserts("keys", Row.class, "key");
    }
    return pipeline;
  }
}
