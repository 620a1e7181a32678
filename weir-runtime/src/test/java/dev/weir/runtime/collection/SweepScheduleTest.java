package dev.weir.runtime.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SweepScheduleTest {
  @Test
  void pausesDoubleUpToAnHour() {
    assertThat(listSweepSeconds(12_000, _ -> 1))
        .containsExactly(15L, 30L, 60L, 120L, 240L, 480L, 960L, 1920L, 3840L, 7440L, 11_040L);
  }

  @Test
  void recoveryStartsOverWithShortPauses() {
    assertThat(listSweepSeconds(1100, second -> second < 1000 ? 1 : 2))
        .endsWith(960L, 1015L, 1030L, 1060L);
  }

  @Test
  void frequentRecoveriesNeitherPreventNorMultiplySweeps() {
    assertThat(listSweepSeconds(61, second -> second / 2)).containsExactly(15L, 30L, 45L, 60L);
  }

  private static List<Long> listSweepSeconds(long endSecond, LongUnaryOperator epochAtSecond) {
    SweepSchedule schedule = new SweepSchedule();
    return LongStream.range(0, endSecond)
        .filter(
            second ->
                schedule.takeDueSweep(
                    epochAtSecond.applyAsLong(second), TimeUnit.SECONDS.toNanos(second)))
        .boxed()
        .toList();
  }
}
