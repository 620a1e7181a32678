package dev.weir.meter;

import dev.weir.api.RecordContext;
import dev.weir.api.RecordFunction;
import java.time.Duration;

/** Drops heartbeats, and rejects the readings that need no state to reject (rules 3 and 4). */
final class ScreenFunction implements RecordFunction<InputRecord, Reading> {
  static final Duration MAX_FUTURE = Duration.ofMinutes(5);

  private static final long MAX_FUTURE_MILLIS = MAX_FUTURE.toMillis();

  @Override
  public void processRecord(InputRecord record, RecordContext<Reading> context) {
    if (!(record instanceof Reading reading)) return;
    if (reading.timestamp() > reading.receivedAt() + MAX_FUTURE_MILLIS) {
      RejectedRow.rejectReading(reading, RejectedRow.Reason.FUTURE, context);
    } else if (reading.computeWindowEnd() <= context.getExpiryLimit()) {
      RejectedRow.rejectReading(reading, RejectedRow.Reason.EXPIRED, context);
    } else {
      context.emitRecord(reading);
    }
  }
}
