package dev.weir.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class LoginBackoffTest {
  private static final LoginBackoff.Limits LIMITS = new LoginBackoff.Limits(100, 500);
  private static final String ADDRESS = "broker:9098";

  private final LoginBackoff backoff = new LoginBackoff();

  @Test
  void doublesDelayUpToMaximumUntilLoginSucceeds() {
    for (long maxDelayMillis : new long[] {100, 200, 400, 500, 500}) {
      backoff.recordRefusal(ADDRESS, LIMITS, 0);
      assertThat(backoff.reserveAttempt(ADDRESS, 0)).isBetween(maxDelayMillis / 2, maxDelayMillis);
    }
    assertThat(backoff.reserveAttempt("other:9098", 0)).isZero();
    backoff.recordLogin(ADDRESS);
    assertThat(backoff.reserveAttempt(ADDRESS, 0)).isZero();
  }

  @Test
  void admitsOneAttemptInEachRandomDelay() {
    backoff.recordRefusal(ADDRESS, LIMITS, 0);
    Set<Long> delays = new HashSet<>();
    for (long nowMillis = 100; nowMillis <= 10_000; nowMillis += 100) {
      assertThat(backoff.reserveAttempt(ADDRESS, nowMillis)).isZero();
      delays.add(backoff.reserveAttempt(ADDRESS, nowMillis));
    }
    assertThat(delays).hasSizeGreaterThan(1).allMatch(delay -> delay >= 50 && delay <= 100);
  }
}
