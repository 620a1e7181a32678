package dev.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PendingCreditsTest {
  /** The clock overflows during each test. */
  private static final long START_NANOS = Long.MAX_VALUE;

  private final PendingCredits credits = new PendingCredits(START_NANOS);

  @Test
  void answersEachRequestOnceIfNothingIsDeferred() {
    credits.addRequest(0);
    assertThat(credits.pollDueRequest(computeNanos(1))).isTrue();
    assertThat(credits.pollDueRequest(computeNanos(1))).isFalse();
  }

  @Test
  void holdsRequestUntilRemainingRecordsFitRecentRate() {
    credits.addRequest(100);
    credits.countProcessedRecords(49, computeNanos(1));
    assertThat(credits.pollDueRequest(computeNanos(1))).isFalse();
    credits.countProcessedRecords(1, computeNanos(1));
    assertThat(credits.pollDueRequest(computeNanos(1))).isTrue();
  }

  @Test
  void answersRequestBehindFewDeferredRecords() {
    credits.addRequest(8);
    assertThat(credits.pollDueRequest(computeNanos(1))).isTrue();
  }

  @Test
  void forgetsEarlierRate() {
    credits.addRequest(2000);
    credits.countProcessedRecords(2000, computeNanos(1));
    assertThat(credits.pollDueRequest(computeNanos(1))).isTrue();
    credits.addRequest(9);
    assertThat(credits.pollDueRequest(computeNanos(11))).isFalse();
    credits.countProcessedRecords(9, computeNanos(12));
    assertThat(credits.pollDueRequest(computeNanos(100_000))).isTrue();
  }

  private static long computeNanos(int elapsedSeconds) {
    return START_NANOS + Duration.ofSeconds(elapsedSeconds).toNanos();
  }
}
