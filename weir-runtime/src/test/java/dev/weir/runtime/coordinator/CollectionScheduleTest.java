package dev.weir.runtime.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CollectionScheduleTest {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final CollectionSchedule schedule = new CollectionSchedule(0);

  @Test
  void idlesNineTimesAsLongAsACollectionAndAtMostAMinute() {
    assertThat(schedule.isDue(1, 0)).isTrue();
    schedule.recordStart(1, 0);
    schedule.recordEnd(SECOND_NANOS);
    assertThat(schedule.isDue(2, 9 * SECOND_NANOS)).isFalse();
    assertThat(schedule.isDue(2, 10 * SECOND_NANOS)).isTrue();
    schedule.recordStart(2, 10 * SECOND_NANOS);
    schedule.recordEnd(100 * SECOND_NANOS);
    assertThat(schedule.isDue(3, 160 * SECOND_NANOS)).isTrue();
  }

  @Test
  void endsTheIdleTimeAfterTenCheckpoints() {
    schedule.recordStart(100, 0);
    schedule.recordEnd(5 * SECOND_NANOS);
    assertThat(schedule.isDue(109, 6 * SECOND_NANOS)).isFalse();
    assertThat(schedule.isDue(110, 6 * SECOND_NANOS)).isTrue();
  }
}
