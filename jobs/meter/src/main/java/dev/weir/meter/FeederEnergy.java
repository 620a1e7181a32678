package dev.weir.meter;

import dev.weir.api.Summation;

/** Energy that counts toward one feeder's load in one minute: one reading's, or a partial sum. */
public record FeederEnergy(long feederId, long minuteEnd, long energyMilliwh) {
  /** Sums a feeder's minute before the shuffle, so that a large feeder is no hot key. */
  public static final Summation<FeederEnergy> SUMMATION =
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
          return new FeederEnergy(feederId, minuteEnd, sumMilliwh);
        }
      };
}
