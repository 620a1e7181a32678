package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.RecordContext;
import dev.weir.api.RecordFunction;
import dev.weir.meter.RejectedRow;
import java.time.Duration;

/** Drops heartbeats, and rejects the readings that need no state to reject (rules 3 and 4). */
final class ScreenFunction implements RecordFunction<Reading, Reading> {
  static final Duration MAX_FUTURE = Duration.ofMinutes(5);

  private static final long MAX_FUTURE_MILLIS = MAX_FUTURE.toMillis();

  @Override
  public void processRecord(Reading reading, RecordContext<Reading> context) {
    if (reading.isHeartbeat()) return;
    if (reading.getTimestamp() > reading.getReceivedAt() + MAX_FUTURE_MILLIS) {
      RejectedRow.rejectFields(reading.describeFields(), RejectedRow.Reason.FUTURE, context);
    } else if (reading.computeWindowEnd() <= context.getExpiryLimit()) {
      RejectedRow.rejectFields(reading.describeFields(), RejectedRow.Reason.EXPIRED, context);
    } else {
      context.emitRecord(reading);
    }
  }
}
