package dev.weir.benchmarks.alignment.job;

/** An input record of {@link CounterJob}. It is a function of its position. */
public record CounterEvent(long key, long partition, long offset) {
  public static final int KEY_COUNT = 10_000;

  /** Returns an event that has key 0 with probability {@code hotFraction}, or else any key. */
  public static CounterEvent createEvent(int partition, long offset, double hotFraction) {
    long hash = mixBits((offset << 16) + partition);
    boolean isHot = (hash >>> 40) < hotFraction * (1 << 24);
    return new CounterEvent(isHot ? 0 : (hash & Integer.MAX_VALUE) % KEY_COUNT, partition, offset);
  }

  public static long mixBits(long value) {
    long mixed = (value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 29);
  }
}
