package dev.weir.runtime.task.source;

import static dev.weir.api.source.EventTime.NO_CLOCK;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class IdleTrackerTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private IdleTracker tracker = new IdleTracker(Duration.ofSeconds(3), false, 0);

  @Test
  void timeoutEndsAtTheConfirmationOfTheEnd() {
    confirmEnd(2, 4);
    assertThat(tracker.isIdle(4 * SECOND)).isFalse();
    confirmEnd(3, 4);
    assertThat(tracker.isIdle(4 * SECOND)).isTrue();
  }

  @Test
  void partitionThatIsNoLongerReadStopsBeingIdle() {
    confirmEnd(3, 3);
    assertThat(tracker.isIdle(14 * SECOND)).isFalse();
  }

  @Test
  void adoptsOnlyClocksThatPrecedeTheConfirmation() {
    confirmEnd(3, 3);
    assertThat(tracker.passBarrier(100, 4 * SECOND)).isEqualTo(100);
    assertThat(tracker.passBarrier(400, 5 * SECOND)).isEqualTo(NO_CLOCK);
    assertThat(tracker.passBarrier(500, 6 * SECOND)).isEqualTo(NO_CLOCK);
    confirmEnd(5, 7);
    assertThat(tracker.passBarrier(600, 7 * SECOND)).isEqualTo(500);
  }

  @Test
  void neverPassesAPartitionThatHasReturned() {
    confirmEnd(3, 3);
    tracker.passBarrier(100, 4 * SECOND);
    tracker.passBarrier(400, 5 * SECOND);
    confirmEnd(4, 6);
    assertThat(tracker.passBarrier(200, 6 * SECOND)).isEqualTo(200);
  }

  @Test
  void restoredPartitionRemainsIdleUntilItsNextRecord() {
    tracker = new IdleTracker(Duration.ofSeconds(3), true, 0);
    assertThat(tracker.isIdle(0)).isFalse();
    confirmEnd(1, 1);
    assertThat(tracker.isIdle(SECOND)).isTrue();
    tracker.recordBacklog(1, 2 * SECOND);
    assertThat(tracker.passBarrier(100, 2 * SECOND)).isEqualTo(NO_CLOCK);
  }

  @Test
  void timeoutStartsAgainAfterAnOutage() {
    confirmEnd(3, 3);
    tracker.recordEnd(Optional.empty(), 50 * SECOND);
    confirmEnd(51, 51);
    assertThat(tracker.isIdle(51 * SECOND)).isFalse();
    confirmEnd(53, 53);
    assertThat(tracker.isIdle(53 * SECOND)).isTrue();
  }

  @Test
  void timeoutStartsAgainAfterAnOutageInWhichTheReaderReportsFetching() {
    confirmEnd(1, 1);
    for (long second = 2; second <= 6; second++) tracker.recordBacklog(0, second * SECOND);
    confirmEnd(7, 7);
    assertThat(tracker.isIdle(7 * SECOND)).isFalse();
    confirmEnd(9, 9);
    assertThat(tracker.isIdle(9 * SECOND)).isTrue();
  }

  @Test
  void timeoutStartsAgainAfterATimeWithoutReads() {
    confirmEnd(1, 1);
    confirmEnd(90, 90);
    assertThat(tracker.isIdle(90 * SECOND)).isFalse();
    confirmEnd(93, 93);
    assertThat(tracker.isIdle(93 * SECOND)).isTrue();
  }

  @Test
  void restoredPartitionRemainsIdleOnlyIfItsReaderOpensInTime() {
    for (long seconds : new long[] {2, 90}) {
      tracker = new IdleTracker(Duration.ofSeconds(3), true, 0);
      for (long second = 0; second < seconds; second++) tracker.recordBacklog(0, second * SECOND);
      confirmEnd(seconds, seconds);
      assertThat(tracker.isIdle(seconds * SECOND)).isEqualTo(seconds == 2);
    }
  }

  private void confirmEnd(long confirmationSeconds, long nowSeconds) {
    Duration age = Duration.ofSeconds(nowSeconds - confirmationSeconds);
    tracker.recordEnd(Optional.of(age), nowSeconds * SECOND);
  }
}
