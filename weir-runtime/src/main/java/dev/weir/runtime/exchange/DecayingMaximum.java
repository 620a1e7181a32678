package dev.weir.runtime.exchange;

import java.time.Duration;

/** The largest recent sample, which decays exponentially from one sample to the next. */
final class DecayingMaximum {
  private final double decayNanos;
  private long value;
  private long updateNanos;

  DecayingMaximum(Duration decayTime) {
    decayNanos = (double) decayTime.toNanos();
  }

  long getValue() {
    return value;
  }

  void addSample(long sample, long nowNanos) {
    // StrictMath, so that a simulation takes the same steps on each machine.
    double factor = StrictMath.exp(-Math.abs(nowNanos - updateNanos) / decayNanos);
    value = Math.max(sample, (long) (value * factor));
    updateNanos = nowNanos;
  }
}
