package dev.weir.runtime.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.protocol.Timeouts;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

final class LagTrendTest {
  private static final long INTERVAL_MILLIS = 2_000;

  private final LagTrend trend = new LagTrend();

  @Test
  void catchesUpThroughoutFallingLagThatRisesBetweenPublications() {
    assertThat(findEndOfCatchUpMillis(millis -> 62_000 - millis)).isEqualTo(60_000);
  }

  @Test
  void stopsCatchingUpAfterTwoWindowsOfSteadyLag() {
    assertThat(findEndOfCatchUpMillis(_ -> 6_000)).isBetween(9_000L, 10_000L);
  }

  @Test
  void stopsCatchingUpWhileLagRises() {
    assertThat(findEndOfCatchUpMillis(millis -> 4_000 + millis / 2)).isLessThan(15_000);
  }

  /** {@code backlog} gives the lag just after a publication at a time. Over 2 s is a high one. */
  private long findEndOfCatchUpMillis(LongUnaryOperator backlog) {
    for (long millis = 0; millis < 600_000; millis += Timeouts.TICK.toMillis()) {
      long ageMillis = millis % INTERVAL_MILLIS;
      long lagMillis = backlog.applyAsLong(millis - ageMillis) + ageMillis;
      trend.recordLag(lagMillis > 2_000, lagMillis, INTERVAL_MILLIS);
      if (!trend.isCatchingUp()) return millis;
    }
    return Long.MAX_VALUE;
  }
}
