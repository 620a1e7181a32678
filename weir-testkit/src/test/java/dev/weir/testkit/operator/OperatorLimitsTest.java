package dev.weir.testkit.operator;

import static dev.weir.testkit.operator.SampleInput.partitionSamples;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.DataStream;
import dev.weir.api.JobHaltedException;
import dev.weir.api.JoinResultStream;
import dev.weir.api.KeyedStream;
import dev.weir.api.StreamJoin;
import dev.weir.api.codec.Codec;
import dev.weir.testkit.operator.SampleInput.Sample;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the size and the cost of the operators' state, and what they refuse. */
class OperatorLimitsTest {
  /**
   * Each adds an operator that has one parameter. Samples with an odd id are a join's right side.
   */
  enum Operator {
    INTERVAL_JOIN,
    WINDOW_JOIN,
    AS_OF_JOIN,
    SORT,
    DEDUPLICATION,
    TOP;

    void addOperator(DataStream<Sample> samples, int seconds) {
      var all = partitionSamples(samples);
      var left = partitionSamples(samples.filterRecords(sample -> sample.id() % 2 == 0));
      var right = partitionSamples(samples.filterRecords(sample -> sample.id() % 2 == 1));
      Duration duration = ofSeconds(seconds);
      switch (this) {
        case INTERVAL_JOIN ->
            writeJoin(left.matchInterval(right, Sample::time, Sample::time, ZERO, duration));
        case WINDOW_JOIN ->
            writeJoin(left.matchWindow(right, Sample::time, Sample::time, duration));
        case AS_OF_JOIN -> writeJoin(left.matchAsOf(right, Sample::time, Sample::time, duration));
        case SORT -> writeRows(all.sortByTime("sort", Sample::time).discardLateRecords());
        case DEDUPLICATION ->
            writeRows(all.deduplicateRecords("first", Sample::time, duration).discardLateRecords());
        case TOP ->
            all.groupUntil(_ -> 0, ofSeconds(10_000))
                .<Sample>selectTop("top", 10 * seconds, Sample::id, (_, _, sample) -> sample)
                .discardLateRecords()
                .writeUpserts("rows", Sample.class, "key");
      }
    }

    SingleKeyDriver createDriver(int seconds) {
      return new SingleKeyDriver((DataStream<Sample> samples) -> addOperator(samples, seconds));
    }
  }

  private static void writeJoin(StreamJoin<Sample, Sample> join) {
    writeRows(join.<Sample>joinLeftOuter("join", (left, _) -> left).discardLateRecords());
  }

  private static void writeRows(DataStream<Sample> rows) {
    rows.writeAppends("rows", Sample.class);
  }

  @ParameterizedTest
  @EnumSource
  void keepsOnlyTheRecordsOfItsRetention(Operator operator) {
    SingleKeyDriver driver = operator.createDriver(2);
    for (int id = 0; id < 2000; id++) {
      driver.advanceWatermark(id * 100L - 500);
      driver.processRecord(new Sample(id, 0, id * 100L, 0));
      // The delay, the retention and one cleanup step hold 35 records of less than 80 bytes.
      assertThat(driver.countStoredBytes()).isBetween(1L, 35L * 80);
    }
    driver.advanceWatermark(10_000_000);
    assertThat(driver.countStoredBytes()).isZero();
  }

  /** Quadratic work would multiply the accessed bytes by 64. */
  @ParameterizedTest
  @EnumSource
  void takesAboutLinearWorkForEqualTimesWithoutOffsets(Operator operator) {
    assertThat(countAccessedBytes(operator, 8000))
        .isLessThan(20 * countAccessedBytes(operator, 1000));
  }

  private static long countAccessedBytes(Operator operator, int recordCount) {
    SingleKeyDriver driver = operator.createDriver(recordCount / 20);
    for (int index = 0; index < recordCount; index++) {
      // Each record comes twice. The right side is too late to match, and is scanned by no left
      // one.
      long id = index / 2;
      driver.processRecord(new Sample(id, 0, id % 2 * 1_000_000, 0));
    }
    driver.advanceWatermark(Long.MAX_VALUE);
    return driver.accessedByteCount;
  }

  @ParameterizedTest
  @EnumSource
  void refusesAnUpgradeThatItsSavedRecordsCannotServe(Operator operator) {
    assertThat(canUpgrade(operator, 2)).isTrue();
    assertThat(canUpgrade(operator, 3))
        .isEqualTo(operator == Operator.SORT || operator == Operator.DEDUPLICATION);
  }

