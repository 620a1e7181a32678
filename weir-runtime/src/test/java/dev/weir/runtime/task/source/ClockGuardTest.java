package dev.weir.runtime.task.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.control.ClockJumpDecisions;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A record is written as {@code CLOCK} or {@code CLOCK/TIMESTAMP}, in milliseconds. Its outcome is
 * {@code A} for applied, {@code R} for rejected, or {@code H} for a halt.
 */
class ClockGuardTest {
  private record Sample(long clockValue, long timestamp) {}

  private static final EventTime<Sample> EVENT_TIME =
      EventTime.fromClock(Sample::clockValue, Duration.ZERO)
          .withClockConfirmation(Duration.ofMillis(10))
          .withClockLimits(Duration.ofMillis(100), Duration.ofMillis(500))
          .withFutureLimit(Sample::timestamp, Duration.ofMillis(50));

  @ParameterizedTest
  @CsvSource({
    "0, 1000 500 499, AAH",
    "0, 1100 1110, AA",
    "0, 1101 1110 1111, AAH",
    "0, 9000 1001 9010, AAA",
    "0, 9000 1100, AA",
    "1989, 2000 2010, AH",
    "1990, 2000 2010, AA",
    "2100, 2000 2010, AA",
    "2101, 2000 2010, AH",
    "0, 1101/1101, H",
    "0, 1101/1100, A",
    "0, 1100/1101, A",
    "0, 1050 1150/1150, AA",
    "0, 1050 1151/1151, AH",
    "1949, 2000/2000, H",
    "1950, 2000/2000, A",
    "2000, 2000 3000/3000, AH",
  })
  void haltsAtEachLimit(long nowMillis, String records, String expectedOutcomes) {
    assertThat(checkRecords(nowMillis, Map.of(), "1000 1000 1000 " + records))
        .isEqualTo("AAA" + expectedOutcomes);
  }

  @ParameterizedTest
  @CsvSource({
    "9000/9000 1000 1001 501 500, AAAAH",
    "1000 9000/9000 1001 501 500, AAAAH",
    "1 1000 1001 501 500, AAAAH",
    "1000 1 1001 501 500, AAAAH",
    "1000 1001 9000 1002, AAAA",
    "1000 1001 9000/9000, AAH",
    "1000 1001 499, AAH",
  })
  void checksNoRecordBeforeTheThird(String records, String expectedOutcomes) {
    assertThat(checkRecords(0, Map.of(), records)).isEqualTo(expectedOutcomes);
  }

  @Test
  void appliesDecisionOnRecordThatWouldNotHalt() {
    Map<String, Boolean> decisions = Map.of("0:0", false, "0:3", false, "1:2", false, "0:4", true);

    assertThat(checkRecords(0, decisions, "9000 1000 1001 1002 1")).isEqualTo("RAARA");
  }

  @Test
  void rejectedThirdRecordStartsNoClock() {
    assertThat(checkRecords(0, Map.of("0:2", false), "1000 2000 2000 1000 500")).isEqualTo("AARAA");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2000})
  void rejectsOnlyViolationsInRangeAtAnyWallClockTime(long nowMillis) {
    Map<String, Boolean> decisions = Map.of(formatRange(1200, 2010), false);

    assertThat(
            checkRecords(
                nowMillis,
                decisions,
                "1200 1000 1000 2000 2010 2005/2005 1100 1110 1200 1210 1220"))
        .isEqualTo("AAAARRAAAAA");
  }

  @Test
  void prefersRecordDecisionAndThenShortestRange() {
    Map<String, Boolean> decisions =
        Map.of(formatRange(1, 99), false, formatRange(10, 20), true, "0:5", false);

    assertThat(checkRecords(0, decisions, "1000 1000 9 10 20 20 99 100")).isEqualTo("AARAARRH");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "0:x",
        "1..2",
        "2027-01-04..2027-01-05",
        "2027-01-05T00:00:00Z..2027-01-04T00:00:00Z"
      })
  void refusesMalformedDecision(String key) {
    assertThatThrownBy(() -> ClockJumpDecisions.checkKey(key))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(key);
  }

  private static String formatRange(long fromMillis, long toMillis) {
    return Instant.ofEpochMilli(fromMillis) + ".." + Instant.ofEpochMilli(toMillis);
  }

  private static String checkRecords(
      long nowMillis, Map<String, Boolean> decisions, String records) {
    PartitionClock clock =
        new PartitionClock(
            new PartitionState(
                new PartitionPosition(0, 0, false, ""),
                EventTime.NO_CLOCK,
                Long.MIN_VALUE,
                null,
                null),
            EVENT_TIME);
    ClockGuard<Sample> guard =
        new ClockGuard<>(
            EVENT_TIME, clock, new ClockJumpDecisions(decisions), "0", () -> nowMillis);
    StringBuilder outcomes = new StringBuilder();
    for (String text : records.split(" ", -1)) {
      String[] times = (text + "/0").split("/", -1);
      Sample sample = new Sample(Long.parseLong(times[0]), Long.parseLong(times[1]));
      ClockGuard.Refusal refusal =
          guard.checkRecord(outcomes.length(), sample, sample.clockValue());
      if (refusal == null) clock.applyValue(sample.clockValue());
      else clock.clearRun();
      outcomes.append(refusal == null ? 'A' : refusal.haltsJob() ? 'H' : 'R');
    }
    return outcomes.toString();
  }
}
