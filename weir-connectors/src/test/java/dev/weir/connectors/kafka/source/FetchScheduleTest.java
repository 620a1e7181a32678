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

  @ParameterizedTest
  @CsvSource({"1000, 50, 2", "1000, 51, 3", "2000, 50, 2", "2000, 51, 2.5"})
  void omitsFetchOnlyIfRecordsAreReadQuickly(
      long gapMillis, long drainMillis, double fetchesPerSecond) {
    Outcome outcome = simulateBarriers(() -> gapMillis, drainMillis);
    assertThat(outcome.fetchesPerSecond()).isBetween(fetchesPerSecond, fetchesPerSecond + 0.01);
    assertThat(outcome.maxAgeMillis()).isEqualTo(LEAD_MILLIS);
  }

  @Test
  void omitsNoFetchAfterBacklogOrUnreadRecords() {
    FetchSchedule schedule = new FetchSchedule();
    for (int index = -5; index <= 4; index++) schedule.recordBarrier(1000L * index, false);
    assertThat(schedule.computeDueMillis(4500)).isEqualTo(4900);
    schedule.recordFetch(4500, /* hasBacklog= */ true);
    assertThat(schedule.computeDueMillis(4500)).isEqualTo(4700);

    for (int index = 5; index <= 12; index++) schedule.recordBarrier(1000L * index, false);
    assertThat(schedule.computeDueMillis(12_500)).isEqualTo(12_900);
    schedule.recordBarrier(13_000, /* hasQueuedRecords= */ true);
    assertThat(schedule.computeDueMillis(13_500)).isEqualTo(13_700);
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

  /** Returns the worse figures of a fast and a slow reader. */
  private static Outcome simulateBarriers(LongSupplier gapsMillis) {
    Outcome slow = simulateBarriers(gapsMillis, LEAD_MILLIS);
    Outcome fast = simulateBarriers(gapsMillis, 0);
    return new Outcome(
        Math.max(slow.fetchesPerSecond(), fast.fetchesPerSecond()),
        Math.max(slow.maxAgeMillis(), fast.maxAgeMillis()));
  }

  private static Outcome simulateBarriers(LongSupplier gapsMillis, long drainMillis) {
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
        schedule.recordFetch(sendMillis, false);
        schedule.recordDrain(sendMillis + drainMillis);
        if (index >= 0) fetchCount++;
      }
      if (index >= 0) {
        maxAgeMillis = Math.max(maxAgeMillis, barrierMillis - sendMillis);
        measuredMillis += barrierMillis - nowMillis;
      }
      nowMillis = barrierMillis;
      schedule.recordBarrier(nowMillis, false);
    }
    return new Outcome(1000.0 * (double) fetchCount / (double) measuredMillis, maxAgeMillis);
  }
}