  private static boolean canUpgrade(Operator operator, int newSeconds) {
    Map<String, Codec<?>> newCodecs = operator.createDriver(newSeconds).codecsByState;
    return operator.createDriver(2).codecsByState.entrySet().stream()
        .allMatch(
            saved ->
                Objects.requireNonNull(newCodecs.get(saved.getKey()))
                    .canReadSchema(saved.getValue().getSchema()));
  }

  /** Saved jobs have these bytes, so a change needs a new schema and a migration. */
  @Test
  void keepsTheStoredFormatOfARecord() {
    SingleKeyDriver driver = Operator.SORT.createDriver(1);
    driver.advanceWatermark(1);
    driver.processRecord(new Sample(1, 2, 3, 4));
    String header = "0001391522";
    String key = "80000000000000030000000802b8ce096f8cc1a600";
    String value = "04040100000000000000020000000000000003000000000000000400000000000000";
    assertThat(driver.formatValueState("records")).isEqualTo(header + key + value);
  }

  /** The change of {@code start} stands for an upgrade. */
  @Test
  void haltsInsteadOfExpiringAKeyWhoseStartHasMoved() {
    long[] start = {0};
    SingleKeyDriver driver =
        new SingleKeyDriver(
            (DataStream<Sample> samples) ->
                partitionSamples(samples)
                    .groupUntil(_ -> start[0], ofSeconds(10))
                    .<Sample>selectTop("top", 1, Sample::id, (_, _, sample) -> sample)
                    .discardLateRecords()
                    .writeUpserts("rows", Sample.class, "key"));
    driver.processRecord(new Sample(0, 0, 0, 0));
    start[0] = 1;
    assertThatThrownBy(() -> driver.advanceWatermark(10_000))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("saved with end=10000, but groupUntil now gives it end=10001");
    assertThat(driver.countStoredBytes()).isPositive();
  }

  @Test
  void requiresADecisionOnLateRecords() {
    assertRefused(
        samples -> writeRows(samples.sortByTime("sort", Sample::time)),
        "late records of the sort \"sort\" have no consumer");
    assertRefused(
        samples -> {
          JoinResultStream<Sample, Sample, Sample> results =
              samples
                  .matchAsOf(samples, Sample::time, Sample::time)
                  .joinInner("join", (left, _) -> left);
          writeRows(results.unionWith(results.getLateLeftRecords()));
        },
        "write getLateRightRecords() to an output");
    assertRefused(
        samples ->
            samples
                .groupUntil(_ -> 0, ofSeconds(1))
                .<Sample>selectTop("top", 1, Sample::id, (_, _, sample) -> sample)
                .writeUpserts("rows", Sample.class, "key"),
        "late records of the grouping \"top\" have no consumer");
  }

  @Test
  void refusesInvalidParameters() {
    assertRefused(
        samples -> samples.matchInterval(samples, Sample::time, Sample::time, ofSeconds(1), ZERO),
        "Invalid upper=PT0S: expected at least 1000ms");
    assertRefused(
        samples -> samples.matchWindow(samples, Sample::time, Sample::time, Duration.ofNanos(1)),
        "Invalid size=PT0.000000001S: expected whole milliseconds");
    assertRefused(
        samples -> samples.deduplicateRecords("first", Sample::time, ofSeconds(Long.MAX_VALUE)),
        "at most 365000 days");
    assertRefused(
        samples ->
            samples.groupUnbounded().selectTop("top", 0, Sample::id, (_, _, sample) -> sample),
        "Invalid count=0");
  }

  @Test
  void failsAtATimeThatItsTimerCannotFollow() {
    SingleKeyDriver driver = Operator.SORT.createDriver(1);
    assertThatThrownBy(() -> driver.processRecord(new Sample(0, 0, Long.MAX_VALUE, 0)))
        .hasMessageContaining("The time selector returned time=" + Long.MAX_VALUE);
  }

  private static void assertRefused(Consumer<KeyedStream<Long, Sample>> builder, String message) {
    assertThatThrownBy(
            () ->
                new SingleKeyDriver(
                    (DataStream<Sample> input) -> builder.accept(partitionSamples(input))))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(message);
  }
}
