package dev.weir.runtime.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final Duration LATENCY = Duration.ofMillis(400);
  private static final AttemptId ATTEMPT = new AttemptId("job", 2);
  private static final Report.IntakeChanged AT_TARGET =
      new Report.IntakeChanged(ATTEMPT, true, false, false, 0);
  private static final Report.IntakeChanged CAUGHT_UP =
      new Report.IntakeChanged(ATTEMPT, true, true, false, 0);

  private final CheckpointSchedule schedule = new CheckpointSchedule(INTERVAL, LATENCY, true, 2);

  @Test
  void firstAttemptUsesTheWholeInterval() {
    CheckpointSchedule first = new CheckpointSchedule(INTERVAL, Duration.ZERO, false, 1);
    assertThat(first.recordStart(0)).isEqualTo(INTERVAL);
    assertThat(first.computeBacklogFraction(Duration.ofDays(1))).isEqualTo(1);
    first.recordIntake(0, AT_TARGET);
    assertThat(first.isDue(1, 0, false)).isFalse();
    assertThat(first.recordTrigger(0)).isEqualTo(INTERVAL);
  }

  @Test
  void firstCheckpointIsDueOnceAllWorkersHaveReachedTheReplayTarget() {
    assertThat(schedule.computeBacklogFraction(LATENCY.multipliedBy(6))).isEqualTo(0.25);
    assertThat(schedule.computeBacklogFraction(Duration.ofSeconds(-5))).isEqualTo(1);
    schedule.recordStart(0);
    schedule.recordIntake(0, AT_TARGET);
    assertThat(schedule.isDue(1, 10, false)).isFalse();

    schedule.recordIntake(1, AT_TARGET);
    assertThat(schedule.isDue(1, 10, false)).isTrue();
    schedule.recordTrigger(10);
    assertThat(schedule.isDue(2, 10, false)).isFalse();
  }

  @Test
  void slowReplayDelaysTheFirstCheckpointByAtMostOneLatency() {
    assertThat(schedule.recordStart(0)).isEqualTo(LATENCY);
    assertThat(schedule.isDue(1, LATENCY.toNanos() - 1, false)).isFalse();
    assertThat(schedule.isDue(1, LATENCY.toNanos(), false)).isTrue();
    assertThat(new CheckpointSchedule(INTERVAL, Duration.ofMinutes(5), true, 2).recordStart(0))
        .isEqualTo(INTERVAL);
  }

  @Test
  void longIntervalDoesNotDelayTheFirstCheckpointOfANewLeader() {
    assertThat(new CheckpointSchedule(Duration.ofHours(1), Duration.ZERO, true, 2).recordStart(0))
        .hasSeconds(1);
  }

  @Test
  void intervalsDoubleWhileReplayIsBehind() {
    schedule.recordStart(0);
    List<Long> intervalSeconds = new ArrayList<>();
    for (Duration now = Duration.ofSeconds(1); intervalSeconds.size() < 6; ) {
      Duration interval = schedule.recordTrigger(now.toNanos());
      intervalSeconds.add(interval.toSeconds());
      now = now.plus(interval);
    }
    assertThat(intervalSeconds).containsExactly(1L, 2L, 4L, 8L, 10L, 10L);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 5, 900, 100, 1", // The configured interval
    "40, 5, 900, 100, 10", // A quarter of the backlog
    "400, 2, 900, 100, 20", // Ten latencies
    "400, 5, 90, 100, 3", // A thirtieth of the sink's timeout
    "400, 5, 900, 4, 4", // The time since the start
    "400, 5, 9000, 100, 30"
  })
  void backlogLengthensTheInterval(
      int backlogSeconds,
      int latencySeconds,
      int timeoutSeconds,
      int runningSeconds,
      int expectedSeconds) {
    CheckpointSchedule behind = new CheckpointSchedule(Duration.ofSeconds(1), LATENCY, true, 1);
    behind.recordStart(-Duration.ofSeconds(runningSeconds).toNanos());
    behind.recordTrigger(0);
    behind.recordBacklog(
        Duration.ofSeconds(backlogSeconds),
        Duration.ofSeconds(latencySeconds),
        Duration.ofSeconds(timeoutSeconds));

    long dueNanos = Duration.ofSeconds(expectedSeconds).toNanos();
    assertThat(behind.isDue(2, dueNanos - 1, false)).isFalse();
    assertThat(behind.isDue(2, dueNanos, false)).isTrue();
  }

  @Test
  void requestAndCatchingUpEndTheLongerInterval() {
    schedule.recordStart(-Duration.ofHours(1).toNanos());
    schedule.recordBacklog(Duration.ofHours(1), Duration.ofMinutes(1), Duration.ofHours(1));
    schedule.recordTrigger(0);
    schedule.requestCheckpoint(2);
    assertThat(schedule.isDue(2, 0, false)).isTrue();

    schedule.recordTrigger(0);
    assertThat(schedule.isDue(3, INTERVAL.toNanos(), false)).isFalse();
    schedule.recordIntake(0, CAUGHT_UP);
    schedule.recordIntake(1, CAUGHT_UP);
    assertThat(schedule.isDue(3, 0, false)).isTrue();

    schedule.recordTrigger(0);
    assertThat(schedule.isDue(4, INTERVAL.toNanos(), false)).isTrue();
  }

  @Test
  void catchingUpTriggersOnceAndRestoresTheInterval() {
    schedule.recordStart(-INTERVAL.toNanos());
    schedule.recordTrigger(-1);
    schedule.recordIntake(0, CAUGHT_UP);
    assertThat(schedule.isDue(1, 0, false)).isFalse();

    schedule.recordIntake(1, CAUGHT_UP);
    assertThat(schedule.isDue(1, 0, false)).isTrue();
    assertThat(schedule.recordTrigger(0)).isEqualTo(INTERVAL);
    assertThat(schedule.isDue(2, INTERVAL.toNanos() - 1, false)).isFalse();
    assertThat(schedule.isDue(2, INTERVAL.toNanos(), false)).isTrue();
  }

  @Test
  void endOfInputMakesNoFurtherCheckpointDueWhileKeysArePending() {
    schedule.recordStart(0);
    for (int worker = 0; worker < 2; worker++)
      schedule.recordIntake(worker, new Report.IntakeChanged(ATTEMPT, true, true, true, 0));
    schedule.recordTrigger(0);

    assertThat(schedule.isDue(2, 0, /* hasPendingKeys= */ true)).isFalse();
    assertThat(schedule.isDue(2, 0, /* hasPendingKeys= */ false)).isTrue();
  }
}
