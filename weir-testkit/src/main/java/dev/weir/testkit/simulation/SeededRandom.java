package dev.weir.testkit.simulation;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of randomness in a simulation. */
public final class SeededRandom implements RandomGenerator {
  private final SplittableRandom generator;

  public SeededRandom(long seed) {
    generator = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return generator.nextLong();
  }

  /** Returns true with the given {@code probability}. */
  public boolean drawChance(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }

  /** Returns a value between two positive bounds whose order of magnitude is uniform. */
  public double drawLogUniform(double min, double max) {
    return min * StrictMath.pow(max / min, nextDouble());
  }

  /** Returns a log-uniform duration in nanoseconds. */
  public long drawNanos(double minMillis, double maxMillis) {
    return (long) (drawLogUniform(minMillis, maxMillis) * 1e6);
  }
}
