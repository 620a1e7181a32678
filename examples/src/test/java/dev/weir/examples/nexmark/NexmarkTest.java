package dev.weir.examples.nexmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.testkit.JobHarness;
import dev.weir.testkit.JobResult;
import dev.weir.testkit.TestInput;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares each query with {@link NexmarkModel}. benchmarks/nexmark/check does so at a larger size.
 */
class NexmarkTest {
  private static final int PARTITION_COUNT = 3;
  private static final int EVENTS_PER_PARTITION = 20_000;
  private static final EventGenerator GENERATOR = new EventGenerator(PARTITION_COUNT, 500);

  @ParameterizedTest(name = "query={0}")
  @ValueSource(ints = {3, 5, 8, 11})
  void matchesTheModelOverGeneratedInput(int query) {
    JobResult result =
        JobHarness.forJob(new NexmarkJob())
            .withFlag("query", String.valueOf(query))
            .withFlag("partitions", String.valueOf(PARTITION_COUNT))
            .withFlag("events", String.valueOf(PARTITION_COUNT * EVENTS_PER_PARTITION))
            .withFlag("events-per-second", String.valueOf(GENERATOR.eventsPerSecond()))
            .withParallelism(2)
            .runJob();
    assertMatchesModel(query, new NexmarkModel(GENERATOR, EVENTS_PER_PARTITION), 21, result);
  }

  /** The harness spreads its own input over many checkpoints, so that failures interrupt it. */
  @ParameterizedTest(name = "query={0}")
  @ValueSource(ints = {3, 5, 8, 11})
  void matchesTheModelThroughFailures(int query) {
    JobResult result = createHarness(query, GENERATOR, EVENTS_PER_PARTITION).runJob();
    assertThat(result.getRecoveryCount()).isPositive();
    assertMatchesModel(query, new NexmarkModel(GENERATOR, EVENTS_PER_PARTITION), 21, result);
  }

  /** Queries 3 and 8 have few rows, and query 14 needs several times of day. */
  @ParameterizedTest(name = "query={0}")
  @ValueSource(
      ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22})
  void matchesTheModelThroughFailuresAndARescaleWithLittleMemory(int query) {
    EventGenerator generator =
        new EventGenerator(
            PARTITION_COUNT,
            switch (query) {
              case 3, 8 -> 500;
              case 14 -> 1;
              default -> 50;
            });
    int eventCount =
        switch (query) {
          case 3, 8, 14 -> 10_000;
          default -> 1500;
        };
    JobResult result =
        createHarness(query, generator, eventCount)
            .withParallelism(query % 2 == 0 ? 3 : 5)
            .withRescale(query % 2 == 0 ? 4 : 2)
            .withStateMemory(128 << 10)
            .runJob();
    assertThat(result.getRecoveryCount()).isPositive();
    assertMatchesModel(query, new NexmarkModel(generator, eventCount), 2, result);
  }

  private static JobHarness createHarness(
      int query, EventGenerator generator, int eventsPerPartition) {
    TestInput<Event> input = new TestInput<>(PARTITION_COUNT);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (int offset = 0; offset < eventsPerPartition; offset++)
        input.addRecord(partition, generator.createEvent(partition, offset));
    }
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              NexmarkJob.addQuery(
                  String.valueOf(query),
                  pipeline.readSource(
                      "events",
                      connectors.getSource(input),
                      EventTime.fromClock(Event::time, NexmarkJob.ALLOWED_DELAY)),
                  generator);
              return pipeline;
            })
        .withFailures(query);
  }

  private static void assertMatchesModel(
      int query, NexmarkModel model, int minRowCount, JobResult result) {
    List<String> expectedRows = model.computeRows(query).sorted().toList();
    assertThat(expectedRows).hasSizeGreaterThanOrEqualTo(minRowCount);
    assertThat(
            result.getRows("results").stream()
                .map(row -> NexmarkModel.formatRow(row.values().toArray()))
                .sorted())
        .isEqualTo(expectedRows);
  }
}
