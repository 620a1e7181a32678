package dev.weir.testkit.operator;

import static dev.weir.testkit.operator.SampleInput.TICK_MILLIS;
import static dev.weir.testkit.operator.SampleInput.assertRows;
import static dev.weir.testkit.operator.SampleInput.listRows;
import static dev.weir.testkit.operator.SampleInput.partitionSamples;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.UpsertResults;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.testkit.JobHarness;
import dev.weir.testkit.JobResult;
import dev.weir.testkit.TestInput;
import dev.weir.testkit.operator.SampleInput.Entry;
import dev.weir.testkit.operator.SampleInput.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Checks the operators whose results depend on the order of ties. */
class OrderPropertyTest {
  private static final Comparator<Sample> TIME_ORDER =
      Comparator.comparingLong(Sample::time).thenComparingLong(Sample::id);

  private record Ranked(long key, long rank, long id) {}

  @Property(tries = 5, seed = "1", shrinking = ShrinkingMode.OFF)
  void sortsAndDeduplicatesByTimeSourcePartitionAndOffset(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SampleInput input = new SampleInput(random);
    long retention = Math.max(1, random.nextInt(-2, 20) * TICK_MILLIS);
    JobResult result =
        SampleInput.runJob(
            random,
            (pipeline, connectors) -> {
              var samples = partitionSamples(input.readSamples("samples", pipeline, connectors));
              var sorted = samples.sortByTime("sort", Sample::time);
              numberSamples(sorted).writeAppends("sorted", Ranked.class);
              sorted.getLateRecords().writeAppends("sort-late", Sample.class);
              var firsts =
                  samples.deduplicateRecords("first", Sample::time, Duration.ofMillis(retention));
              firsts.writeAppends("firsts", Sample.class);
              firsts.getLateRecords().writeAppends("first-late", Sample.class);
            });
    List<Sample> samples = input.listSamples(entry -> !entry.isLate());
    assertRows(result, "sorted", rankSamples(samples, TIME_ORDER, Integer.MAX_VALUE));
    Map<Long, Long> timesByKey = new HashMap<>();
    List<Sample> expectedFirsts = new ArrayList<>();
    for (Sample sample : samples.stream().sorted(TIME_ORDER).toList()) {
      Long firstTime = timesByKey.get(sample.key());
      if (firstTime != null && sample.time() - firstTime < retention) continue;
      timesByKey.put(sample.key(), sample.time());
      expectedFirsts.add(sample);
    }
    assertRows(result, "firsts", expectedFirsts);
    assertThat(input.listSamples(Entry::isLate)).isNotEmpty();
    assertRows(result, "sort-late", input.listSamples(Entry::isLate));
    assertRows(result, "first-late", input.listSamples(Entry::isLate));
  }

  @Property(tries = 5, seed = "2", shrinking = ShrinkingMode.OFF)
  void selectsTheHighestScores(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SampleInput input = new SampleInput(random);
    int count = random.nextInt(1, random.nextBoolean() ? 4 : 100);
    // Key 0 ends before most records, and key 7 after most.
    ToLongFunction<Long> end = key -> (key * 20 - 30) * TICK_MILLIS;
    // The scores include both extreme values.
    ToLongFunction<Sample> score =
        sample ->
            sample.amount() == 5
                ? Long.MAX_VALUE
                : sample.amount() == -6 ? Long.MIN_VALUE : sample.amount();
    JobResult result =
        SampleInput.runJob(
            random,
            (pipeline, connectors) -> {
              UpsertResults<Sample, Ranked> top =
                  partitionSamples(input.readSamples("samples", pipeline, connectors))
                      .groupUntil(key -> end.applyAsLong(key) - 7, Duration.ofMillis(7))
                      .selectTop(
                          "top",
                          count,
                          score,
                          (key, rank, sample) -> new Ranked(key, rank, sample.id()));
              top.writeUpserts("top", Ranked.class, "key", "rank");
              top.getLateRecords().writeAppends("late", Sample.class);
            });
    Predicate<Entry> isLate = entry -> end.applyAsLong(entry.sample().key()) <= entry.watermark();
    Comparator<Sample> order =
        Comparator.comparingLong(score).reversed().thenComparingLong(Sample::id);
    assertRows(result, "top", rankSamples(input.listSamples(isLate.negate()), order, count));
    assertRows(result, "late", input.listSamples(isLate));
  }

