package dev.weir.runtime.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.ClockAdvance;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Erasure;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitEventsTest {
  private static final CommitRecord EMPTY = new CommitRecord(7, Map.of(), List.of(), "job", 3);

  private final CommitEvents events = new CommitEvents();

  @Test
  void keepsTheLastAdvanceAtEachOffsetAndAllErasures() {
    events.addEvents(createCommit(1, 2, 100));
    events.addEvents(createCommit(1, 5, 200));
    events.addEvents(createCommit(1, 5, 300));
    List<Erasure> erasures = List.of(new Erasure("meters", "1"), new Erasure("meters", "2"));
    erasures.forEach(erasure -> events.addEvents(EMPTY.withEvents(List.of(), List.of(erasure))));

    assertThat(events.applyTo(EMPTY))
        .isEqualTo(
            EMPTY.withEvents(
                List.of(new ClockAdvance("0", 2, 100), new ClockAdvance("0", 5, 300)), erasures));
  }

  @Test
  void limitsOnlyAdvancesAtNewOffsets() {
    int checkpointCount = 0;
    for (;
        checkpointCount < 100 && events.hasRoomFor(createCommit(2000, checkpointCount, 1));
        checkpointCount++) events.addEvents(createCommit(2000, checkpointCount, 1));

    assertThat(checkpointCount).isEqualTo(3);
    events.addEvents(createCommit(20_000, 9, 1));
    assertThat(events.hasRoomFor(createCommit(20_000, 9, 2))).isTrue();
  }

  private static CommitRecord createCommit(int partitionCount, long offset, long clock) {
    return EMPTY.withEvents(
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> new ClockAdvance(Integer.toString(partition), offset, clock))
            .toList(),
        List.of());
  }
}
