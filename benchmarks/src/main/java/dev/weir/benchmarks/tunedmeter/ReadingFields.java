package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.source.InvalidRecordException;
import dev.weir.meter.Intervals;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The fields of one input record before validation. Any of them may be absent. */
final class ReadingFields {
  /** In the order of the Protobuf field numbers. */
  static final List<String> NAMES =
      List.of("meter_id", "feeder_id", "timestamp", "received_at", "energy_milliwh");

  static final int METER_ID = 0;
  static final int FEEDER_ID = 1;
  static final int TIMESTAMP = 2;
  static final int RECEIVED_AT = 3;
  static final int ENERGY = 4;

  private static final int ALL_PRESENT = 0b11111;
  private static final long MIN_TIME = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  private static final long END_TIME = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_ENERGY_MILLIWH = 100_000_000;

  private final long[] values = new long[5];
  private int presenceMask;

  void setValue(int index, long value) {
    values[index] = value;
    presenceMask |= 1 << index;
  }

  void clearValue(int index) {
    values[index] = 0;
    presenceMask &= ~(1 << index);
  }

  /** Returns the reading or heartbeat, or throws if a field is absent or out of range. */
  Reading buildReading() throws InvalidRecordException {
    String violation = findViolation();
    if (violation != null) throw createException(violation);
    return new Reading()
        .setFields(
            values[METER_ID],
            values[FEEDER_ID],
            values[TIMESTAMP],
            values[RECEIVED_AT],
            (int) values[ENERGY]);
  }

  /** Returns an exception that names {@code cause} and the fields that are present. */
  InvalidRecordException createException(@Nullable String cause) {
    StringJoiner detail =
        new StringJoiner(" ", cause + ": ", "").setEmptyValue(String.valueOf(cause));
    for (int index = 0; index < values.length; index++) {
      if ((presenceMask & 1 << index) != 0) detail.add(NAMES.get(index) + "=" + values[index]);
    }
    return new InvalidRecordException(detail.toString());
  }

  /** Returns why a reading with these fields is invalid, or null. */
  static @Nullable String findRangeViolation(
      long meterId, long feederId, long timestamp, long receivedAt, long energyMilliwh) {
    if (meterId <= 0) return "meter_id is not positive";
    if (feederId <= 0) return "feeder_id is not positive";
    if (!isTimeInRange(timestamp)) return "timestamp is outside the years 2000 to 2099";
    if (timestamp % Intervals.READING_MILLIS != 0) return "timestamp is not a multiple of 15000";
    if (energyMilliwh < -MAX_ENERGY_MILLIWH || energyMilliwh > MAX_ENERGY_MILLIWH) {
      return "the magnitude of energy_milliwh exceeds " + MAX_ENERGY_MILLIWH;
    }
    return findClockViolation(receivedAt);
  }

  private @Nullable String findViolation() {
    boolean isHeartbeat = presenceMask == 1 << RECEIVED_AT;
    if (isHeartbeat) return findClockViolation(values[RECEIVED_AT]);
    if (presenceMask != ALL_PRESENT) {
      return NAMES.get(Integer.numberOfTrailingZeros(~presenceMask)) + " is absent";
    }
    return findRangeViolation(
        values[METER_ID],
        values[FEEDER_ID],
        values[TIMESTAMP],
        values[RECEIVED_AT],
        values[ENERGY]);
  }

  private static @Nullable String findClockViolation(long receivedAt) {
    return isTimeInRange(receivedAt) ? null : "received_at is outside the years 2000 to 2099";
  }

  private static boolean isTimeInRange(long time) {
    return time >= MIN_TIME && time < END_TIME;
  }
}
