package dev.weir.meter;

import dev.weir.api.Combiner;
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
          input -> new FeederEnergy(input.readLong(), input.readLong(), input.readLong()));

  /** Sums a feeder's minute before the shuffle, so that a large feeder is no hot key. */
  static final Combiner<FeederEnergy> COMBINER =
      new Combiner<>() {
        @Override
        public long hashGroup(FeederEnergy energy) {
          return energy.feederId * 0x9E37_79B9_7F4A_7C15L + energy.minuteEnd;
        }

        @Override
        public boolean isSameGroup(FeederEnergy first, FeederEnergy second) {
          return first.feederId == second.feederId && first.minuteEnd == second.minuteEnd;
        }

        @Override
        public FeederEnergy mergeRecords(FeederEnergy accumulated, FeederEnergy energy) {
          accumulated.energyMilliwh += energy.energyMilliwh;
          return accumulated;
        }
      };

  private final long feederId;
  private final long minuteEnd;
  private long energyMilliwh;

  FeederEnergy(long feederId, long minuteEnd, long energyMilliwh) {
    this.feederId = feederId;
    this.minuteEnd = minuteEnd;
    this.energyMilliwh = energyMilliwh;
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
