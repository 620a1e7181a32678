package dev.weir.meter;

/** The energy that one meter measured in 15 seconds. Import is positive, and export negative. */
record Reading(long meterId, long feederId, long timestamp, long receivedAt, int energyMilliwh)
    implements InputRecord {
  private static final int MAX_ENERGY_MILLIWH = 100_000_000;

  Reading {
    checkArgument(meterId > 0, "meter_id is absent or not positive");
    checkArgument(feederId > 0, "feeder_id is absent or not positive");
    Intervals.checkTime("timestamp", timestamp);
    checkArgument(
        timestamp % Intervals.READING_MILLIS == 0, "timestamp is not a multiple of 15000");
    Intervals.checkTime("received_at", receivedAt);
    checkArgument(
        energyMilliwh >= -MAX_ENERGY_MILLIWH && energyMilliwh <= MAX_ENERGY_MILLIWH,
        "the magnitude of energy_milliwh exceeds " + MAX_ENERGY_MILLIWH);
  }

  /** Checks the sums of {@code readingCount} valid readings. */
  static void checkEnergySums(long importMilliwh, long exportMilliwh, int readingCount) {
    checkArgument(
        importMilliwh >= 0 && exportMilliwh >= 0, "import_milliwh or export_milliwh is negative");
    checkArgument(
        importMilliwh <= (long) readingCount * MAX_ENERGY_MILLIWH - exportMilliwh,
        "import_milliwh + export_milliwh exceeds reading_count * " + MAX_ENERGY_MILLIWH);
  }

  static void checkArgument(boolean isValid, String violation) {
    if (!isValid) throw new IllegalArgumentException(violation);
  }

  int getImportMilliwh() {
    return Math.max(energyMilliwh, 0);
  }

  int getExportMilliwh() {
    return Math.max(-energyMilliwh, 0);
  }

  int computeWindowIndex() {
    return Intervals.computeWindowIndex(timestamp);
  }

  long computeWindowEnd() {
    return Intervals.computeWindowEnd(computeWindowIndex());
  }

  /** Returns the fields under their names in the input. */
  String describeFields() {
    return "meter_id="
        + meterId
        + " feeder_id="
        + feederId
        + " timestamp="
        + timestamp
        + " received_at="
        + receivedAt
        + " energy_milliwh="
        + energyMilliwh;
  }
}
