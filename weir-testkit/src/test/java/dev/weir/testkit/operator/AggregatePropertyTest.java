package dev.weir.testkit.operator;

import static dev.weir.testkit.operator.SampleInput.TICK_MILLIS;
import static dev.weir.testkit.operator.SampleInput.assertRows;
import static dev.weir.testkit.operator.SampleInput.partitionSamples;
import static java.util.stream.Collectors.groupingBy;

import dev.weir.api.Aggregates;
import dev.weir.api.DataStream;
import dev.weir.api.DistinctValues;
import dev.weir.api.UpsertResults;
import dev.weir.api.WindowResultStream;
import dev.weir.api.WindowedStream;
import dev.weir.api.window.Windows;
import dev.weir.testkit.JobResult;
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
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares running aggregates, distinct counts and top lists with groupings of a list. */
class AggregatePropertyTest {
  private record Period(long key, long end) {}

  private record Sum(long key, long sum) {}

  private record Counts(
      long key, long end, long sum, long amounts, long positiveAmounts, long times) {}

  private record WindowValue(long key, long start, long end, long value) {}

  @Property(tries = 4, seed = "1", shrinking = ShrinkingMode.OFF)
  void updatesSumsAndDistinctCounts(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SampleInput input = new SampleInput(random);
    long size = random.nextInt(1, 40) * TICK_MILLIS;
    Function<Sample, Period> period =
        sample -> new Period(sample.key(), (Math.floorDiv(sample.time(), size) + 1) * size);
    JobResult result =
        SampleInput.runJob(
            random,
            (pipeline, connectors) -> {
              DataStream<Sample> samples = input.readSamples("samples", pipeline, connectors);
              partitionSamples(samples)
                  .groupUnbounded()
                  .aggregateRecords("sum", Aggregates.sumLongs(Sample::amount), Sum::new)
                  .writeUpserts("sums", Sum.class, "key");
              UpsertResults<Sample, Counts> rows =
                  samples
                      .partitionByKey(period, Period.class, Sample.class)
                      .groupUntil(key -> key.end() - size, Duration.ofMillis(size))
                      .aggregateRecords(
                          "count",
                          Aggregates.sumLongs(Sample::amount),
                          List.of(
                              DistinctValues.fromSelector(Sample::amount, Long.class)
                                  .withFilters(List.of(_ -> true, sample -> sample.amount() > 0)),
                              DistinctValues.fromSelector(
                                  (Sample sample) -> String.valueOf(sample.time()), String.class)),
                          (key, sum, counts) ->
                              new Counts(
                                  key.key(),
                                  key.end(),
                                  sum,
                                  counts.get(0),
                                  counts.get(1),
                                  counts.get(2)));
              rows.writeUpserts("counts", Counts.class, "key", "end");
              rows.getLateRecords().writeAppends("late", Sample.class);
            });
    List<Sum> expectedSums = new ArrayList<>();
    input.listSamples(_ -> true).stream()
        .collect(groupingBy(Sample::key, Collectors.summingLong(Sample::amount)))
        .forEach((key, sum) -> expectedSums.add(new Sum(key, sum)));
    assertRows(result, "sums", expectedSums);
    Predicate<Entry> isLate = entry -> period.apply(entry.sample()).end() <= entry.watermark();
    List<Counts> expectedCounts = new ArrayList<>();
    input.listSamples(isLate.negate()).stream()
        .collect(groupingBy(period))
        .forEach(
            (key, samples) ->
                expectedCounts.add(
                    new Counts(
                        key.key(),
                        key.end(),
                        samples.stream().mapToLong(Sample::amount).sum(),
                        samples.stream().map(Sample::amount).distinct().count(),
                        samples.stream()
                            .map(Sample::amount)
                            .filter(amount -> amount > 0)
                            .distinct()
                            .count(),
                        samples.stream().map(Sample::time).distinct().count())));
    assertRows(result, "counts", expectedCounts);
    assertRows(result, "late", input.listSamples(isLate));
  }

  @Property(tries = 4, seed = "2", shrinking = ShrinkingMode.OFF)
  void countsAndRanksInWindows(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SampleInput input = new SampleInput(random);
    long slide = random.nextInt(1, 20) * TICK_MILLIS;
    long size = slide * random.nextInt(1, 4);
    int topCount = random.nextInt(1, 6);
    JobResult result =
        SampleInput.runJob(
            random,
            (pipeline, connectors) -> {
              WindowedStream<Long, Sample> windows =
                  input
                      .readSamples("samples", pipeline, connectors)
                      .windowByKey(
                          Sample::key, Long.class, Sample::time, new Windows.Sliding(size, slide));
              WindowResultStream<Sample, WindowValue> counts =
                  windows.countDistinct(
                      "count",
                      Sample::amount,
                      Long.class,
                      (key, window, count) ->
                          new WindowValue(key, window.start(), window.end(), count));
              counts.writeAppends("counts", WindowValue.class);
              counts.getLateRecords().writeAppends("late", Sample.class);
              windows
                  .aggregateRecords(
                      "top",
                      Aggregates.selectTop(
                          topCount, Comparator.comparingLong(Sample::amount), Sample.class),
                      (key, window, top) ->
                          new WindowValue(key, window.start(), window.end(), top.hashCode()))
                  .discardLateRecords()
                  .writeAppends("top", WindowValue.class);
            });
    ToLongFunction<Sample> firstEnd = sample -> (Math.floorDiv(sample.time(), slide) + 1) * slide;
    Predicate<Entry> isLate = entry -> firstEnd.applyAsLong(entry.sample()) <= entry.watermark();
    Map<Period, List<Sample>> samplesByWindow = new HashMap<>();
    for (Sample sample : input.listSamples(isLate.negate())) {
      for (long end = firstEnd.applyAsLong(sample); end - size <= sample.time(); end += slide)
        samplesByWindow
            .computeIfAbsent(new Period(sample.key(), end), _ -> new ArrayList<>())
            .add(sample);
    }
    // An encoding starts with the little-endian id.
    Comparator<Sample> order =
        Comparator.comparingLong(Sample::amount)
            .thenComparing(sample -> Long.reverseBytes(sample.id()), Long::compareUnsigned);
    List<WindowValue> expectedCounts = new ArrayList<>();
    List<WindowValue> expectedTop = new ArrayList<>();
    samplesByWindow.forEach(
        (window, samples) -> {
          long count = samples.stream().map(Sample::amount).distinct().count();
          expectedCounts.add(
              new WindowValue(window.key(), window.end() - size, window.end(), count));
          int hash = samples.stream().sorted(order).limit(topCount).toList().hashCode();
          expectedTop.add(new WindowValue(window.key(), window.end() - size, window.end(), hash));
        });
    assertRows(result, "counts", expectedCounts);
    assertRows(result, "top", expectedTop);
    assertRows(result, "late", input.listSamples(isLate));
  }
}
