package dev.weir.runtime.task.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.RecordJson;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionClockTest {
  private static final PartitionPosition POSITION = new PartitionPosition(0, 0, false, "");
  private static final PartitionState NEW_JOB =
      new PartitionState(POSITION, EventTime.NO_CLOCK, Long.MIN_VALUE, null, null);

  /** The clock is saved and restored before each record. */
  @ParameterizedTest
  @CsvSource({
    "60, 100 160 161 90, 100 160 161 161, 0",
    "60, 100 161 101, 100 100 101, 1",
    "60, 100 500 101 560, 100 100 101 101, 2",
    "60, 100 500 100 559 560, 100 100 100 100 560, 2",
    "60, 100 500 620, 100 100 620, 1",
    "60, 100 500 621 681, 100 100 560 681, 2",
    "60, 100 900 500, 100 100 560, 1",
    "0, 100 900 500 901, 100 900 900 901, 0",
  })
  void followsOnlyConfirmedJumps(
      long confirmation, String values, String expectedClocks, int expectedAheadCount)
      throws IOException {
    PartitionState state = NEW_JOB;
    List<Long> clocks = new ArrayList<>();
    int aheadCount = 0;
    for (long value : parseValues(values)) {
      PartitionClock clock = new PartitionClock(state, createEventTime(30, confirmation, 1000));
      if (clock.applyValue(value)) aheadCount++;
      clocks.add(clock.getClock());
      assertThat(clock.getWatermark()).isEqualTo(clock.getClock() - 30);
      assertThat(clock.getExpiryLimit()).isEqualTo(clock.getClock() - 1030);
      state =
          RecordJson.decodeRecord(
              RecordJson.prependHeader("", RecordJson.encodeRecord(clock.captureState(POSITION))),
              "",
              PartitionState.class);
    }

    assertThat(clocks).isEqualTo(parseValues(expectedClocks));
    assertThat(aheadCount).isEqualTo(expectedAheadCount);
  }

  /** The clock is saved and restored before each record. Zero stands for no clock. */
  @ParameterizedTest
  @CsvSource({
    "60, 100 110 120, 0 0 120",
    "60, 9000 100 110 120, 0 0 110 120",
    "60, 100 9000 110 120, 0 0 110 120",
    "60, 100 110 9000 120, 0 0 110 120",
    "60, 1 500 510, 0 0 510",
    "60, 500 510 1, 0 0 500",
    "0, 9000 100 110 105, 0 0 110 110",
  })
  void startsAtMedianOfFirstThreeValuesUnderClockLimits(
      long confirmation, String values, String expectedClocks) {
    EventTime<Long> eventTime =
        createEventTime(30, confirmation, 1000)
            .withClockLimits(Duration.ofHours(1), Duration.ofHours(1));
    PartitionState state = NEW_JOB;
    List<Long> clocks = new ArrayList<>();
    for (long value : parseValues(values)) {
      PartitionClock clock = new PartitionClock(state, eventTime);
      clock.applyValue(EventTime.NO_CLOCK);
      clock.applyValue(value);
      state = clock.captureState(POSITION);
      boolean hasClock = state.clock() != EventTime.NO_CLOCK;
      clocks.add(hasClock ? state.clock() : 0);
      assertThat(state.watermark()).isEqualTo(hasClock ? state.clock() - 30 : Long.MIN_VALUE);
    }

    assertThat(clocks).isEqualTo(parseValues(expectedClocks));
  }

  @Test
  void startsNewPartitionAtJobWatermarkPlusAllowedDelay() {
    PartitionClock clock =
        new PartitionClock(
            new PartitionState(POSITION, EventTime.NO_CLOCK, 100, null, null),
            createEventTime(30, 60, 1000));

    assertThat(clock.applyValue(191)).isTrue();
    assertThat(clock.getClock()).isEqualTo(130);
    assertThat(clock.getWatermark()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"9223372036854775807, -5000", "30, -9223372036854775800"})
  void watermarkDoesNotWrapAround(long delay, long value) {
    PartitionClock clock = new PartitionClock(NEW_JOB, createEventTime(delay, 0, 1000));

    clock.applyValue(value);

    assertThat(clock.getWatermark()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void refusesNegativeAllowedDelay() {
    assertThatThrownBy(() -> createEventTime(-1, 0, 0)).hasMessageContaining("allowedDelay");
  }

  @Test
  void movesNothingBackWhenParametersChange() {
    Random random = new Random(1);
    PartitionState previous = NEW_JOB;
    for (int step = 0; step < 20_000; step++) {
      int delay = random.nextInt(200);
      int retention = random.nextInt(2000);
      PartitionClock clock =
          new PartitionClock(previous, createEventTime(delay, 30L * random.nextInt(4), retention));
      clock.applyValue(20L * step + random.nextInt(-300, 300));
      PartitionState state = clock.captureState(POSITION);

      assertThat(state.clock()).isGreaterThanOrEqualTo(previous.clock());
      assertThat(state.watermark())
          .isEqualTo(Math.max(previous.watermark(), state.clock() - delay));
      assertThat(state.getExpiryLimit())
          .isEqualTo(Math.max(previous.getExpiryLimit(), state.watermark() - retention));
      previous = state;
    }
  }

  private static EventTime<Long> createEventTime(long delay, long confirmation, long retention) {
    return EventTime.<Long>fromClock(value -> value, Duration.ofMillis(delay))
        .withClockConfirmation(Duration.ofMillis(confirmation))
        .withRetention(Duration.ofMillis(retention));
  }

  private static List<Long> parseValues(String text) {
    return Stream.of(text.split(" ")).map(Long::valueOf).toList();
  }
}
