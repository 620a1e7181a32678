package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.Summation;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;

/** Energy that counts toward one feeder's load in one minute: one reading's, or a partial sum. */
final class FeederEnergy {
  static final Codec<FeederEnergy> CODEC =
      Codecs.createCodec(
          "meter.FeederEnergy/1",
          (energy, output) -> {
            output.writeLong(energy.feederId);
            output.writeLong(energy.minuteEnd);
            output.writeLong(energy.energyMilliwh);
          },
          input ->
              new FeederEnergy().setFields(input.readLong(), input.readLong(), input.readLong()));

  /** Sums a feeder's minute before the shuffle, so that a large feeder is no hot key. */
  static final Summation<FeederEnergy> SUMMATION =
      new Summation<>() {
        @Override
        public long getKey(FeederEnergy energy) {
          return energy.feederId;
        }

        @Override
        public long getTime(FeederEnergy energy) {
          return energy.minuteEnd;
        }

        @Override
        public long getValue(FeederEnergy energy) {
          return energy.energyMilliwh;
        }

        @Override
        public FeederEnergy createRecord(long feederId, long minuteEnd, long sumMilliwh) {
          return new FeederEnergy().setFields(feederId, minuteEnd, sumMilliwh);
        }
      };

  private long feederId;
  private long minuteEnd;
  private long energyMilliwh;

  FeederEnergy setFields(long feederId, long minuteEnd, long energyMilliwh) {
    this.feederId = feederId;
    this.minuteEnd = minuteEnd;
    this.energyMilliwh = energyMilliwh;
    return this;
  }

  long getFeederId() {
    return feederId;
  }

  long getMinuteEnd() {
    return minuteEnd;
  }

  long getEnergyMilliwh() {
    return energyMilliwh;
  }
}
