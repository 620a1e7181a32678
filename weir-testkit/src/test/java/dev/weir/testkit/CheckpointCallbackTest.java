package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.state.EncodedValue;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Read-only checkpoint callbacks run after their barrier. The simulator's seeds put later records
 * between them.
 */
final class CheckpointCallbackTest {
  private static final int KEY_COUNT = 1500;
  private static final int COPY_COUNT = 3 * KEY_COUNT;
  private static final int RECORD_COUNT = 40;

  private record Count(long key, long count) {}

  private static final class CountFunction implements KeyedFunction<Long, Long, Count> {
    private final ValueState<Long> count;
    private final Consumer<ValueState<Long>> extraAction;

    CountFunction(StateRegistry registry, Consumer<ValueState<Long>> extraAction) {
      count = registry.declareValueState("count", Codecs.LONG);
      this.extraAction = extraAction;
    }

    @Override
    public void processRecord(Long key, KeyedContext<Long, Count> context) {

      EncodedValue value = count.editInPlace();
      if (value == null) {
        count.setValue(1L);
      } else {
        value.addLong(0, 1);
      }
      context.requestCheckpointCallback();
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Count> context) {

      extraAction.accept(count);
      context.emitRecord(new Count(context.getKey(), count.getValueOrDefault(0L)));
    }

    @Override
    public boolean isCheckpointCallbackReadOnly() {
      return true;
    }
  }

  /** Each input record counts three times for every key. */
  private static JobHarness createHarness(
      Consumer<ValueState<Long>> extraAction, Consumer<DataStream<Count>> extraConsumer) {
    TestInput<Long> input = TestInput.fromRecords(Collections.nCopies(RECORD_COUNT, 0L));
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              DataStream<Count> counts =
                  pipeline
                      .readSource("input", connectors.getSource(input))
                      .flatMapRecords(
                          _ ->
                              LongStream.range(0, COPY_COUNT)
                                  .map(index -> index * 7 % KEY_COUNT)
                                  .boxed()
                                  .toList())
                      .partitionByLongKey(key -> key, Codecs.LONG)
                      .applyFunction("count", registry -> new CountFunction(registry, extraAction));
              counts.writeUpserts("counts", Count.class, "key");
              extraConsumer.accept(counts);
              return pipeline;
            })
        .withParallelism(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachCheckpointHasTheCountsOfItsPrefix(long seed) {
    JobResult result = createHarness(_ -> {}, _ -> {}).withFailures(seed).runJob();

    long previousOffset = 0;
    for (CommitRecord commit : result.getCommits()) {
      long offset = commit.offsets().get("0");
      assertThat(result.getRows("counts", commit))
          .hasSize(offset > previousOffset ? KEY_COUNT : 0)
          .allMatch(row -> row.get("count").equals(offset * COPY_COUNT / KEY_COUNT));
      previousOffset = offset;
    }
    assertThat(previousOffset).isEqualTo(RECORD_COUNT);
  }

  @Test
  void haltsIfCallbackChangesState() {
    assertThatThrownBy(createHarness(count -> count.setValue(0L), _ -> {})::runJob)
        .hasMessageContaining("must not change state");
    assertThatThrownBy(createHarness(ValueState::editInPlace, _ -> {})::runJob)
        .hasMessageContaining("must not change state");
  }

  @Test
  void runsCallbackBeforeBarrierForShuffledUpserts() {
    JobResult result =
        createHarness(_ -> {}, counts -> counts.writeShuffledUpserts("copy", Count.class, "key"))
            .runJob();

    assertThat(result.getRows("copy"))
        .hasSize(KEY_COUNT)
        .containsExactlyInAnyOrderElementsOf(result.getRows("counts"));
  }

  @Test
  void haltsIfCallbackEmitsToShuffle() {
    JobHarness harness =
        createHarness(
            _ -> {},
            counts ->
                counts
                    .partitionByKey(Count::key, Long.class, Count.class)
                    .applyFunction("ignore", _ -> (_, _) -> {}));

    assertThatThrownBy(harness::runJob).hasMessageContaining("must not emit to a shuffle");
  }

  @Test
  void readOnlyCallbackOfLastCheckpointSeesTimeMap() {
    TestInput<Long> input = TestInput.fromRecords(List.of(1L));

    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  pipeline
                      .readSource("input", connectors.getSource(input))
                      .partitionByLongKey(_ -> 0, Codecs.LONG)
                      .applyFunction("history", HistoryFunction::new)
                      .writeAppends(
                          "entries", new RowFormat<Long>().withLong("value", value -> value));
                  return pipeline;
                })
            .runJob();

    assertThat(result.getRows("entries")).containsExactly(Map.of("value", 7L));
  }

  /** Writes its entry in a timer, which fires in the last checkpoint. */
  private static final class HistoryFunction implements KeyedFunction<Long, Long, Long> {
    private final TimeMapState<Long> history;

    HistoryFunction(StateRegistry registry) {
      history = registry.declareTimeMapState("history", Codecs.LONG, Duration.ofDays(35));
    }

    @Override
    public void processRecord(Long time, KeyedContext<Long, Long> context) {
      context.registerTimer(time);
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Long> context) {
      history.putValue(0, 7L);
      context.requestCheckpointCallback();
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Long> context) {
      context.emitRecord(Objects.requireNonNullElse(history.getValue(0), 0L));
    }

    @Override
    public boolean isCheckpointCallbackReadOnly() {
      return true;
    }
  }
}
