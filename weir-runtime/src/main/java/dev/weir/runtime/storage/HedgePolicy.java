package dev.weir.runtime.storage;

import java.time.Duration;
import java.util.Arrays;

/**
 * Decides when a slow request gets a <em>hedge</em>, which is a concurrent second attempt: after
 * twice the median latency of recent requests, or twice the latest if that is longer, and only if
 * the budget has a token. The delay grows as the budget is spent, so that ordinary variation of the
 * latency leaves tokens for a fault. Thread-safe. See journal/snapshot-stores.md.
 *
 * <p>Invariant: only a hedge that wins returns its request's tokens. A store that is slow for all
 * requests therefore gets one hedge for {@link #REQUESTS_PER_TOKEN} requests once the budget is
 * spent, and a store with a frozen part gets as many as are needed.
 */
final class HedgePolicy {
  static final int MAX_TOKEN_COUNT = 16;
  static final int REQUESTS_PER_TOKEN = 10;

  /** Each time this many tokens are spent, the delay grows by one expected latency. */
  private static final double TOKENS_PER_LATENCY = 2;

  /** A shorter delay would measure the pauses of this process. */
  private static final Duration MIN_DELAY = Duration.ofMillis(50);

  private static final Duration INITIAL_LATENCY = Duration.ofMillis(500);
  private static final int SAMPLE_COUNT = 15;

  /** Transferring this many bytes is assumed to take as long as an empty request. */
  private static final double BYTES_PER_LATENCY = 1 << 20;

  /** The latest latencies, scaled to an empty request. */
  private final double[] sampleNanos = new double[SAMPLE_COUNT];

  private int nextSampleIndex;

  /** The tokens, times {@link #REQUESTS_PER_TOKEN}. */
  private int balance = MAX_TOKEN_COUNT * REQUESTS_PER_TOKEN;

  HedgePolicy() {
    Arrays.fill(sampleNanos, (double) INITIAL_LATENCY.toNanos());
  }

  synchronized long computeDelayNanos(long byteCount) {
    double[] sortedNanos = sampleNanos.clone();
    Arrays.sort(sortedNanos);
    double latestNanos = sampleNanos[Math.floorMod(nextSampleIndex - 1, SAMPLE_COUNT)];
    double expectedNanos =
        Math.max(latestNanos, sortedNanos[SAMPLE_COUNT / 2]) * computeScale(byteCount);
    double spentTokenCount = MAX_TOKEN_COUNT - (double) balance / REQUESTS_PER_TOKEN;
    double latencyCount = 2 + spentTokenCount / TOKENS_PER_LATENCY;
    return Math.max(MIN_DELAY.toNanos(), Math.round(latencyCount * expectedNanos));
  }

  synchronized boolean tryTakeToken() {
    if (balance < REQUESTS_PER_TOKEN) return false;
    balance -= REQUESTS_PER_TOKEN;
    return true;
  }

  /** {@code latencyNanos} is that of the successful attempt alone. */
  synchronized void recordSuccess(long byteCount, long latencyNanos, int returnedTokenCount) {
    balance += 1 + returnedTokenCount * REQUESTS_PER_TOKEN;
    balance = Math.min(balance, MAX_TOKEN_COUNT * REQUESTS_PER_TOKEN);
    sampleNanos[nextSampleIndex] = (double) latencyNanos / computeScale(byteCount);
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
  }

  private static double computeScale(long byteCount) {
    return 1 + (double) byteCount / BYTES_PER_LATENCY;
  }
}
