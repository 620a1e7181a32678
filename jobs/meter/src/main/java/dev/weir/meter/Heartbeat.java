package dev.weir.meter;

/** A record that only advances its partition's clock. */
record Heartbeat(long receivedAt) implements InputRecord {
  Heartbeat {
    Intervals.checkTime("received_at", receivedAt);
  }

  /** Returns a time that is never in the future. */
  @Override
  public long timestamp() {
    return 0;
  }
}
