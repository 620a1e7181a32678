package dev.weir.runtime.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RereadScheduleTest {
  @Test
  void dailyBackupsReadEachCopyOnceAWeekInSimilarShares() {
    long dayMillis = RereadSchedule.PERIOD_MILLIS / 7;
    List<String> ids = new Random(1).longs(700).mapToObj(Long::toHexString).toList();
    List<List<String>> idsByDay =
        LongStream.range(20_000, 20_007)
            .mapToObj(
                day ->
                    ids.stream()
                        .filter(
                            id -> RereadSchedule.isDue(id, day * dayMillis, (day + 1) * dayMillis))
                        .toList())
            .toList();

    assertThat(idsByDay.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(IntStream.range(0, 7).map(day -> idsByDay.get(day).size()))
        .allMatch(count -> count < 150);
  }
}
