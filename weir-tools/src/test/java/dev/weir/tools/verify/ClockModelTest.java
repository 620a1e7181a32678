package dev.weir.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Reading;
import dev.weir.tools.io.VerificationException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are seconds after {@link #START}. The allowed delay is 30 s. */
class ClockModelTest {
  private static final long START = 1_799_078_400_000L;
  private static final long NOW = 10_000;

  private ClockModel model = createModel(START - 30_000, 60);
  private long offset;

  @ParameterizedTest
  @CsvSource({
    "follows progress, 0 60 120 90, 0 60 120 120",
    "ignores a stray record, 0 3300 15, 0 0 15",
    "empties the run on progress, 0 3300 15 3360, 0 0 15 15",
    "keeps the run without progress, 0 3300 0 3360, 0 0 0 3360",
    "confirms a gap at exactly the confirmation, 0 1000 1059 1060, 0 0 0 1060",
    "applies the confirming record again, 0 1000 1120, 0 0 1120",
    "starts the next run with the confirming record, 0 1000 2000 3000, 0 0 1060 2060",
    "counts from the earliest record, 0 3300 1000, 0 0 1060",
  })
  void computesClock(String name, String receivedTimes, String expectedClocks) {
    List<Long> clocks = parseTimes(receivedTimes).stream().map(this::applyHeartbeat).toList();

    assertThat(clocks).as(name).isEqualTo(parseTimes(expectedClocks));
  }

  @Test
  void followsMaximumWithoutConfirmation() {
    model = createModel(START - 30_000, 0);

    assertThat(LongStream.of(0, 3300, 15, 3301).map(this::applyHeartbeat))
        .containsExactly(0L, 3300L, 3300L, 3301L);
  }

  @Test
  void appliesRuleToFirstRecordOfNewPartition() {
    model = createModel(START - 30_000, 60);

    assertThat(LongStream.of(3300, 15).map(this::applyHeartbeat)).containsExactly(0L, 15L);
  }

  @Test
  void rejectsRecordAndEmptiesRunOnDecision() {
    model = createModel(START - 30_000, 60, "0:0=reject", "0:3=reject");

    assertThat(model.applyRecord(Reading.createHeartbeat(toMillis(9000)), offset++)).isFalse();
    assertThat(LongStream.of(0, 1000, 1060, 1070).map(this::applyHeartbeat)).containsOnly(0L);
  }

  @ParameterizedTest
  @CsvSource({
    "0 0 -86400, -86401, before the clock",
    "0 10061, 10121, moves the clock",
  })
  void requiresDecisionOnRecordThatHalts(String earlierTimes, long receivedAt, String cause) {
    parseTimes(earlierTimes).forEach(this::applyHeartbeat);

    assertThatThrownBy(() -> applyHeartbeat(receivedAt))
        .isInstanceOf(VerificationException.class)
        .hasMessageContainingAll("partition=0 offset=" + (offset - 1), cause);
  }

  @ParameterizedTest
  @CsvSource({
    "900000 0 15, 15",
    "0 900000 15, 15",
    "0 15 900000, 15",
    "-900000 0 15, 15",
    "0 15 30, 30"
  })
  void startsAtMedianOfFirstThreeValues(String receivedTimes, long expectedClock) {
    model = createModel(Long.MIN_VALUE, 60);
    List<Long> times = parseTimes(receivedTimes);
    times.subList(0, 2).forEach(this::applyHeartbeat);

    assertThat(model.getWatermark()).isEqualTo(Long.MIN_VALUE);
    assertThat(applyHeartbeat(times.getLast())).isEqualTo(expectedClock);
  }

  @Test
  void rejectedThirdRecordStartsNoClock() {
    model = createModel(Long.MIN_VALUE, 60, formatRange(-90_000, -90_000, "reject"));
    LongStream.of(0, 15, -90_000).forEach(this::applyHeartbeat);

    assertThat(model.getWatermark()).isEqualTo(Long.MIN_VALUE);
    assertThat(applyHeartbeat(10)).isEqualTo(10);
  }

  @Test
  void removesUnsetDecisions() {
    ClockDecisions decisions =
        new ClockDecisions(
            List.of(
                "0:1=reject",
                "0:1=unset",
                formatRange(0, 9, "accept"),
                formatRange(1, 2, "reject"),
                formatRange(1, 2, "unset")));

    assertThat(decisions.findRecordDecision(0, 1)).isEqualTo(ClockDecisions.Decision.NONE);
    assertThat(decisions.findRangeDecision(toMillis(1))).isEqualTo(ClockDecisions.Decision.ACCEPT);
  }

  @Test
  void appliesShortestRangeToRecordsThatExceedLimit() {
    model =
        createModel(
            START - 30_000,
            60,
            formatRange(5000, 9000, "reject"),
            formatRange(8000, 8100, "accept"));

    assertThat(
            LongStream.of(5000, 0, 5000, 5060, 5120, 8000, 8060, 8070)
                .mapToObj(
                    time -> model.applyRecord(Reading.createHeartbeat(toMillis(time)), offset++)))
        .containsExactly(true, true, true, false, true, true, true, true);
    assertThat(applyHeartbeat(0)).isEqualTo(8070);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0:1",
        "0:1=skip",
        "1..2=accept",
        "2027-01-02T00:00:00Z..2027-01-01T00:00:00Z=accept"
      })
  void refusesMalformedDecision(String value) {
    assertThatThrownBy(() -> new ClockDecisions(List.of(value)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(value);
  }

  @Test
  void acceptsLongGapThatEndsInPresent() {
    assertThat(LongStream.of(0, NOW + 60, NOW + 120).map(this::applyHeartbeat))
        .containsExactly(0L, 0L, NOW + 120);
  }

  @Test
  void requiresDecisionOnFutureReadingUnlessRunPrecedesIt() {
    Reading reading = new Reading(1, 1, toMillis(NOW + 305), toMillis(NOW + 320), 1);
    applyHeartbeat(0);

    assertThatThrownBy(() -> model.applyRecord(reading, 1)).hasMessageContaining("future reading");
    applyHeartbeat(NOW + 300);
    assertThat(model.applyRecord(reading, 2)).isTrue();
  }

  /** Returns the clock after the heartbeat. */
  private long applyHeartbeat(long receivedAt) {
    model.applyRecord(Reading.createHeartbeat(toMillis(receivedAt)), offset++);
    return (model.getWatermark() - START) / 1000 + 30;
  }

  private static ClockModel createModel(long watermark, long confirmation, String... decisions) {
    return new ClockModel(0, watermark, createRules(confirmation, decisions), toMillis(NOW));
  }

  private static Rules createRules(long confirmation, String... decisions) {
    return new Rules(
        ZoneOffset.UTC,
        Duration.ofSeconds(30),
        Duration.ofDays(1),
        Duration.ofSeconds(confirmation),
        Duration.ofHours(1),
        /* hasIdleTimeout= */ false,
        1000,
        Map.of(),
        new ClockDecisions(List.of(decisions)));
  }

  private static String formatRange(long from, long to, String action) {
    return "%s..%s=%s"
        .formatted(
            Instant.ofEpochMilli(toMillis(from)), Instant.ofEpochMilli(toMillis(to)), action);
  }

  private static List<Long> parseTimes(String text) {
    return Stream.of(text.split(" ", -1)).map(Long::valueOf).toList();
  }

  private static long toMillis(long seconds) {
    return START + seconds * 1000;
  }
}
