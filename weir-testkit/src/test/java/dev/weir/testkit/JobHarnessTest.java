package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.SourceStream;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecord;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JobHarnessTest {
  private static final List<Map<String, Object>> EXPECTED_COUNTS =
      List.of(Map.of("word", "a", "count", 100L), Map.of("word", "b", "count", 50L));

  private record WordCount(String word, long count) {}

  private static final RowFormat<WordCount> COUNT_FORMAT =
      new RowFormat<WordCount>()
          .withString("word", WordCount::word)
          .withLong("count", WordCount::count);

  private static final class WordFormat implements InputFormat<String> {
    @Override
    public List<String> getFieldNames() {
      return List.of("word");
    }

    @Override
    public String decodeFields(FieldValues fields) throws InvalidRecordException {
      return fields.getString(0);
    }
  }

  private record WordCountJob(
      Function<StateRegistry, KeyedFunction<String, String, WordCount>> counter) implements Job {
    @Override
    public String getName() {
      return "word-count";
    }

    @Override
    public Pipeline buildPipeline(JobArguments arguments) {
      Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
      pipeline
          .readSource("words", Connectors.createSource(arguments, "input", new WordFormat()))
          .partitionByKey(word -> word, Codecs.STRING, Codecs.STRING)
          .applyFunction("count", counter)
          .writeUpserts("counts", COUNT_FORMAT, "word");
      return pipeline;
    }
  }

  private static KeyedFunction<String, String, WordCount> createCounter(StateRegistry registry) {
    ValueState<Long> count = registry.declareValueState("count", Codecs.LONG);
    return (word, context) -> {
      count.setValue(count.getValueOrDefault(0L) + 1);
      context.emitRecord(new WordCount(word, count.getValueOrDefault(0L)));
    };
  }

  private static JobHarness createHarness(
      Function<StateRegistry, KeyedFunction<String, String, WordCount>> counter) {
    TestInput<String> input = new TestInput<>(2);
    for (int index = 0; index < 50; index++)
      input.addRecords(0, List.of("a", "b")).addRecord(1, "a");
    return JobHarness.forJob(new WordCountJob(counter)).withInput("input", input);
  }

  @Test
  void returnsRowsAndCommitRecords() {
    JobResult result = createHarness(JobHarnessTest::createCounter).runJob();

    assertThat(result.getRows("counts")).containsExactlyInAnyOrderElementsOf(EXPECTED_COUNTS);
    assertThat(result.getCommits()).hasSizeGreaterThan(5);
    assertThat(result.getCommits().getLast().offsets()).isEqualTo(Map.of("0", 100L, "1", 50L));
    assertThat(result.getRows("counts", result.getCommits().get(2))).hasSize(2);
    assertThat(result.getRecoveryCount()).isZero();
    assertThatThrownBy(() -> result.getRows("count"))
        .hasMessageContaining("expected one of [counts]");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void givesSameRowsWithFailures(long seed) {
    JobResult result = createHarness(JobHarnessTest::createCounter).withFailures(seed).runJob();

    assertThat(result.getRows("counts")).containsExactlyInAnyOrderElementsOf(EXPECTED_COUNTS);
    assertThat(result.getRecoveryCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void recoversEvenWithOneRecord(int parallelism) {
    for (long seed = 0; seed < 20; seed++) {
      JobResult result =
          JobHarness.forJob(new WordCountJob(JobHarnessTest::createCounter))
              .withInput("input", TestInput.fromRecords(List.of("a")))
              .withParallelism(parallelism)
              .withFailures(seed)
              .runJob();

      assertThat(result.getRows("counts")).containsExactly(Map.of("word", "a", "count", 1L));
      assertThat(result.getRecoveryCount()).isPositive();
    }
  }

  @Test
  void exposesFunctionThatKeepsStateInFields() {
    JobHarness harness =
        createHarness(
            _ -> {
              Map<String, Long> counts = new HashMap<>();
              return (word, context) ->
                  context.emitRecord(new WordCount(word, counts.merge(word, 1L, Long::sum)));
            });

    assertThat(harness.runJob().getRows("counts"))
        .containsExactlyInAnyOrderElementsOf(EXPECTED_COUNTS);
    for (long seed = 0; seed < 20; seed++) {
      assertThat(harness.withFailures(seed).runJob().getRows("counts"))
          .as("seed=%d", seed)
          .doesNotContainAnyElementsOf(EXPECTED_COUNTS);
    }
  }

  @Test
  void reportsFunctionThatThrows() {
    JobHarness harness =
        createHarness(
            _ ->
                (word, _) -> {
                  throw new IllegalStateException("cannot count " + word);
                });

    assertThatThrownBy(harness::runJob)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("cannot count");
  }

  @Test
  void refusesUnknownFlag() {
    JobHarness harness = createHarness(JobHarnessTest::createCounter).withFlag("windw", "1s");

    assertThatThrownBy(harness::runJob)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("--windw");
  }

  @Test
  void runsPipelineWithInvalidRecords() {
    TestInput<String> input = TestInput.fromRecords(List.of("a")).addInvalidRecord(0, "not a word");

    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  SourceStream<String> words =
                      pipeline.readSource("words", connectors.getSource(input));
                  words.writeAppends(
                      "words", new RowFormat<String>().withString("word", word -> word));
                  words
                      .getInvalidRecords()
                      .writeAppends(
                          "invalid",
                          new RowFormat<InvalidRecord>()
                              .withString("detail", InvalidRecord::detail));
                  return pipeline;
                })
            .runJob();

    assertThat(result.getRows("words")).containsExactly(Map.of("word", "a"));
    assertThat(result.getRows("invalid")).containsExactly(Map.of("detail", "not a word"));
  }
}
