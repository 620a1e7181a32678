package dev.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ReadLimitTest {
  private final ReadLimit limit = new ReadLimit();

  @Property(seed = "1", tries = 100)
  void staysNearTheSizeOfPacedReadsAfterABacklog(@ForAll @IntRange(min = 1, max = 500) int count) {
    readBacklog(false);
    assertThat(limit.getRecordCount()).isEqualTo(ReadLimit.MAX_RECORD_COUNT);
    for (int index = 0; index < 20; index++) limit.recordRead(count, 0, false, false);
    assertThat(limit.getRecordCount()).isBetween(count, 4 * count);
  }

  @Example
  void doesNotGrowWhileEachReadExhaustsTheCredit() {
    int initialCount = limit.getRecordCount();
    readBacklog(true);
    assertThat(limit.getRecordCount()).isEqualTo(initialCount);
  }

  @Example
  void fallsToOneRecordAfterOverdraftsAndRecovers() {
    readBacklog(false);
    for (int index = 0; index < 6; index++) limit.recordRead(limit.getRecordCount(), 0, true, true);
    assertThat(limit.getRecordCount()).isEqualTo(1);
    readBacklog(false);
    assertThat(limit.getRecordCount()).isEqualTo(ReadLimit.MAX_RECORD_COUNT);
  }

  @Example
  void halvesAfterASlowReadButNotAfterAnEmptyOne() {
    int initialCount = limit.getRecordCount();
    limit.recordRead(0, 0, false, false);
    limit.recordRead(initialCount, 1_000_000_000, false, false);
    assertThat(limit.getRecordCount()).isEqualTo(initialCount / 2);
  }

  private void readBacklog(boolean isBlocked) {
    for (int index = 0; index < 20; index++)
      limit.recordRead(limit.getRecordCount(), 0, isBlocked, false);
  }
}
