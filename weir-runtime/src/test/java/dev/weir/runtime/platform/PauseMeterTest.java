package dev.weir.runtime.platform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.platform.PauseMeter.Counters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PauseMeterTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a signal, 950, 0, 20, 950",
    "an overloaded machine, 800, 780, 0, 20",
    "a collection that began before the sleep ended, 900, 950, 0, 0",
    "a hypervisor that delays each wake-up, 920, 0, 650, 650",
    "a hypervisor that delays other threads, 100, 0, 400, 100"
  })
  void countsOnlyTimeThatHostHasTaken(
      String cause, long delayNanos, long ownNanos, long stealNanos, long expectedNanos) {
    assertThat(
            PauseMeter.computePauseNanos(
                delayNanos, new Counters(7, 9), new Counters(7 + ownNanos, 9 + stealNanos)))
        .as(cause)
        .isEqualTo(expectedNanos);
  }
}
