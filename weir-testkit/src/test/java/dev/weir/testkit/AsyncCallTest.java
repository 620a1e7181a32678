package dev.weir.testkit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Aggregates;
import dev.weir.api.ConfigurationException;
import dev.weir.api.DataStream;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The harness delays each result by a random time, so calls complete out of order. */
final class AsyncCallTest {
  private static final int RECORD_COUNT = 3000;
  private static final int WINDOW_MILLIS = 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  record Event(long number) {}

  record Arrival(long number, long previousNumber) {}

  record Count(long start, long count) {}

  private static JobHarness createHarness(Consumer<DataStream<Event>> builder) {
    TestInput<Event> input =
        TestInput.fromRecords(LongStream.range(0, RECORD_COUNT).mapToObj(Event::new).toList());
    return JobHarness.forPipeline(
        connectors -> {
          Pipeline pipeline = new Pipeline(connectors.getSink());
          builder.accept(
              pipeline.readSource(
                  "events",
                  connectors.getSource(input),
                  EventTime.fromClock(Event::number, Duration.ZERO)));
          return pipeline;
        });
  }

  private static DataStream<Event> addCall(DataStream<Event> events, String name, int limit) {
    return events.mapRecordsAsync(name, CompletableFuture::completedFuture, limit, TIMEOUT);
  }

  private static KeyedFunction<Long, Event, Arrival> createArrivalFunction(StateRegistry registry) {
    ValueState<Long> lastNumber = registry.declareValueState("last-number", Long.class);
    return (event, context) -> {
      assertThat(context.getOffset()).isEqualTo(event.number());
      context.emitRecord(new Arrival(event.number(), lastNumber.getValueOrDefault(-1L)));
      lastNumber.setValue(event.number());
    };
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsLogOrderThroughCallsInTwoStagesAndFailures(long seed) {
    JobResult result =
        createHarness(
                events ->
                    addCall(
                            addCall(addCall(events, "first", 40), "second", 15)
                                .partitionByKey(
                                    event -> event.number() % 7, Long.class, Event.class)
                                .<Event>applyFunction(
                                    "spread", _ -> (event, context) -> context.emitRecord(event)),
                            "third",
                            5)
                        .partitionByKey(_ -> 0L, Long.class, Event.class)
                        .applyFunction("arrivals", AsyncCallTest::createArrivalFunction)
                        .writeAppends("arrivals", Arrival.class))
            .withFailures(seed)
            .runJob();

    assertThat(result.getRecoveryCount()).isPositive();
    assertThat(result.getRows("arrivals"))
        .hasSize(RECORD_COUNT)
        .allSatisfy(
            row -> assertThat(row.get("previous_number")).isEqualTo((long) row.get("number") - 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void closesNoWindowBeforeItsCallsHaveEnded(long seed) {
    JobResult result =
        createHarness(
                events ->
                    addCall(addCall(events, "first", 200), "second", 20)
                        .windowByKey(
                            _ -> 0L,
                            Long.class,
                            Event::number,
                            Windows.ofTumbling(Duration.ofMillis(WINDOW_MILLIS)))
                        .aggregateRecords(
                            "count",
                            Aggregates.countRecords(),
                            (_, window, count) -> new Count(window.start(), count))
                        .discardLateRecords()
                        .writeAppends("counts", Count.class))
            .withFailures(seed)
            .runJob();

    assertThat(result.getRows("counts"))
        .hasSize(RECORD_COUNT / WINDOW_MILLIS)
        .allSatisfy(row -> assertThat(row.get("count")).isEqualTo((long) WINDOW_MILLIS));
  }

  @Test
  void holdsFewRecordsOfACallThatEmitsMany() {
    int burstCount = 30_000;
    AtomicLong heldCount = new AtomicLong();
    AtomicLong maxHeldCount = new AtomicLong();
    JobResult result =
        createHarness(
                events -> {
                  DataStream<Event> burst =
                      events
                          .filterRecords(event -> event.number() == 5)
                          .flatMapRecords(
                              _ -> LongStream.range(0, burstCount).mapToObj(Event::new).toList())
                          .filterRecords(
                              _ ->
                                  maxHeldCount.accumulateAndGet(
                                          heldCount.incrementAndGet(), Math::max)
                                      > 0);
                  addCall(addCall(burst, "first", 500), "second", 300)
                      .filterRecords(_ -> heldCount.decrementAndGet() >= 0)
                      .writeAppends("events", Event.class);
                })
            .runJob();

    assertThat(result.getRows("events").stream().map(row -> (Long) row.get("number")).toList())
        .isEqualTo(LongStream.range(0, burstCount).boxed().toList());
    assertThat(maxHeldCount.get()).isLessThan(burstCount / 3);
  }

  @Test
  void haltsAtTheRecordWhoseCallAlwaysFails() {
    JobHarness harness =
        createFailingHarness(CompletableFuture.failedFuture(new IllegalStateException("refused")));
    assertThatThrownBy(harness::runJob)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("operator score", "offset=17", "refused");
  }

  @Test
  void haltsAtTheRecordWhoseCallNeverEnds() {
    assertThatThrownBy(createFailingHarness(new CompletableFuture<>())::runJob)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("operator score", "offset=17", "timeout=20 ms");
  }

  private static JobHarness createFailingHarness(CompletableFuture<Event> failure) {
    return createHarness(
        events ->
            events
                .mapRecordsAsync(
                    "score",
                    event -> event.number() == 17 ? failure : completedFuture(event),
                    8,
                    Duration.ofMillis(20))
                .writeAppends("events", Event.class));
  }

  @Test
  void refusesInvalidLimitAndPathAroundCall() {
    List<Consumer<DataStream<Event>>> builders =
        List.of(
            events -> addCall(events, "score", 0).writeAppends("events", Event.class),
            events ->
                addCall(events, "score", 1).unionWith(events).writeAppends("events", Event.class));
    for (Consumer<DataStream<Event>> builder : builders)
      assertThatThrownBy(createHarness(builder)::runJob)
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("call \"score\"");
  }
}