  /** Pairs arrive in any order, without offsets, and each twice. Most of them tie in time. */
  @Property(tries = 2, seed = "3", shrinking = ShrinkingMode.OFF)
  void ordersTiesAfterAJoinEquallyInEveryRun(@ForAll long seed) {
    SampleInput input = new SampleInput(new SplittableRandom(seed));
    JobHarness harness =
        SampleInput.createHarness(
            (pipeline, connectors) -> {
              var samples = partitionSamples(input.readSamples("samples", pipeline, connectors));
              DataStream<Sample> pairs =
                  samples
                      .matchWindow(samples, Sample::time, Sample::time, Duration.ofMillis(200))
                      .joinInner(
                          "join",
                          (left, right) ->
                              new Sample(
                                  left.id() * 10_000 + right.id(),
                                  left.key() % 2,
                                  Math.floorDiv(left.time(), 200) * 200 + 199,
                                  right.amount()))
                      .discardLateRecords()
                      .flatMapRecords(pair -> List.of(pair, pair));
              pairs.writeAppends("pairs", Sample.class);
              var sorted = partitionSamples(pairs).sortByTime("sort", Sample::time);
              numberSamples(sorted).writeAppends("sorted", Ranked.class);
              sorted.getLateRecords().writeAppends("late", Sample.class);
              partitionSamples(pairs)
                  .groupUnbounded()
                  .selectTop(
                      "top",
                      5,
                      Sample::amount,
                      (key, rank, pair) -> new Ranked(key, rank, pair.id()))
                  .writeUpserts("top", Ranked.class, "key", "rank");
            });
    JobResult expected = harness.withParallelism(1).runJob();
    JobResult actual = harness.withParallelism(4).withFailures(seed).runJob();
    assertThat(actual.getRows("late")).isEmpty();
    assertThat(listRows(actual, "sorted"))
        .hasSameSizeAs(expected.getRows("pairs"))
        .isEqualTo(listRows(expected, "sorted"));
    assertThat(listRows(actual, "top")).hasSize(10).isEqualTo(listRows(expected, "top"));
  }

  /** Neither kind of key has an {@code equals} that agrees with its encoding. */
  @Test
  void keepsTheOrderOfOneOffsetForKeysThatOnlyEncodeEqually() {
    assertEmissionOrder(sample -> new byte[] {(byte) sample.key()}, Codecs.BYTES);
    assertEmissionOrder(
        sample -> sample.key() + 256 * sample.id(),
        Codecs.<Long>createCodec(
            "low-byte",
            (key, output) -> output.writeByte(key.intValue()),
            input -> (long) input.readByte()));
  }

  private static <K> void assertEmissionOrder(Function<Sample, K> keySelector, Codec<K> keyCodec) {
    List<Sample> samples =
        LongStream.range(0, 200).mapToObj(id -> new Sample(id, id % 20, 0, 0)).toList();
    TestInput<Long> input = TestInput.fromRecords(List.of(0L));
    JobResult result =
        SampleInput.createHarness(
                (pipeline, connectors) -> {
                  var keyed =
                      pipeline
                          .readSource("input", connectors.getSource(input))
                          .flatMapRecords(_ -> samples)
                          .partitionByKey(keySelector, keyCodec, Codecs.forRecord(Sample.class));
                  numberSamples(keyed.sortByTime("sort", Sample::time).discardLateRecords())
                      .writeAppends("sorted", Ranked.class);
                  keyed
                      .deduplicateRecords("first", Sample::time, Duration.ofDays(1))
                      .discardLateRecords()
                      .writeAppends("firsts", Sample.class);
                })
            .runJob();

    assertRows(result, "sorted", rankSamples(samples, TIME_ORDER, Integer.MAX_VALUE));
    assertRows(result, "firsts", samples.subList(0, 20));
  }

  /** The samples of the one input record fill many batches. */
  @Test
  void keepsTheOrderOfOneOffsetAcrossBatches() {
    List<Sample> samples =
        LongStream.range(0, 2000).mapToObj(id -> new Sample(id, 0, 0, 0)).toList();
    TestInput<List<Sample>> input = TestInput.fromRecords(List.of(samples));
    JobResult result =
        SampleInput.createHarness(
                (pipeline, connectors) -> {
                  DataStream<Sample> stream =
                      pipeline
                          .readSource("samples", connectors.getSource(input))
                          .flatMapRecords(list -> list);
                  numberSamples(
                          partitionSamples(stream)
                              .sortByTime("sort", Sample::time)
                              .discardLateRecords())
                      .writeAppends("sorted", Ranked.class);
                })
            .runJob();
    assertRows(result, "sorted", rankSamples(samples, TIME_ORDER, samples.size()));
  }

  /** Ranks each key's samples in the order in which a later function gets them. */
  private static DataStream<Ranked> numberSamples(DataStream<Sample> samples) {
    return partitionSamples(samples)
        .applyFunction(
            "number",
            registry -> {
              var count = registry.declareAggregatingState("count", Aggregates.countRecords());
              return (sample, context) ->
                  context.emitRecord(
                      new Ranked(sample.key(), count.addRecord(sample), sample.id()));
            });
  }

  private static List<Ranked> rankSamples(
      List<Sample> samples, Comparator<Sample> order, int count) {
    Map<Long, Long> countsByKey = new HashMap<>();
    List<Ranked> rows = new ArrayList<>();
    for (Sample sample : samples.stream().sorted(order).toList()) {
      long rank = countsByKey.merge(sample.key(), 1L, Long::sum);
      if (rank <= count) rows.add(new Ranked(sample.key(), rank, sample.id()));
    }
    return rows;
  }
}
