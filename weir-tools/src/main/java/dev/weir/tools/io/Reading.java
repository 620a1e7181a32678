package dev.weir.tools.io;

import java.util.List;

/** One input record. An absent field is {@link #ABSENT}. */
public record Reading(
    long meterId, long feederId, long timestamp, long receivedAt, long energyMilliwh) {
  public static final List<String> FIELD_NAMES =
      List.of("meter_id", "feeder_id", "timestamp", "received_at", "energy_milliwh");
  public static final long ABSENT = Long.MIN_VALUE;

  /** Stands for a record that cannot be decoded. */
  public static final Reading MALFORMED = new Reading(ABSENT, ABSENT, ABSENT, ABSENT, ABSENT);

  private static final long YEAR_2000 = 946_684_800_000L;
  private static final long YEAR_2100 = 4_102_444_800_000L;

  public static Reading createHeartbeat(long receivedAt) {
    return new Reading(ABSENT, ABSENT, ABSENT, receivedAt, ABSENT);
  }

  /** Returns the field at {@code index} of {@link #FIELD_NAMES}. */
  public long getField(int index) {
    return switch (index) {
      case 0 -> meterId;
      case 1 -> feederId;
      case 2 -> timestamp;
      case 3 -> receivedAt;
      case 4 -> energyMilliwh;
      default -> throw new IndexOutOfBoundsException(index);
    };
  }

  public boolean isHeartbeat() {
    return meterId == ABSENT
        && feederId == ABSENT
        && timestamp == ABSENT
        && energyMilliwh == ABSENT;
  }

  public boolean isValid() {
    if (receivedAt < YEAR_2000 || receivedAt >= YEAR_2100) return false;
    return isHeartbeat()
        || (meterId > 0
            && feederId > 0
            && timestamp >= YEAR_2000
            && timestamp < YEAR_2100
            && timestamp % 15_000 == 0
            && energyMilliwh >= -100_000_000
            && energyMilliwh <= 100_000_000);
  }
}
