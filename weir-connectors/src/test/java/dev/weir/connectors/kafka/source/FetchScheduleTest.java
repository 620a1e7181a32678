package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.FetchSchedule.INTERVAL_MILLIS;
import static dev.weir.connectors.kafka.source.FetchSchedule.LEAD_MILLIS;
import static dev.weir.connectors.kafka.source.FetchSchedule.MAX_INTERVAL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FetchScheduleTest {
  /** {@code maxAgeMillis} is the longest time from a fetch to the barrier that follows it. */
  private record Outcome(double fetchesPerSecond, long maxAgeMillis) {}

  @ParameterizedTest
  @CsvSource({"200, 5", "500, 6", "1000, 3", "2000, 2.5", "60000, 1.7"})
  void fetchesRarelyAndShortlyBeforeEachRegularBarrier(long gapMillis, double maxFetchesPerSecond) {
    Outcome outcome = simulateBarriers(() -> gapMillis);
    assertThat(outcome.fetchesPerSecond()).isLessThanOrEqualTo(maxFetchesPerSecond);
    assertThat(outcome.maxAgeMillis()).isEqualTo(LEAD_MILLIS);
  }

  @Test
  void keepsAgeWithinAnIntervalAndAHalfWhileBarriersJitter() {
    SplittableRandom random = new SplittableRandom(1);
    Outcome outcome = simulateBarriers(() -> random.nextLong(900, 1100));
    assertThat(outcome.fetchesPerSecond()).isLessThan(4);
    assertThat(outcome.maxAgeMillis()).isLessThanOrEqualTo(INTERVAL_MILLIS + LEAD_MILLIS);
  }

  @Test
  void boundsAgeAndRateForArbitraryBarriers() {
    SplittableRandom random = new SplittableRandom(2);
    Outcome outcome = simulateBarriers(() -> random.nextLong(1, 1 << random.nextInt(2, 14)));
    assertThat(outcome.fetchesPerSecond()).isLessThan(6);
    assertThat(outcome.maxAgeMillis()).isLessThanOrEqualTo(MAX_INTERVAL_MILLIS + LEAD_MILLIS);
  }

  private static Outcome simulateBarriers(LongSupplier gapsMillis) {
    FetchSchedule schedule = new FetchSchedule();
    long nowMillis = 0;
    long sendMillis = 0;
    long measuredMillis = 0;
    long fetchCount = 0;
    long maxAgeMillis = 0;
    for (int index = -5; index < 1000; index++) {
      long barrierMillis = nowMillis + gapsMillis.getAsLong();
      while (Math.max(nowMillis, schedule.computeDueMillis(sendMillis)) < barrierMillis) {
        sendMillis = Math.max(nowMillis, schedule.computeDueMillis(sendMillis));
        if (index >= 0) fetchCount++;
      }
      if (index >= 0) {
        maxAgeMillis = Math.max(maxAgeMillis, barrierMillis - sendMillis);
        measuredMillis += barrierMillis - nowMillis;
      }
      nowMillis = barrierMillis;
      schedule.recordBarrier(nowMillis);
    }
    return new Outcome(1000.0 * (double) fetchCount / (double) measuredMillis, maxAgeMillis);
  }
}
