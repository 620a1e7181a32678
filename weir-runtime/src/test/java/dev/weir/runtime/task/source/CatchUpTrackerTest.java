package dev.weir.runtime.task.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpTrackerTest {
  private final CatchUpTracker tracker = new CatchUpTracker(2, 100, 0);

  @Test
  void needsEveryPartitionWithinTheTolerance() {
    assertThat(tracker.isCaughtUp(0)).isFalse();
    tracker.recordCaughtUp(0, 10);
    assertThat(tracker.isCaughtUp(10)).isFalse();
    tracker.recordCaughtUp(1, 50);
    assertThat(tracker.isCaughtUp(109)).isTrue();
    assertThat(tracker.isCaughtUp(110)).isFalse();
    tracker.recordCaughtUp(0, 120);
    assertThat(tracker.isCaughtUp(120)).isTrue();
  }

  @Test
  void endedPartitionNeverFallsBehind() {
    tracker.recordEnd(0);
    tracker.recordCaughtUp(1, 1_000_000);
    assertThat(tracker.isCaughtUp(1_000_000)).isTrue();
  }
}
