package dev.weir.runtime.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Report;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckpointScheduleTest {
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final Report.IntakeChanged CAUGHT_UP =
      new Report.IntakeChanged(new AttemptId("job", 2), true, false, 0);

  private final CheckpointSchedule schedule = new CheckpointSchedule(INTERVAL, 2);

  @Test
  void firstAttemptUsesTheWholeInterval() {
    assertThat(schedule.recordStart(0, false, Duration.ZERO)).isEqualTo(INTERVAL);
    assertThat(schedule.recordTrigger(0)).isEqualTo(INTERVAL);
  }

  @Test
  void intervalsDoubleWhileReplayIsBehind() {
    assertThat(schedule.recordStart(0, true, Duration.ZERO)).hasMillis(500);
    assertThat(Stream.generate(() -> schedule.recordTrigger(0).toSeconds()).limit(6))
        .containsExactly(1L, 2L, 4L, 8L, 10L, 10L);
  }

  @Test
  void longIntervalDoesNotDelayTheFirstCheckpointOfARecovery() {
    assertThat(new CheckpointSchedule(Duration.ofHours(1), 2).recordStart(0, true, Duration.ZERO))
        .hasMillis(500);
  }

  @Test
  void slowCheckpointsLengthenTheFirstIntervalOfARecovery() {
    assertThat(schedule.recordStart(0, true, Duration.ofMillis(1_200))).hasMillis(500);
    assertThat(schedule.recordStart(0, true, Duration.ofSeconds(6))).hasSeconds(2);
    assertThat(schedule.recordTrigger(0)).hasSeconds(4);
    assertThat(schedule.recordStart(0, true, Duration.ofMinutes(5))).isEqualTo(INTERVAL);
  }

  @Test
  void catchingUpTriggersOnceAndRestoresTheInterval() {
    schedule.recordStart(0, true, Duration.ZERO);
    schedule.recordIntake(0, CAUGHT_UP);
    assertThat(schedule.isDue(1, 0)).isFalse();

    schedule.recordIntake(1, CAUGHT_UP);
    assertThat(schedule.isDue(1, 0)).isTrue();
    assertThat(schedule.recordTrigger(0)).isEqualTo(INTERVAL);
    assertThat(schedule.isDue(2, INTERVAL.toNanos() - 1)).isFalse();
    assertThat(schedule.isDue(2, INTERVAL.toNanos())).isTrue();
  }
}
