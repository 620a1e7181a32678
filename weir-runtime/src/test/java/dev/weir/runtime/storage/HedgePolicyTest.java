package dev.weir.runtime.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
  private static final long LATENCY_NANOS = MILLISECONDS.toNanos(100);

  private final HedgePolicy policy = new HedgePolicy();

  @Test
  void waitsForTwiceTheMedianAndLongerForMoreBytes() {
    for (int index = 0; index < 100; index++) {
      policy.recordSuccess(0, index % 4 == 0 ? 50 * LATENCY_NANOS : LATENCY_NANOS, 0);
    }
    assertThat(policy.computeDelayNanos(0)).isEqualTo(2 * LATENCY_NANOS);
    assertThat(policy.computeDelayNanos(3 << 20)).isEqualTo(8 * LATENCY_NANOS);
  }

  @Test
  void boundsHedgesWhileEachRequestIsSlowerThanTheLast() {
    int requestCount = 100;
    int hedgeCount = 0;
    for (int index = 0; index < requestCount; index++) {
      int tokenCount = 0;
      while (policy.tryTakeToken()) tokenCount++;
      policy.recordSuccess(0, policy.computeDelayNanos(0), tokenCount);
      hedgeCount += tokenCount;
    }
    assertThat(hedgeCount)
        .isLessThanOrEqualTo(
            HedgePolicy.MAX_TOKEN_COUNT + requestCount / HedgePolicy.REQUESTS_PER_TOKEN);
  }

  @Test
  void keepsItsTokensWhileHalfOfAllAttemptsHang() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 1000; index++) {
      int tokenCount = 0;
      for (; random.nextBoolean(); tokenCount++) assertThat(policy.tryTakeToken()).isTrue();
      policy.recordSuccess(0, LATENCY_NANOS, tokenCount);
    }
  }
}
