package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sinks;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever versions a job has had, a complete upsert stream has exactly the rows of its state. */
final class CompleteUpsertTest {
  private static final String ABSENT = "none";

  /** A {@code total} of 0 deletes the row. */
  record Total(long id, long total) {}

  /** Counts each key's records, and removes the key at its third. */
  private static class CountFunction implements KeyedFunction<Long, Long, Total> {
    final ValueState<Long> count;

    CountFunction(StateRegistry registry) {
      count = registry.declareValueState("count", Long.class);
    }

    @Override
    public void processRecord(Long key, KeyedContext<Long, Total> context) {
      long total = (count.getValueOrDefault(0L) + 1) % 3;
      if (total == 0) count.clearValue();
      else count.setValue(total);
      context.emitRecord(new Total(key, total));
    }
  }

  private static final class ScannedCountFunction extends CountFunction {
    ScannedCountFunction(StateRegistry registry) {
      super(registry);
    }

    @Override
    public void processSavedKey(KeyedContext<Long, Total> context) {
      context.emitRecord(new Total(context.getKey(), count.getValue()));
    }
  }

  /** Has no state but a time map. */
  private record HistoryFunction(TimeMapState<Long> history)
      implements KeyedFunction<Long, Long, Total> {
    HistoryFunction(StateRegistry registry) {
      this(registry.declareTimeMapState("history", Codecs.LONG, Duration.ofDays(1)));
    }

    @Override
    public void processRecord(Long key, KeyedContext<Long, Total> context) {
      history.putValue(0, 1L);
      processSavedKey(context);
    }

    @Override
    public void processSavedKey(KeyedContext<Long, Total> context) {
      context.emitRecord(new Total(context.getKey(), history.getValue(0)));
    }
  }

  private final AdmissionCluster run = new AdmissionCluster("main", "second", "copy");
  private final SimulatedSource<Long> source = run.cluster.addSource(false);
  private final Map<Object, Object> expectedRows = new HashMap<>();
  private Map<String, String> flags =
      Map.of(
          "output",
          "main",
          "stream",
          "a",
          "sink",
          "main",
          "function",
          "f",
          "scans",
          "true",
          "key",
          "id",
          "shuffles",
          "false");

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsSinkEqualToStateThroughRandomUpgrades(long seed) {
    Random random = new Random(seed);
    runScript(
        () -> {
          int acceptedCount = 0;
          for (int step = 0; step < 12; step++) {
            Map<String, String> next = new HashMap<>(flags);
            for (int count = random.nextInt(1, 3); count > 0; count--) changeFlag(next, random);
            boolean isFunctionReplaced = !next.get("function").equals(flags.get("function"));
            JobSubmission version =
                createVersion("job", next, null, 1)
                    .withDroppedNames(
                        isFunctionReplaced ? List.of(flags.get("function")) : List.of());
            Throwable refusal = catchThrowable(() -> run.upgradeJob(version));
            if (refusal == null) {
              flags = next;
              acceptedCount++;
              if (isFunctionReplaced) expectedRows.clear();
            } else {
              assertThat(refusal).hasMessageContaining("--drop-saved stream:" + next.get("stream"));
            }
            addRecords(random.longs(8, 0, 10).boxed().toList());
            if (!flags.get("stream").equals(ABSENT)) assertRows(flags.get("sink"));
          }
          assertThat(acceptedCount).isPositive();
        });
  }

  private static void changeFlag(Map<String, String> next, Random random) {
    switch (random.nextInt(8)) {
      case 0 -> next.put("sink", next.get("sink").equals("main") ? "second" : "main");
      case 1 -> next.put("function", next.get("function") + "f");
      case 2 -> next.put("scans", Boolean.toString(random.nextBoolean()));
      case 3 -> next.put("stream", ABSENT);
      case 4 -> next.put("shuffles", Boolean.toString(random.nextBoolean()));
      default -> next.put("stream", Character.toString('a' + random.nextInt(5)));
    }
  }

