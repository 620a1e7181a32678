package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.meter.Intervals;

/**
 * A valid input record: the energy that one meter measured in 15 seconds, or a heartbeat, in which
 * only {@code receivedAt} is not zero. The engine decodes each record into the previous one, so
 * nothing may keep a reading.
 */
final class Reading {
  static final Codec<Reading> CODEC =
      new Codec<>() {
        @Override
        public void writeValue(Reading reading, BinaryOutput output) {
          output.writeLong(reading.meterId);
          output.writeLong(reading.feederId);
          output.writeInt((int) (reading.timestamp / Intervals.READING_MILLIS));
          output.writeLong(reading.receivedAt);
          output.writeInt(reading.energyMilliwh);
        }

        @Override
        public Reading readValue(BinaryInput input) {
          return readValue(input, new Reading());
        }

        @Override
        public Reading readValue(BinaryInput input, Reading previous) {
          return previous.setFields(
              input.readLong(),
              input.readLong(),
              input.readInt() * Intervals.READING_MILLIS,
              input.readLong(),
              input.readInt());
        }

        @Override
        public String getSchema() {
          return "meter.Reading/1";
        }
      };

  private long meterId;
  private long feederId;
  private long timestamp;
  private long receivedAt;
  private int energyMilliwh;

  Reading setFields(
      long meterId, long feederId, long timestamp, long receivedAt, int energyMilliwh) {
    this.meterId = meterId;
    this.feederId = feederId;
    this.timestamp = timestamp;
    this.receivedAt = receivedAt;
    this.energyMilliwh = energyMilliwh;
    return this;
  }

  long getMeterId() {
    return meterId;
  }

  long getFeederId() {
    return feederId;
  }

  long getTimestamp() {
    return timestamp;
  }

  long getReceivedAt() {
    return receivedAt;
  }

  int getEnergyMilliwh() {
    return energyMilliwh;
  }

  int getImportMilliwh() {
    return Math.max(energyMilliwh, 0);
  }

  int getExportMilliwh() {
    return Math.max(-energyMilliwh, 0);
  }

  boolean isHeartbeat() {
    return meterId == 0;
  }

  long computeWindowEnd() {
    return Intervals.computeWindowEnd(Intervals.computeWindowIndex(timestamp));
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
