package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.AggregatingState;
import dev.weir.api.state.KeyEncoding;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions that catch what the engine throws in their calls. */
final class CaughtFailureTest {
  private static final long BAD_VALUE = 2;
  private static final TestInput<Long> INPUT = TestInput.fromRecords(List.of(1L, BAD_VALUE, 3L));
  private static final Codec<Long> FAILING_CODEC =
      Codecs.createCodec(
          "failing", (value, output) -> output.writeLong(checkValue(value)), BinaryInput::readLong);

  private record Row(long value) {}

  private static long checkValue(long value) {
    if (value == BAD_VALUE) throw new IllegalArgumentException("bad value");
    return value;
  }

  private static void ignoreFailure(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException _) {
      // The behavior under test.
    }
  }

  private static JobResult runJob(UnaryOperator<DataStream<Long>> operators) {
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              operators
                  .apply(pipeline.readSource("input", connectors.getSource(INPUT)))
                  .mapRecords(Row::new)
                  .writeAppends("rows", Row.class);
              return pipeline;
            })
        .runJob();
  }

  private static DataStream<Long> applyKeyed(
      DataStream<Long> input, Function<StateRegistry, KeyedFunction<Long, Long, Long>> factory) {
    return input.partitionByLongKey(_ -> 0, Codecs.LONG).applyFunction("keyed", factory);
  }

  private static void assertHalts(UnaryOperator<DataStream<Long>> operators, String... parts) {
    assertThatThrownBy(() -> runJob(operators))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll(parts);
  }

  @Test
  void haltsAtCaughtFailureOfShuffle() {
    assertHalts(
        input ->
            input
                .<Long>applyFunction(
                    "catch", (value, context) -> ignoreFailure(() -> context.emitRecord(value)))
                .partitionByLongKey(_ -> 0, FAILING_CODEC)
                .applyFunction("next", _ -> (value, context) -> context.emitRecord(value)),
        "operator next failed at partition=0 offset=1",
        "bad value");
  }

  @Test
  void reportsFailureOfLaterOperatorThatKeyedFunctionReplaces() {
    assertHalts(
        input ->
            applyKeyed(
                    input,
                    _ ->
                        (value, context) -> {
                          try {
                            context.emitRecord(value);
                          } catch (RuntimeException _) {
                            throw new IllegalStateException("replacement");
                          }
                        })
                .applyFunction("check", (value, context) -> context.emitRecord(checkValue(value))),
        "operator check failed at partition=0 offset=1",
        "bad value");
  }

  @Test
  void haltsAtCaughtFailureOfAggregate() {
    assertHalts(
        input ->
            applyKeyed(
                input,
                registry -> {
                  AggregatingState<Long, Long> sum =
                      registry.declareAggregatingState(
                          "sum", Aggregates.sumLongs(CaughtFailureTest::checkValue));
                  return (value, _) -> ignoreFailure(() -> sum.addRecord(value));
                }),
        "operator keyed failed at partition=0 offset=1",
        "bad value");
  }

  @Test
  void haltsAtFailureThatTimerCatches() {
    assertHalts(
        input ->
            applyKeyed(
                    input,
                    _ ->
                        new KeyedFunction<>() {
                          @Override
                          public void processRecord(Long value, KeyedContext<Long, Long> context) {
                            context.registerTimer(value);
                          }

                          @Override
                          public void processTimer(long time, KeyedContext<Long, Long> context) {
                            ignoreFailure(() -> context.emitRecord(time));
                          }
                        })
                .applyFunction("check", (value, context) -> context.emitRecord(checkValue(value))),
        "operator check failed outside any input record",
        "bad value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "map", "list", "ordered", "time-map"})
  void haltsAtCaughtFailureOfState(String kind) {
    assertHalts(
        input ->
            applyKeyed(
                input,
                registry -> {
                  ValueState<Long> single = registry.declareValueState("value", FAILING_CODEC);
                  MapState<Long, Long> map =
                      registry.declareMapState("map", FAILING_CODEC, Codecs.LONG);
                  ListState<Long> list = registry.declareListState("list", FAILING_CODEC);
                  OrderedState<Long, Long> ordered =
                      registry.declareOrderedState("ordered", KeyEncoding.LONG, FAILING_CODEC);
                  TimeMapState<Long> times =
                      registry.declareTimeMapState("times", FAILING_CODEC, Duration.ofDays(1));
                  return (value, _) ->
                      ignoreFailure(
                          () -> {
                            switch (kind) {
                              case "value" -> single.setValue(value);
                              case "map" -> map.getValue(value);
                              case "list" -> list.addValue(value);
                              case "ordered" -> ordered.putValue(value, value);
                              default -> times.putValue(value, value);
                            }
                          });
                }),
        "operator keyed failed at partition=0 offset=1",
        "bad value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "list", "ordered"})
  void haltsAtCaughtChangeDuringIteration(String kind) {
    assertHalts(
        input ->
            applyKeyed(
                input,
                registry -> {
                  MapState<Long, Long> map =
                      registry.declareMapState("map", Long.class, Long.class);
                  ListState<Long> list = registry.declareListState("list", Long.class);
                  OrderedState<Long, Long> ordered =
                      registry.declareOrderedState("ordered", Long.class, Long.class);
                  return (value, _) -> {
                    map.putValue(value, value);
                    list.addValue(value);
                    ordered.putValue(value, value);
                    ignoreFailure(
                        () -> {
                          switch (kind) {
                            case "map" -> map.forEachEntry((key, _) -> map.removeValue(key));
                            case "list" -> list.forEachValue(_ -> list.clearValues());
                            default ->
                                ordered.scanRange(
                                    null,
                                    null,
                                    (key, _) -> {
                                      ordered.removeValue(key);
                                      return true;
                                    });
                          }
                        });
                  };
                }),
        "changes the state " + kind);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void haltsAtCaughtFailureOfTimerCall(boolean registersTimer) {
    BiConsumer<KeyedContext<Long, Long>, Long> call =
        registersTimer ? KeyedContext::registerTimer : KeyedContext::deleteTimer;
    assertHalts(
        input ->
            applyKeyed(
                input,
                _ ->
                    new KeyedFunction<>() {
                      @Override
                      public void processRecord(Long value, KeyedContext<Long, Long> context) {
                        context.requestCheckpointCallback();
                      }

                      @Override
                      public void processCheckpoint(KeyedContext<Long, Long> context) {
                        ignoreFailure(() -> call.accept(context, 1L));
                      }

                      @Override
                      public boolean isCheckpointCallbackReadOnly() {
                        return true;
                      }
                    }),
        "operator keyed failed",
        "read-only");
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // As other JVM languages do.
  private static <E extends Exception> void throwChecked(long value) throws E {
    if (value == BAD_VALUE) throw (E) new IOException("bad payload");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void haltsAtCheckedIoExceptionOfFunction(boolean isKeyed) {
    assertHalts(
        input ->
            isKeyed
                ? applyKeyed(input, _ -> (value, _) -> throwChecked(value))
                : input.applyFunction("parse", (value, _) -> throwChecked(value)),
        "operator %s failed at partition=0 offset=1".formatted(isKeyed ? "keyed" : "parse"),
        "bad payload");
  }

  @Test
  void functionMayCatchWhatItsOwnVisitorThrows() {
    JobResult result =
        runJob(
            input ->
                applyKeyed(
                    input,
                    registry -> {
                      MapState<Long, Long> map =
                          registry.declareMapState("map", Codecs.LONG, Codecs.LONG);
                      ListState<Long> list = registry.declareListState("list", Codecs.LONG);
                      OrderedState<Long, Long> ordered =
                          registry.declareOrderedState("ordered", Long.class, Long.class);
                      return (value, context) -> {
                        ordered.putValue(value, value);
                        ignoreFailure(
                            () -> ordered.scanRange(null, null, (key, _) -> checkValue(key) > 0));
                        map.putValue(value, value);
                        list.addValue(value);
                        ignoreFailure(() -> map.forEachEntry((key, _) -> checkValue(key)));
                        ignoreFailure(() -> list.forEachValue(CaughtFailureTest::checkValue));
                        context.emitRecord(list.getSize());
                      };
                    }));

    assertThat(result.getRows("rows"))
        .containsExactlyInAnyOrder(Map.of("value", 1L), Map.of("value", 2L), Map.of("value", 3L));
  }
}
