package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Aggregates;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.state.AggregatingState;
import dev.weir.api.state.ListState;
import dev.weir.api.state.StateRegistry;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Tests list state, aggregating state and a two-input function in one job that fails often. */
class DerivedStateTest {
  private static final int KEY_COUNT = 3;
  private static final int BATCH_SIZE = 200;
  private static final List<Long> NUMBERS = LongStream.range(0, 2000).boxed().toList();

  private record Summary(long key, String lastBatch, long sum) {}

  /** Collects the first input in batches, and sums the second. */
  private static final class SummaryFunction
      implements TwoInputFunction<Long, Long, Long, Summary> {
    private final ListState<Long> batch;
    private final AggregatingState<Long, Long> sum;

    SummaryFunction(StateRegistry registry) {
      batch = registry.declareListState("batch", Long.class);
      sum = registry.declareAggregatingState("sum", Aggregates.sumLongs(Long::longValue));
    }

    @Override
    public void processFirst(Long number, KeyedContext<Long, Summary> context) {
      if (batch.getSize() == BATCH_SIZE) batch.clearValues();
      batch.addValue(number);
    }

    @Override
    public void processSecond(Long number, KeyedContext<Long, Summary> context) {
      sum.addRecord(number);
      context.registerTimer(0); // Without event time it fires at the end of both inputs.
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Summary> context) {
      context.emitRecord(
          new Summary(context.getKey(), batch.getValues().toString(), sum.getAccumulator()));
    }
  }

  @Test
  void keepsListOrderAndSumsThroughFailures() {
    TestInput<Long> firstInput = TestInput.fromRecords(NUMBERS);
    TestInput<Long> secondInput = TestInput.fromRecords(NUMBERS.reversed());
    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  readNumbers(pipeline, "first", connectors, firstInput)
                      .applyTwoInputFunction(
                          "summarize",
                          readNumbers(pipeline, "second", connectors, secondInput),
                          SummaryFunction::new)
                      .writeAppends("summaries", Summary.class);
                  return pipeline;
                })
            .withFailures(1)
            .runJob();

    assertThat(result.getRecoveryCount()).isPositive();
    assertThat(result.getRows("summaries"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, KEY_COUNT).mapToObj(DerivedStateTest::computeRow).toList());
  }

  private static KeyedStream<Long, Long> readNumbers(
      Pipeline pipeline, String name, TestConnectors connectors, TestInput<Long> input) {
    return pipeline
        .readSource(name, connectors.getSource(input))
        .partitionByKey(number -> number % KEY_COUNT, Long.class, Long.class);
  }

  private static Map<String, Object> computeRow(long key) {
    List<Long> numbers = NUMBERS.stream().filter(number -> number % KEY_COUNT == key).toList();
    List<Long> lastBatch =
        numbers.subList(numbers.size() / BATCH_SIZE * BATCH_SIZE, numbers.size());
    return Map.of(
        "key",
        key,
        "last_batch",
        lastBatch.toString(),
        "sum",
        numbers.stream().mapToLong(Long::longValue).sum());
  }
}
