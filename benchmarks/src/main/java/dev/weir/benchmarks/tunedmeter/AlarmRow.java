package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.sink.RowFormat;

/** A row of the {@code alarms} stream. */
record AlarmRow(long feederId, long minuteStart, String state, long loadW) {
  static final RowFormat<AlarmRow> FORMAT =
      new RowFormat<AlarmRow>()
          .withLong("feeder_id", AlarmRow::feederId)
          .withLong("minute_start", AlarmRow::minuteStart)
          .withString("state", AlarmRow::state)
          .withLong("load_w", AlarmRow::loadW);
}
