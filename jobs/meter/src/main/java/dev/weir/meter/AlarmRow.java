package dev.weir.meter;

import dev.weir.api.sink.RowFormat;

/** A row of the {@code alarms} stream. */
public record AlarmRow(long feederId, long minuteStart, String state, long loadW) {
  public static final RowFormat<AlarmRow> FORMAT = RowFormat.forRecord(AlarmRow.class);
}
