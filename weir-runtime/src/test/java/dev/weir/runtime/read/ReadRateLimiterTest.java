package dev.weir.runtime.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ReadRateLimiterTest {
  private final AtomicLong nanos = new AtomicLong(Long.MAX_VALUE - 5_000_000_000L);
  private final ReadRateLimiter limiter = new ReadRateLimiter(1000, nanos::get);

  @Test
  void admitsRateAndOneBurstWhateverIsOffered() {
    assertThat(countAdmitted(10_000, 1_000_000)).isEqualTo(10_000);
    nanos.addAndGet(60_000_000_000L);
    assertThat(countAdmitted(100_000, 100_000)).isEqualTo(10_250);
  }

  private int countAdmitted(int readCount, long intervalNanos) {
    int admittedCount = 0;
    for (int index = 0; index < readCount; index++) {
      if (limiter.tryAdmitRead()) admittedCount++;
      nanos.addAndGet(intervalNanos);
    }
    return admittedCount;
  }
}
