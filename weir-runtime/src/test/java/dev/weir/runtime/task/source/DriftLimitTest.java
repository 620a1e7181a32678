package dev.weir.runtime.task.source;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DriftLimitTest {
  private static final long MAX_DRIFT_MILLIS = 600_000;
  private static final long REPLAY_DRIFT_MILLIS = 5_000;
  private static final long START = 1_800_000_000_000L;

  private final DriftLimit limit = new DriftLimit(MAX_DRIFT_MILLIS, START, REPLAY_DRIFT_MILLIS);

  @Example
  void growsWithThePaceUpToTheJobLimit() {
    assertThat(limit.computeReplayLimit(START, START)).isEqualTo(5_000);
    assertThat(limit.computeReplayLimit(START, START + 60_000)).isEqualTo(20_000);
    assertThat(limit.computeReplayLimit(START, START + 86_400_000)).isEqualTo(MAX_DRIFT_MILLIS);
  }

  @Example
  void keepsTheLeadThatAPartitionHadInTheCheckpoint() {
    assertThat(limit.computeReplayLimit(START + 120_000, START)).isEqualTo(125_000);
  }

  @Example
  void firstStartHasOnlyTheJobLimit() {
    DriftLimit firstLimit = new DriftLimit(MAX_DRIFT_MILLIS, Long.MIN_VALUE, REPLAY_DRIFT_MILLIS);
    assertThat(firstLimit.computeReplayLimit(START, START)).isEqualTo(MAX_DRIFT_MILLIS);
    assertThat(firstLimit.computeReportStep(START, true)).isEqualTo(MAX_DRIFT_MILLIS / 4);
  }

  @Property(seed = "1")
  void paceIsReportedBeforeAnyPartitionNeedsIt(
      @ForAll long restoredWatermark, @ForAll long partitionWatermark, @ForAll long paceWatermark) {
    long limitMillis =
        new DriftLimit(MAX_DRIFT_MILLIS, restoredWatermark, REPLAY_DRIFT_MILLIS)
            .computeReplayLimit(partitionWatermark, paceWatermark);
    assertThat(limitMillis).isBetween(REPLAY_DRIFT_MILLIS, MAX_DRIFT_MILLIS);
    assertThat(
            new DriftLimit(MAX_DRIFT_MILLIS, restoredWatermark, REPLAY_DRIFT_MILLIS)
                .computeReportStep(paceWatermark, true))
        .isLessThan(limitMillis);
  }
}
