package dev.weir.meter;

import dev.weir.api.sink.RowFormat;

/** A row of the {@code alarms} stream. */
record AlarmRow(long feederId, long minuteStart, String state, long loadW) {
  static final RowFormat<AlarmRow> FORMAT = RowFormat.forRecord(AlarmRow.class);
}
