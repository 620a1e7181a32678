package dev.weir.meter;

import dev.weir.api.RecordContext;
import dev.weir.api.RecordFunction;
import java.time.Duration;

/** Drops heartbeats, and rejects the readings that need no state to reject (rules 3 and 4). */
final class ScreenFunction implements RecordFunction<Reading, Reading> {
  private static final long MAX_FUTURE_MILLIS = 5 * Intervals.MINUTE_MILLIS;

  private final long retentionMillis;

  ScreenFunction(Duration retention) {
    retentionMillis = retention.toMillis();
  }

  @Override
  public void processRecord(Reading reading, RecordContext<Reading> context) {
    if (reading.isHeartbeat()) return;
    if (reading.getTimestamp() > reading.getReceivedAt() + MAX_FUTURE_MILLIS) {
      RejectedRow.rejectReading(reading, RejectedRow.Reason.FUTURE, context);
    } else if (reading.computeWindowEnd() + retentionMillis <= context.getRecordWatermark()) {
      RejectedRow.rejectReading(reading, RejectedRow.Reason.EXPIRED, context);
    } else {
      context.emitRecord(reading);
    }
  }
}
