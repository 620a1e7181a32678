package dev.weir.runtime.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollectionPauseTest {
  @Test
  void collectsTwiceAMinuteUntilShortlyAfterUpgrade() {
    CollectionPause pause = new CollectionPause(0);

    assertThat(
            IntStream.range(0, 77)
                .filter(
                    second ->
                        pause.tryBeginCollection(
                            second >= 2 && second <= 70, TimeUnit.SECONDS.toNanos(second))))
        .containsExactly(0, 1, 31, 61, 75, 76);
  }
}
