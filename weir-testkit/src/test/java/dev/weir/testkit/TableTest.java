package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.BroadcastTable;
import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.InvalidRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class TableTest {
  record Key(String region, List<Long> path) {}

  record Result(long row) {}

  private static final TestInput<Long> KEYS = TestInput.fromRecords(List.of(1L, 2L, 3L));
  private static final TestInput<TableChange<Long, Long>> CHANGES =
      new TestInput<TableChange<Long, Long>>(1)
          .addRecord(0, new TableChange<>(1L, 10L))
          .addInvalidRecord(0, "no row")
          .addRecord(0, new TableChange<>(2L, 20L));

  @Test
  void loadsTableAtOnceSoThatStreamSpansCheckpoints() {
    JobResult result =
        runJob(
            (pipeline, connectors) -> {
              var table =
                  pipeline.readKeyedTable(
                      "rows", connectors.getTableSource(CHANGES), Long.class, Long.class);
              table.getInvalidRecords().writeAppends("invalid", InvalidRecord.class);
              readKeys(pipeline, connectors, "keys")
                  .connectTable(table)
                  .<Result>applyFunction(
                      "look-up",
                      _ -> (_, context) -> context.emitRecord(createResult(table.getRow(context))))
                  .writeAppends("results", Result.class);
              return pipeline;
            });

    assertThat(listRows(result)).containsExactlyInAnyOrder(10L, 20L, 0L);
    assertThat(result.getRows("invalid")).hasSize(1);
    assertThat(result.getCommits())
        .map(CommitRecord::offsets)
        .contains(Map.of("0", 0L, "rows/0", 3L), Map.of("0", 1L, "rows/0", 3L));
  }

  @Test
  void servesStructuredKeysToTwoInputFunction() {
    TestInput<TableChange<Key, Long>> changes =
        TestInput.fromRecords(List.of(new TableChange<>(new Key("north", List.of(2L)), 7L)));

    JobResult result =
        runJob(
            (pipeline, connectors) -> {
              var table =
                  pipeline.readBroadcastTable(
                      "rows", connectors.getTableSource(changes), Key.class, Long.class);
              var function =
                  new TwoInputFunction<Long, Long, Long, Result>() {
                    @Override
                    public void processFirst(Long key, KeyedContext<Long, Result> context) {
                      context.emitRecord(
                          createResult(table.getRow(new Key("north", List.of(key)), context)));
                    }

                    @Override
                    public void processSecond(Long key, KeyedContext<Long, Result> context) {
                      processFirst(key, context);
                    }
                  };
              readKeys(pipeline, connectors, "first")
                  .applyTwoInputFunction(
                      "look-up",
                      readKeys(pipeline, connectors, "second").connectTable(table),
                      _ -> function)
                  .writeAppends("results", Result.class);
              return pipeline;
            });

    assertThat(listRows(result)).containsExactlyInAnyOrder(0L, 7L, 0L, 0L, 7L, 0L);
  }

  /** Each checkpoint saves a due timer, which a callback has registered. */
  @Test
  void firesRestoredTimerOnlyAfterTheLoad() {
    TestInput<TableChange<Long, Long>> changes =
        TestInput.fromRecords(List.of(new TableChange<>(1L, 10L)));
    TestInput<Long> times = TestInput.fromRecords(LongStream.range(0, 200).boxed().toList());

    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  var table =
                      pipeline.readBroadcastTable(
                          "rows", connectors.getTableSource(changes), Long.class, Long.class);
                  pipeline
                      .readSource(
                          "times",
                          connectors.getSource(times),
                          EventTime.fromClock(Long::longValue, Duration.ZERO))
                      .partitionByKey(time -> time, Long.class, Long.class)
                      .connectTable(table)
                      .applyFunction("look-up", _ -> new DeferredLookup(table))
                      .writeAppends("results", Result.class);
                  return pipeline;
                })
            .withFailures(1)
            .runJob();

    assertThat(result.getRecoveryCount()).isPositive();
    assertThat(listRows(result)).containsOnly(10L).hasSize(200);
  }

  private record DeferredLookup(BroadcastTable<Long, Long> table)
      implements KeyedFunction<Long, Long, Result> {
    @Override
    public void processRecord(Long time, KeyedContext<Long, Result> context) {
      context.requestCheckpointCallback();
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Result> context) {
      context.registerTimer(context.getKey());
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Result> context) {
      context.emitRecord(createResult(table.getRow(1L, context)));
    }
  }

  @Test
  void haltsAtLookupForInvalidTableRecordDuringTheLoad() {
    assertThatThrownBy(
            () ->
                runJob(
                    (pipeline, connectors) -> {
                      var table =
                          pipeline.readBroadcastTable(
                              "rows", connectors.getTableSource(CHANGES), Long.class, Long.class);
                      pipeline
                          .readSource("keys", connectors.getSource(KEYS))
                          .unionWith(table.getInvalidRecords().mapRecords(InvalidRecord::offset))
                          .partitionByKey(key -> key, Long.class, Long.class)
                          .connectTable(table)
                          .<Result>applyFunction(
                              "look-up",
                              _ ->
                                  (key, context) ->
                                      context.emitRecord(createResult(table.getRow(key, context))))
                          .writeAppends("results", Result.class);
                      return pipeline;
                    }))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("reads the table \"rows\" before it is loaded");
  }

  @Test
  void refusesKeyedTableWithOtherKey() {
    TestInput<TableChange<String, Long>> changes = new TestInput<>(1);

    assertThatThrownBy(
            () ->
                runJob(
                    (pipeline, connectors) -> {
                      var source = connectors.getTableSource(changes);
                      var table = pipeline.readKeyedTable("rows", source, String.class, Long.class);
                      readKeys(pipeline, connectors, "keys").connectTable(table);
                      return pipeline;
                    }))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("\"rows\" has the key schema string");
  }

  @Test
  void refusesTableWithoutFunction() {
    assertThatThrownBy(() -> runUnconnectedFunction(false))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("No function reads the table \"rows\"");
  }

  @Test
  void haltsFunctionThatReadsTableOfAnotherFunction() {
    assertThatThrownBy(() -> runUnconnectedFunction(true))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("Call connectTable before applyFunction");
  }

  private static void runUnconnectedFunction(boolean hasConnectedFunction) {
    TestInput<TableChange<Long, Long>> changes = new TestInput<>(1);
    runJob(
        (pipeline, connectors) -> {
          var source = connectors.getTableSource(changes);
          var table = pipeline.readKeyedTable("rows", source, Long.class, Long.class);
          KeyedStream<Long, Long> keys = readKeys(pipeline, connectors, "keys");
          if (hasConnectedFunction)
            keys.connectTable(table).<Result>applyFunction("connected", _ -> (_, _) -> {});
          keys.<Result>applyFunction(
                  "look-up",
                  _ -> (_, context) -> context.emitRecord(createResult(table.getRow(context))))
              .writeAppends("results", Result.class);
          return pipeline;
        });
  }

  private static JobResult runJob(BiFunction<Pipeline, TestConnectors, Pipeline> builder) {
    return JobHarness.forPipeline(
            connectors -> builder.apply(new Pipeline(connectors.getSink()), connectors))
        .runJob();
  }

  private static KeyedStream<Long, Long> readKeys(
      Pipeline pipeline, TestConnectors connectors, String name) {
    return pipeline
        .readSource(name, connectors.getSource(KEYS))
        .partitionByKey(key -> key, Long.class, Long.class);
  }

  private static Result createResult(Long row) {
    return new Result(Objects.requireNonNullElse(row, 0L));
  }

  private static List<Object> listRows(JobResult result) {
    return result.getRows("results").stream().map(row -> row.get("row")).toList();
  }
}
