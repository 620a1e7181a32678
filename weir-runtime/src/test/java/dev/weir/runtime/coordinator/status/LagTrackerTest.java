package dev.weir.runtime.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.coordinator.context.JobHistory;
import dev.weir.runtime.protocol.AttemptMetrics.InputSample;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class LagTrackerTest {
  private static final int STEP_MILLIS = 500;
  private static final int STEP_COUNT = 400;
  private static final int CHECKPOINT_STEPS = 10;
  private static final int FAILOVER_STEPS = 12;
  private static final long WORKER_CLOCK_START_MILLIS = -987_654_321;

  private long nowMillis;

  /**
   * The job reads at 40% of the mean rate of an input whose rate changes every 20 s. Twice, a
   * leader with another clock takes over.
   */
  @Property(tries = 200, seed = "17")
  void matchesAgeOfOldestUnpublishedRecordAcrossLeadersWithSkewedClocks(
      @ForAll long seed, @ForAll @LongRange(min = -3_600_000, max = 3_600_000) long skewMillis)
      throws Exception {
    long[] endOffsets = generateEndOffsets(new Random(seed));
    nowMillis = 0;
    long leaderSkewMillis = 0;
    LagTracker tracker = new LagTracker(() -> nowMillis, 1);
    CheckpointRef published = new CheckpointRef(0, null, "", 0);
    long publishedOffset = 0;
    tracker.recordPublished(published, createSources(0));
    for (int step = 1; step < STEP_COUNT; step++) {
      if (step % 150 == 0) {
        JobMonitor.Document stored =
            new JobMonitor.Document(
                1,
                "job",
                new JobHistory.State(List.of(), List.of(), List.of(), List.of()),
                tracker.captureState(true, List.of()));
        leaderSkewMillis += skewMillis;
        long newSkewMillis = leaderSkewMillis;
        tracker = new LagTracker(() -> nowMillis + newSkewMillis, published.checkpoint() + 1);
        tracker.restoreState(
            JobMonitor.FORMAT
                .decodeDocument("key", JobMonitor.FORMAT.encodeDocument(stored))
                .lag());
        tracker.recordPublished(published, createSources(publishedOffset));
        step += FAILOVER_STEPS;
      }
      nowMillis = (long) step * STEP_MILLIS;
      tracker.recordSamples(
          List.of(
              new InputSample(
                  "worker",
                  WORKER_CLOCK_START_MILLIS + nowMillis,
                  Map.of("input", List.of(new EndOffset(0, endOffsets[step], 0))))));
      if (step % CHECKPOINT_STEPS == 0) {
        publishedOffset = Math.min(endOffsets[step], publishedOffset + 400 * CHECKPOINT_STEPS);
        published =
            new CheckpointRef(published.checkpoint() + 1, null, "", nowMillis + leaderSkewMillis);
        tracker.recordPublished(published, createSources(publishedOffset));
      }
      int appendStep = 0;
      while (appendStep < step && endOffsets[appendStep] <= publishedOffset) appendStep++;
      assertThat(tracker.computeLagMillis(published))
          .as("step=%d", step)
          .isCloseTo(
              (long) (step - appendStep) * STEP_MILLIS,
              within((long) CHECKPOINT_STEPS * STEP_MILLIS));
    }
  }

  /** The first location has an unread backlog, and both locations start at offset 0. */
  @Example
  void forgetsRecordsBeyondALowerEnd() {
    LagTracker tracker = new LagTracker(() -> nowMillis, 1);
    publishOffset(tracker, 0, 0);
    reportEnd(tracker, 1000, 100);
    reportEnd(tracker, 60_000, 1);

    assertThat(publishOffset(tracker, 61_000, 0)).as("lag of an unread record").isPositive();
    reportEnd(tracker, 62_000, 1);
    assertThat(publishOffset(tracker, 62_000, 1)).isZero();
    reportEnd(tracker, 63_000, 10);
    assertThat(publishOffset(tracker, 70_000, 1)).isEqualTo(8000);
  }

  @Example
  void countsBacklogAfterTheLeadersClockIsSetBack() {
    LagTracker tracker = new LagTracker(() -> nowMillis, 1);
    publishOffset(tracker, 3_600_000, 0);
    reportEnd(tracker, 3_601_000, 10);
    tracker.checkClock(0, 1);
    nowMillis = 1000;
    tracker.checkClock(0, 1);
    reportEnd(tracker, 2000, 20);
    reportEnd(tracker, 22_000, 1000);

    assertThat(publishOffset(tracker, 22_000, 20)).isCloseTo(20_000, within(100L));
  }

  @Example
  void continuesLagOfWaitingJobThroughClockStepsOfANewLeader() {
    LagTracker tracker = new LagTracker(() -> nowMillis, 1);
    tracker.restoreState(new LagTracker.State(Map.of(), Map.of("worker", 0L), Map.of(), null));
    publishOffset(tracker, 1000, 0);

    for (long stepMillis : List.of(0L, 3_600_000L, -3_600_000L, -3_600_000L)) {
      nowMillis = stepMillis == 0 ? 16_000 : nowMillis + stepMillis;
      tracker.checkClock(16_000, 1001);
      tracker.alignClock(List.of(new InputSample("worker", 16_000, Map.of())));
    }

    assertThat(tracker.computeLagMillis(new CheckpointRef(1000, null, "", 1000))).isEqualTo(15_000);
  }

  @Example
  void keepsTheAgeOfRecordsBelowALowerEnd() {
    LagTracker tracker = new LagTracker(() -> nowMillis, 1);
    publishOffset(tracker, 0, 0);
    reportEnd(tracker, 1000, 100);
    reportEnd(tracker, 60_000, 90);

    assertThat(publishOffset(tracker, 61_000, 50)).isBetween(60_000L, 61_000L);
  }

  @Example
  void forgetsTheOffsetsOfARelocatedSourceThatReportsNoEnds() {
    LagTracker tracker = new LagTracker(() -> nowMillis, 1);
    publishOffset(tracker, 0, 100);

    assertThat(publishOffset(tracker, 60_000, 1)).isZero();
  }

  @Example
  void keepsTheBacklogOfAnEarlierCheckpointForASlowerSink() {
    LagTracker tracker = new LagTracker(() -> nowMillis, 1);
    publishOffset(tracker, 0, 0);
    reportEnd(tracker, 1_000, 100);
    reportEnd(tracker, 30_000, 100);
    long lagMillis = publishOffset(tracker, 30_000, 10);
    assertThat(lagMillis).isGreaterThanOrEqualTo(29_000);

    assertThat(publishOffset(tracker, 35_000, 100)).isZero();
    tracker.dropLagsBefore(30_000);

    assertThat(tracker.findEarlierLagMillis(30_000)).contains(lagMillis + 5_000);
    assertThat(tracker.findEarlierLagMillis(0)).isEmpty();

    LagTracker successor = new LagTracker(() -> nowMillis, 35_001);
    successor.restoreState(tracker.captureState(false, List.of(30_000L)));
    assertThat(successor.findEarlierLagMillis(30_000)).contains(lagMillis + 5_000);
    assertThat(successor.findEarlierLagMillis(30_001)).isEmpty();
  }

  /** Returns the lag after the publication of a checkpoint with {@code triggerMillis}. */
  private long publishOffset(LagTracker tracker, long triggerMillis, long offset) {
    nowMillis = triggerMillis;
    CheckpointRef published = new CheckpointRef(triggerMillis, null, "", triggerMillis);
    tracker.recordPublished(published, createSources(offset));
    return tracker.computeLagMillis(published);
  }

  private void reportEnd(LagTracker tracker, long millis, long offset) {
    nowMillis = millis;
    tracker.recordSamples(
        List.of(
            new InputSample(
                "worker", millis, Map.of("input", List.of(new EndOffset(0, offset, 0))))));
  }

  private static long[] generateEndOffsets(Random random) {
    long[] endOffsets = new long[STEP_COUNT];
    int recordsPerStep = 1000;
    for (int step = 1; step < STEP_COUNT; step++) {
      if (step % 40 == 0) recordsPerStep = random.nextInt(200, 1800);
      endOffsets[step] = endOffsets[step - 1] + recordsPerStep + random.nextInt(100);
    }
    return endOffsets;
  }

  private static List<SourceSnapshot> createSources(long offset) {
    return List.of(
        new SourceSnapshot(
            "input",
            List.of(
                new PartitionState(
                    new PartitionPosition(0, offset, false, ""), 0, 0, null, null))));
  }
}
