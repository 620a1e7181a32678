package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Aggregates;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Values and exceptions of a job's code that the engine's messages cannot hold as they are. */
final class FaultyJobCodeTest {
  private static final List<Long> VALUES = LongStream.range(0, 100).boxed().toList();

  private static final TestInput<Long> INPUT = TestInput.fromRecords(VALUES);

  private record Row(long value) {}

  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException("no message");
    }
  }

  private static final class NullSchemaCodec implements Codec<Long> {
    @Override
    public void writeValue(Long value, BinaryOutput output) {
      output.writeLong(value);
    }

    @Override
    public Long readValue(BinaryInput input) {
      return input.readLong();
    }

    @Override
    public String getSchema() {
      return null;
    }
  }

  private static JobResult runJob(Function<StateRegistry, KeyedFunction<Long, Long, Row>> factory) {
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              pipeline
                  .readSource("input", connectors.getSource(INPUT))
                  .partitionByLongKey(_ -> 0, Codecs.LONG)
                  .applyFunction("keyed", factory)
                  .writeAppends("rows", Row.class);
              return pipeline;
            })
        .runJob();
  }

  @Test
  void namesTheRecordWithANullWindowKey() {
    assertThatThrownBy(createWindowJob(null)::runJob)
        .hasMessageContainingAll("offset=70", "key selector returned null");
  }

  @Test
  void namesTheRecordWithATooLongWindowKey() {
    assertThatThrownBy(createWindowJob("x".repeat(5000))::runJob)
        .hasMessageContainingAll("offset=70", "a key may have 4096 bytes");
  }

  /** The record at offset 70 has {@code faultyKey}. */
  private static JobHarness createWindowJob(@Nullable String faultyKey) {
    return JobHarness.forPipeline(
        connectors -> {
          Pipeline pipeline = new Pipeline(connectors.getSink());
          pipeline
              .readSource(
                  "input",
                  connectors.getSource(INPUT),
                  EventTime.fromClock(value -> value, Duration.ZERO))
              .windowByKey(
                  value -> value == 70 ? faultyKey : "a",
                  String.class,
                  value -> value,
                  Windows.ofTumbling(Duration.ofMinutes(1)))
              .aggregateRecords("count", Aggregates.countRecords(), (_, _, count) -> new Row(count))
              .discardLateRecords()
              .writeAppends("rows", Row.class);
          return pipeline;
        });
  }

  @Test
  void haltsAtExceptionWhoseMessageThrows() {
    assertThatThrownBy(
            () ->
                runJob(
                    _ ->
                        (_, _) -> {
                          throw new UnprintableException();
                        }))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("keyed failed at partition=0 offset=0", "UnprintableException");
  }

  @Test
  void refusesCodecWithoutSchema() {
    assertThatThrownBy(
            () ->
                runJob(
                    registry -> {
                      var _ = registry.declareValueState("total", new NullSchemaCodec());
                      return (_, _) -> {};
                    }))
        .hasMessageContainingAll("function keyed", "total", "null");
  }

  @Test
  void countsEventsWithAnyName() {
    JobResult result =
        runJob(
            _ ->
                (value, context) -> {
                  context.countEvent("initial-\ud83d");
                  context.countEvent("x".repeat(60_000));
                  context.emitRecord(new Row(value));
                });
    assertThat(result.getRecoveryCount()).isZero();
    assertThat(result.getRows("rows")).hasSameSizeAs(VALUES);
  }
}
