package dev.weir.runtime.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
  private static final long LATENCY_NANOS = MILLISECONDS.toNanos(100);

  private final HedgePolicy policy = new HedgePolicy();

  @Test
  void waitsForTwiceTheMedianOrTheLatestAndLongerForMoreBytes() {
    for (int index = 0; index < 100; index++) {
      policy.recordSuccess(0, index % 4 == 0 ? 50 * LATENCY_NANOS : LATENCY_NANOS, 0);
    }
    policy.recordSuccess(0, 1, 0);
    assertThat(policy.computeDelayNanos(0)).isEqualTo(2 * LATENCY_NANOS);
    assertThat(policy.computeDelayNanos(3 << 20)).isEqualTo(8 * LATENCY_NANOS);
    policy.recordSuccess(0, 30 * LATENCY_NANOS, 0);
    assertThat(policy.computeDelayNanos(0)).isEqualTo(60 * LATENCY_NANOS);
  }

  @Test
  void boundsHedgesThatLose() {
    int requestCount = 100;
    int hedgeCount = 0;
    for (int index = 0; index < requestCount; index++) {
      if (policy.tryTakeToken()) hedgeCount++;
      policy.recordSuccess(0, LATENCY_NANOS, 0);
    }
    int earnedCount = requestCount / HedgePolicy.REQUESTS_PER_TOKEN;
    assertThat(hedgeCount).isBetween(earnedCount, HedgePolicy.MAX_TOKEN_COUNT + earnedCount);
  }

  /** A quarter of these latencies exceed twice the median, and every hedge loses. */
  @Test
  void keepsTokensThroughOrdinaryVariationOfTheLatency() {
    Random random = new Random(1);
    for (int index = 0; index < 10_000; index++) {
      long latencyNanos = Math.round(LATENCY_NANOS * random.nextExponential());
      if (latencyNanos > policy.computeDelayNanos(0)) assertThat(policy.tryTakeToken()).isTrue();
      policy.recordSuccess(0, latencyNanos, 0);
    }
  }

  @Test
  void permitsAnyNumberOfHedgesThatWin() {
    for (int index = 0; index < 1000; index++) {
      assertThat(policy.tryTakeToken()).isTrue();
      policy.recordSuccess(0, LATENCY_NANOS, 1);
    }
  }
}
