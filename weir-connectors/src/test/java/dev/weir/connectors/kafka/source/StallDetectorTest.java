package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.StallDetector.MIN_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private final StallDetector detector = new StallDetector();
  private long nowMillis;

  @Test
  void doublesTimeoutUntilStalledPartitionGetsRecords() {
    assertStallsAfter(MIN_TIMEOUT_MILLIS);
    assertStallsAfter(2 * MIN_TIMEOUT_MILLIS);
    detector.recordFetch(1);
    assertStallsAfter(4 * MIN_TIMEOUT_MILLIS);
    detector.recordFetch(0);
    assertStallsAfter(MIN_TIMEOUT_MILLIS);
  }

  private void assertStallsAfter(long timeoutMillis) {
    detector.resetPartition(0);
    assertThat(detector.detectStall(0, nowMillis)).isFalse();
    nowMillis += timeoutMillis;
    assertThat(detector.detectStall(0, nowMillis - 1)).isFalse();
    assertThat(detector.detectStall(0, nowMillis)).isTrue();
  }
}
