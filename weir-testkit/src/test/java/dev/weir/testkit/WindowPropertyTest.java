package dev.weir.testkit;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Aggregates;
import dev.weir.api.ConfigurationException;
import dev.weir.api.DataStream;
import dev.weir.api.Pipeline;
import dev.weir.api.WindowResultStream;
import dev.weir.api.source.EventTime;
import dev.weir.api.window.TimeWindow;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Runs two chained windows over disordered partitions, through failures, beside a plain model. */
class WindowPropertyTest {
  private static final int ALLOWED_DELAY_MILLIS = 5;

  private record Sample(int key, long time, long amount) {}

  private record Sum(int key, long start, long end, long amount) {
    /** The second window has fewer keys, so it merges the results of several tasks. */
    Sample toSample() {
      return new Sample(key % 2, end - 1, amount);
    }
  }

  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void matchesTheModel(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Windows firstWindows = selectWindows(random);
    Windows secondWindows = selectWindows(random);
    int partitionCount = random.nextInt(1, 4);
    TestInput<Sample> input = new TestInput<>(partitionCount);
    List<Sample> timelySamples = new ArrayList<>();
    List<Sample> lateSamples = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      long watermark = Long.MIN_VALUE;
      long clock = random.nextInt(-400, 0);
      for (int count = 0; count < 300; count++) {
        clock += random.nextInt(20) == 0 ? random.nextInt(60) : random.nextInt(3);
        long delay = random.nextInt(10) == 0 ? random.nextInt(40) : random.nextInt(8);
        Sample sample =
            new Sample(random.nextInt(1 + random.nextInt(8)), clock - delay, random.nextInt());
        input.addRecord(partition, sample);
        watermark = Math.max(watermark, sample.time() - ALLOWED_DELAY_MILLIS);
        (isLate(firstWindows, sample, watermark) ? lateSamples : timelySamples).add(sample);
      }
    }
    JobHarness harness =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  var first =
                      sumAmounts("first", readSamples(pipeline, connectors, input), firstWindows);
                  var second = sumAmounts("second", first.mapRecords(Sum::toSample), secondWindows);
                  first.writeAppends("first", Sum.class);
                  first.getLateRecords().writeAppends("first-late", Sample.class);
                  second.writeAppends("second", Sum.class);
                  second.getLateRecords().writeAppends("second-late", Sample.class);
                  return pipeline;
                })
            .withParallelism(random.nextInt(1, 5));
    JobResult result = (random.nextBoolean() ? harness.withFailures(seed) : harness).runJob();

    List<Sum> expectedSums = computeSums(firstWindows, timelySamples);
    assertThat(result.getRows("first-late").stream().map(WindowPropertyTest::parseSample))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(lateSamples);
    assertThat(result.getRows("first").stream().map(WindowPropertyTest::parseSum))
        .containsExactlyInAnyOrderElementsOf(expectedSums);
    assertThat(result.getRows("second-late")).isEmpty();
    assertThat(result.getRows("second").stream().map(WindowPropertyTest::parseSum))
        .containsExactlyInAnyOrderElementsOf(
            computeSums(secondWindows, expectedSums.stream().map(Sum::toSample).toList()));
  }

  @Test
  void requiresADecisionOnLateRecords() {
    TestInput<Sample> input = new TestInput<>(1);
    JobHarness harness =
        JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              sumAmounts("sums", readSamples(pipeline, connectors, input), new Windows.Sessions(1))
                  .writeAppends("sums", Sum.class);
              return pipeline;
            });
    assertThatThrownBy(harness::runJob)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("late records of the window \"sums\" have no consumer");
  }

  /** Only the merge of the second and third panes returns null. */
  @Test
  @SuppressWarnings("NullAway") // The merger violates its contract.
  void failsAtNullAccumulatorOfMergedPanes() {
    TestInput<Sample> input = new TestInput<>(1);
    long[] amounts = {5, 1, 2, 7};
    for (int time = 0; time < amounts.length; time++)
      input.addRecord(0, new Sample(0, time, amounts[time]));
    JobHarness harness =
        JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              WindowResultStream<Sample, Sum> sums =
                  readSamples(pipeline, connectors, input)
                      .windowByKey(
                          Sample::key,
                          Integer.class,
                          Sample::time,
                          Windows.ofSliding(Duration.ofMillis(3), Duration.ofMillis(1)))
                      .aggregateRecords(
                          "sums",
                          Aggregates.reduceRecords(
                              Long.class,
                              0L,
                              Sample::amount,
                              (first, second) -> first + second == 3 ? null : first + second),
                          (key, _, amount) -> new Sum(key, 0, 0, amount));
              sums.writeAppends("sums", Sum.class);
              sums.getLateRecords().writeAppends("late", Sample.class);
              return pipeline;
            });
    assertThatThrownBy(harness::runJob).hasStackTraceContaining("mergeAccumulators returned null");
  }

  @Test
  void refusesInvalidWindows() {
    Duration second = Duration.ofSeconds(1);
    assertThatThrownBy(() -> Windows.ofSliding(second, Duration.ofMillis(300)))
        .hasMessageContaining("size=1000ms and slide=300ms");
    assertThatThrownBy(() -> Windows.ofSliding(Duration.ofDays(1), second))
        .hasMessageContaining("1 to 3600 whole slides");
    assertThatThrownBy(() -> Windows.ofTumbling(Duration.ZERO)).hasMessageContaining("positive");
    assertThatThrownBy(() -> Windows.ofSessions(Duration.ofNanos(1)))
        .hasMessageContaining("whole milliseconds");
  }

  private static DataStream<Sample> readSamples(
      Pipeline pipeline, TestConnectors connectors, TestInput<Sample> input) {
    return pipeline.readSource(
        "samples",
        connectors.getSource(input),
        EventTime.fromClock(Sample::time, Duration.ofMillis(ALLOWED_DELAY_MILLIS)));
  }

  private static WindowResultStream<Sample, Sum> sumAmounts(
      String name, DataStream<Sample> samples, Windows windows) {
    return samples
        .windowByKey(Sample::key, Integer.class, Sample::time, windows)
        .aggregateRecords(
            name,
            Aggregates.sumLongs(Sample::amount),
            (key, window, sum) -> new Sum(key, window.start(), window.end(), sum));
  }

  private static Windows selectWindows(SplittableRandom random) {
    Duration length = Duration.ofMillis(random.nextInt(1, 20));
    return switch (random.nextInt(3)) {
      case 0 -> Windows.ofTumbling(length);
      case 1 -> Windows.ofSliding(length.multipliedBy(random.nextInt(2, 6)), length);
      default -> Windows.ofSessions(length);
    };
  }

  private static boolean isLate(Windows windows, Sample sample, long watermark) {
    return windows instanceof Windows.Sliding sliding
        ? listWindows(sliding, sample.time()).stream().anyMatch(window -> window.end() <= watermark)
        : sample.time() < watermark;
  }

  private static List<TimeWindow> listWindows(Windows.Sliding sliding, long time) {
    List<TimeWindow> windows = new ArrayList<>();
    for (long start = time - sliding.sizeMillis() + 1; start <= time; start++) {
      if (start % sliding.slideMillis() == 0)
        windows.add(new TimeWindow(start, start + sliding.sizeMillis()));
    }
    return windows;
  }

  private static List<Sum> computeSums(Windows windows, List<Sample> samples) {
    List<Sum> sums = new ArrayList<>();
    samples.stream()
        .sorted(Comparator.comparingLong(Sample::time))
        .collect(groupingBy(Sample::key))
        .forEach(
            (key, keySamples) ->
                sums.addAll(
                    switch (windows) {
                      case Windows.Sliding sliding -> computeSlidingSums(sliding, key, keySamples);
                      case Windows.Sessions(long gapMillis) ->
                          computeSessionSums(gapMillis, key, keySamples);
                    }));
    return sums;
  }

  private static List<Sum> computeSlidingSums(
      Windows.Sliding sliding, int key, List<Sample> samples) {
    Map<TimeWindow, Long> amounts = new HashMap<>();
    for (Sample sample : samples) {
      for (TimeWindow window : listWindows(sliding, sample.time()))
        amounts.merge(window, sample.amount(), Long::sum);
    }
    return amounts.entrySet().stream()
        .map(entry -> new Sum(key, entry.getKey().start(), entry.getKey().end(), entry.getValue()))
        .toList();
  }

  private static List<Sum> computeSessionSums(long gapMillis, int key, List<Sample> samples) {
    List<Sum> sums = new ArrayList<>();
    for (Sample sample : samples) {
      boolean continuesSession = !sums.isEmpty() && sample.time() < sums.getLast().end();
      Sum session = continuesSession ? sums.removeLast() : new Sum(key, sample.time(), 0, 0);
      sums.add(
          new Sum(
              key, session.start(), sample.time() + gapMillis, session.amount() + sample.amount()));
    }
    return sums;
  }

  private static Sample parseSample(Map<String, Object> row) {
    return new Sample(
        ((Long) row.get("key")).intValue(), (Long) row.get("time"), (Long) row.get("amount"));
  }

  private static Sum parseSum(Map<String, Object> row) {
    return new Sum(
        ((Long) row.get("key")).intValue(),
        (Long) row.get("start"),
        (Long) row.get("end"),
        (Long) row.get("amount"));
  }
}
