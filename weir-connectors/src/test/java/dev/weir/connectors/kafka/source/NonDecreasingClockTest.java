package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class NonDecreasingClockTest {
  private long wallMillis = 5000;
  private long monotonicMillis = 1;

  @Test
  void advancesThroughABackwardStepAndASuspension() {
    NonDecreasingClock clock = new NonDecreasingClock(() -> wallMillis, () -> monotonicMillis);
    assertThat(clock.getEpochMillis()).isEqualTo(5000);
    monotonicMillis += 700;
    wallMillis -= 100;
    assertThat(clock.getEpochMillis()).isEqualTo(5700);
    wallMillis = 9000;
    assertThat(clock.getEpochMillis()).isEqualTo(9000);
  }
}