  @Test
  void scansRenamedStreamAndRefusesItsReturn() {
    runScript(
        () -> {
          upgradeJob("stream", "b");
          assertRows("main");

          assertThatThrownBy(() -> upgradeJob("stream", "a")).hasMessageContaining("cannot return");
          upgradeJob("stream", "a", "stream:a");
          assertRows("main");
        });
  }

  @Test
  void refusesOtherKeyOrFunctionForOneStream() {
    runScript(
        () -> {
          assertThatThrownBy(() -> upgradeJob("key", "number"))
              .hasMessageContaining("changes its key from [id] to [number]");
          assertThatThrownBy(() -> upgradeJob("function", "g", "f"))
              .hasMessageContaining("no longer comes from the function f");
        });
  }

  @Test
  void refusesNewOutputOfFunctionWithoutCallback() {
    runScript(
        () -> {
          upgradeJob("scans", "false");
          SavepointOrigin origin = new SavepointOrigin("job", run.stopJob("job"), false, false);
          flags = replaceFlag("output", "copy");
          assertThatThrownBy(() -> run.submitJob(createVersion("copy", flags, origin, 1)))
              .hasMessageContaining("must override processSavedKey");

          run.submitJob(createVersion("copy", replaceFlag("scans", "true"), origin, 1));
          assertRows("copy");
        });
  }

  @Test
  void refusesNewStreamWhoseRowsNoStateHas() {
    flags = replaceFlag("extra", "none");
    runScript(
        () -> {
          assertThatThrownBy(() -> upgradeJob("extra", "stateless"))
              .hasMessageContaining("that the source numbers has read");
          upgradeJob("extra", "stateless", "stream:latest");

          // Another input need not repeat the earlier records.
          SavepointOrigin origin = new SavepointOrigin("job", run.stopJob("job"), true, false);
          assertThatThrownBy(
                  () ->
                      run.submitJob(
                          createVersion("copy", replaceFlag("output", "copy"), origin, 1)))
              .hasMessageContaining("--drop-saved stream:latest");
        });
  }

  @Test
  void refusesNewStreamOfFunctionWithOnlyTimeMap() {
    flags = replaceFlag("extra", "history-a");
    runScript(
        () -> {
          assertThatThrownBy(() -> upgradeJob("extra", "history-b"))
              .hasMessageContaining("has saved only time maps");
          upgradeJob("extra", "history-b", "stream:history-b");
        });
  }

  /** The saved keys of the first function would be counted twice, which halts a job. */
  @Test
  void scansOnlyTheFunctionOfAddedStream() {
    flags = replaceFlag("extra", "aggregate");
    runScript(
        () -> {
          upgradeJob("extra", "aggregate-twice");

          assertThat(run.readUpserts("main", "second-counts")).isEqualTo(Map.of(0L, 10L));
          assertRows("main");
        });
  }

  @Test
  void refusesRollbackOfCopyThatHasDroppedFunction() {
    runScript(
        () -> {
          SavepointOrigin origin = new SavepointOrigin("job", run.stopJob("job"), false, false);
          flags = replaceFlag("output", "copy");
          JobSubmission renamed = createVersion("copy", replaceFlag("function", "g"), origin, 3);
          run.submitJob(renamed.withDroppedNames(List.of("f")));
          run.cancelJob("copy");
          JobSubmission rollback = createVersion("copy", flags, null, 1);
          assertThatThrownBy(() -> run.submitJob(rollback.withDroppedNames(List.of("g"))))
              .hasMessageContainingAll("has dropped f", "delete it");

          run.sendRequest(
              control -> control.deleteJob("copy", new RequestTag("delete")).thenApply(_ -> true));
          run.submitJob(createVersion("next", flags, origin, 1));
          assertRows("copy");
        });
  }

  @Test
  void dropsFunctionThatHasNameOfSource() {
    flags = replaceFlag("function", "numbers");
    runScript(
        () -> {
          assertThatThrownBy(() -> upgradeJob("function", "numbers", "numbers"))
              .hasMessageContaining("still has it");

          flags = replaceFlag("stream", "b");
          upgradeJob("function", "g", "numbers");
          expectedRows.clear();
          addRecords(List.of(1L));
          assertRows("main");
        });
  }

