package dev.weir.runtime.task.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.exchange.Pace;
import dev.weir.runtime.exchange.RecordPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionCursorTest {
  private static final PartitionPosition START = new PartitionPosition(0, 0, false, "");
  private static final DriftLimit DRIFT_LIMIT = new DriftLimit(100, Long.MIN_VALUE, 10);

  private PartitionCursor<Long> cursor = createCursor(Duration.ZERO);

  private static PartitionCursor<Long> createCursor(Duration allowedDelay) {
    return restoreCursor(allowedDelay, EventTime.NO_CLOCK, Long.MIN_VALUE);
  }

  @SuppressWarnings("NullAway") // No record is invalid, so the side outputs are unused.
  private static PartitionCursor<Long> restoreCursor(
      Duration allowedDelay, long clock, long watermark) {
    return new PartitionCursor<>(
        new PartitionState(START, clock, watermark, null, null),
        "0",
        EventTime.<Long>fromClock(time -> time, allowedDelay),
        new ClockJumpDecisions(Map.of()),
        () -> 0,
        () -> 0,
        new RecordPosition(),
        _ -> {},
        null);
  }

  @Test
  void driftExcludesTheAllowedDelay() throws IOException {
    cursor = createCursor(Duration.ofMillis(600));
    readClocks(ReadStatus.AVAILABLE, 1000);
    Pace delayedPace = cursor.getPace();
    assertThat(cursor.isTooFarAhead(new Pace(300, 900), DRIFT_LIMIT)).isFalse();
    assertThat(cursor.isTooFarAhead(new Pace(299, 899), DRIFT_LIMIT)).isTrue();

    cursor = createCursor(Duration.ZERO);
    readClocks(ReadStatus.AVAILABLE, 1100);
    assertThat(cursor.isTooFarAhead(delayedPace, DRIFT_LIMIT)).isFalse();
    readClocks(ReadStatus.AVAILABLE, 1101);
    assertThat(cursor.isTooFarAhead(delayedPace, DRIFT_LIMIT)).isTrue();
  }

  @Test
  void earlyRecordWithinTheAllowedDelayCausesNoPause() throws IOException {
    readClocks(ReadStatus.AVAILABLE, 1000);
    var pace = cursor.getPace();

    cursor = createCursor(Duration.ofMillis(600));
    readClocks(ReadStatus.AVAILABLE, 1000, 1700);
    assertThat(cursor.isTooFarAhead(pace, DRIFT_LIMIT)).isFalse();
    readClocks(ReadStatus.AVAILABLE, 1701);
    assertThat(cursor.isTooFarAhead(pace, DRIFT_LIMIT)).isTrue();
  }

  @Test
  void replayLimitGrowsAfterAnAllowedDelayWasRaised() throws IOException {
    DriftLimit limit = new DriftLimit(100, 1000, 10);
    cursor = restoreCursor(Duration.ofDays(1), 1000, 1000);
    readClocks(ReadStatus.AVAILABLE, 2000);
    var pace = cursor.getPace();

    for (Duration allowedDelay : List.of(Duration.ofDays(1), Duration.ZERO)) {
      cursor = restoreCursor(allowedDelay, 1000, 1000);
      readClocks(ReadStatus.AVAILABLE, 2100);
      assertThat(cursor.isTooFarAhead(pace, limit)).isFalse();
    }
    readClocks(ReadStatus.AVAILABLE, 2101);
    assertThat(cursor.isTooFarAhead(pace, limit)).isTrue();
  }

  @Test
  void holdsOthersBackOnlyWhileItHasABacklog() throws IOException {
    readClocks(ReadStatus.FETCHING);
    assertThat(cursor.getPace()).isEqualTo(Pace.UNKNOWN);
    readClocks(ReadStatus.CAUGHT_UP);
    assertThat(cursor.getPace()).isEqualTo(Pace.NO_BACKLOG);
    readClocks(ReadStatus.AVAILABLE, 1000);
    assertThat(cursor.getPace()).isEqualTo(new Pace(1000, 1000));
  }

  @Test
  void partitionWithNoEventTimeNeitherWaitsNorHoldsOthersBack() throws IOException {
    readClocks(ReadStatus.AVAILABLE, EventTime.NO_CLOCK);
    assertThat(cursor.getPace()).isEqualTo(Pace.NO_BACKLOG);
    assertThat(cursor.isTooFarAhead(Pace.UNKNOWN, DRIFT_LIMIT)).isFalse();
  }

  @Test
  void driftCountsFromItsFirstWatermarkWhileThePaceIsUnknown() throws IOException {
    readClocks(ReadStatus.AVAILABLE, 1000);
    readClocks(ReadStatus.AVAILABLE, 1100);
    assertThat(cursor.isTooFarAhead(Pace.UNKNOWN, DRIFT_LIMIT)).isFalse();
    readClocks(ReadStatus.AVAILABLE, 1101);
    assertThat(cursor.isTooFarAhead(Pace.UNKNOWN, DRIFT_LIMIT)).isTrue();
    assertThat(cursor.isTooFarAhead(new Pace(1001, 1001), DRIFT_LIMIT)).isFalse();
    assertThat(cursor.isTooFarAhead(Pace.NO_BACKLOG, DRIFT_LIMIT)).isFalse();
  }

  @Test
  void replayLimitAppliesUntilThePartitionHasCaughtUp() throws IOException {
    DriftLimit limit = new DriftLimit(100, 1000, 10);
    readClocks(ReadStatus.AVAILABLE, 1000);
    readClocks(ReadStatus.AVAILABLE, 1050);
    assertThat(cursor.isTooFarAhead(new Pace(1000, 1000), limit)).isTrue();
    assertThat(cursor.isTooFarAhead(new Pace(1040, 1040), limit)).isFalse();
    readClocks(ReadStatus.CAUGHT_UP);
    assertThat(cursor.isTooFarAhead(new Pace(1000, 1000), limit)).isFalse();
  }

  @Test
  void readsUpToItsFirstReplayTargetUntilItHasCaughtUp() throws IOException {
    cursor.initializeReplayTarget(0.25, List.of(new EndOffset(START.partition() + 1, 4, 0)));
    assertThat(cursor.limitToReplayTarget(16)).isEqualTo(16);
    for (long backlogCount : new long[] {12, 400})
      cursor.initializeReplayTarget(
          0.25, List.of(new EndOffset(START.partition(), START.offset() + backlogCount, 0)));
    readClocks(ReadStatus.AVAILABLE, 1000, 1001);
    assertThat(cursor.hasReachedReplayTarget()).isFalse();
    assertThat(cursor.limitToReplayTarget(16)).isOne();
    readClocks(ReadStatus.AVAILABLE, 1002);
    assertThat(cursor.hasReachedReplayTarget()).isTrue();
    assertThat(cursor.limitToReplayTarget(16)).isZero();
    readClocks(ReadStatus.CAUGHT_UP);
    assertThat(cursor.limitToReplayTarget(16)).isEqualTo(16);
  }

  private void readClocks(ReadStatus status, long... clocks) throws IOException {
    cursor.readRecords(
        new SourceReader<>() {
          @Override
          public ReadStatus readRecords(
              int partition, int maxRecordCount, RecordConsumer<Long> consumer) {
            for (long clock : clocks) consumer.acceptRecord(0, clock);
            return status;
          }

          @Override
          public PartitionPosition getPosition(int partition) {
            return START;
          }

          @Override
          public void close() {}
        },
        clocks.length);
  }
}