  private void runScript(Runnable script) {
    run.runScript(
        this::buildPipeline,
        () -> {
          addRecords(LongStream.range(0, 10).boxed().toList());
          run.submitJob(createVersion("job", flags, null, 1));
          assertRows("main");
          script.run();
        });
  }

  private void assertRows(String sinkName) {
    assertThat(run.getSink(sinkName).getPublications().getLast().commit().isComplete()).isTrue();
    assertThat(run.readUpserts(sinkName, flags.get("stream"))).isEqualTo(expectedRows);
  }

  private void addRecords(List<Long> keys) {
    for (long key : keys)
      expectedRows.merge(key, 1L, (count, _) -> count.equals(2L) ? null : (Object) 2L);
    run.addPartition(source, keys);
  }

  private Map<String, String> replaceFlag(String name, String value) {
    Map<String, String> next = new HashMap<>(flags);
    next.put(name, value);
    return next;
  }

  private void upgradeJob(String flag, String value, String... droppedNames) {
    Map<String, String> next = replaceFlag(flag, value);
    run.upgradeJob(createVersion("job", next, null, 1).withDroppedNames(List.of(droppedNames)));
    flags = next;
  }

  private static JobSubmission createVersion(
      String jobName, Map<String, String> flags, SavepointOrigin origin, int minWorkerCount) {
    return AdmissionCluster.createSubmission(jobName, null, flags, origin, minWorkerCount);
  }

  /** An append stream keeps each sink in the first job, because a removed one cannot return. */
  private Pipeline buildPipeline(JobArguments arguments) {
    String stream = arguments.getRequiredSetting("stream");
    String output = arguments.getRequiredSetting("output");
    String key = arguments.getRequiredSetting("key");
    boolean scans = arguments.getSetting("scans", "", JobArguments::parseBoolean);
    boolean shuffles = arguments.getSetting("shuffles", "", JobArguments::parseBoolean);
    Sinks sinks = new Sinks(run.getSink(output));
    if (output.equals("main")) sinks = sinks.withSink("second-log", run.getSink("second"));
    if (arguments.getRequiredSetting("sink").equals("second") && !stream.equals(ABSENT))
      sinks = sinks.withSink(stream, run.getSink("second"));
    Pipeline pipeline = new Pipeline(sinks);
    DataStream<Long> numbers = pipeline.readSource("numbers", source);
    for (String log : List.of("log", "second-log"))
      numbers.writeAppends(log, new RowFormat<Long>().withLong("number", number -> number));
    DataStream<Total> totals =
        numbers
            .partitionByKey(number -> number, Long.class, Long.class)
            .applyFunction(
                arguments.getRequiredSetting("function"),
                scans ? ScannedCountFunction::new : CountFunction::new);
    String extra = arguments.findSetting("extra").orElse("");
    if (extra.equals("stateless"))
      numbers.mapRecords(number -> new Total(number, 1)).writeUpserts("latest", Total.class, "id");
    if (extra.startsWith("history"))
      numbers
          .partitionByKey(number -> number, Long.class, Long.class)
          .applyFunction("history", HistoryFunction::new)
          .writeUpserts(extra, Total.class, "id");
    if (extra.startsWith("aggregate")) {
      var counts =
          totals
              .partitionByKey(_ -> 0L, Long.class, Total.class)
              .groupUnbounded()
              .aggregateRecords("counter", Aggregates.countRecords(), Total::new);
      counts.writeUpserts("counts", Total.class, "id");
      if (extra.endsWith("twice")) counts.writeUpserts("second-counts", Total.class, "id");
    }
    RowFormat<Total> format =
        new RowFormat<Total>()
            .withLong(key, Total::id)
            .withLong("total", Total::total)
            .withDeletes(total -> total.total() == 0);
    if (stream.equals(ABSENT)) return pipeline;
    if (shuffles) totals.writeShuffledUpserts(stream, format, key);
    else totals.writeUpserts(stream, format, key);
    return pipeline;
  }
}
