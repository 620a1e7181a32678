package dev.weir.runtime.operator;

import java.time.Duration;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Bounds the time that the consumers of a combiner need for its table, which precedes the next
 * barrier and takes no credit. A table may have as many new groups as the combiner has emitted in
 * the last two flush periods, and back pressure limits that count.
 *
 * <p>A group that a recent table had is not new. Otherwise a few more keys than the limit would end
 * all merging, and the lag would grow (journal/bug-combiner-flush-stretches-checkpoints.md).
 */
public final class NewGroupLimit {
  private static final int MIN_LIMIT = 16;
  private static final int FLUSH_PERIODS_PER_DECAY = 2;

  /** At most one new group in this many is mistaken for a recent one. */
  private static final int BITS_PER_GROUP = 16;

  private final LongSupplier clock;
  private final double decayNanos;
  private final BitSet recentHashes = new BitSet();
  private int recentHashCount;
  private double emittedCount;
  private long emissionNanos;
  private int maxGroupCount;
  private int limit;
  private int newGroupCount;

  public NewGroupLimit(LongSupplier clock, Duration flushPeriod) {
    this.clock = clock;
    decayNanos = (double) flushPeriod.toNanos() * FLUSH_PERIODS_PER_DECAY;
    emissionNanos = clock.getAsLong();
  }

  /** Applies the elapsed time. {@code maxGroupCount}, a power of two, fills the largest table. */
  void updateLimit(int maxGroupCount) {
    if (maxGroupCount != this.maxGroupCount) clearHashes();
    this.maxGroupCount = maxGroupCount;
    limit = (int) Math.max(MIN_LIMIT, computeRecentCount(clock.getAsLong()));
  }

  /** Counts a group that was added to the table, and returns whether that exceeds the limit. */
  boolean addGroup(int hash) {
    if (limit >= maxGroupCount) return false;
    int bit = hash & (BITS_PER_GROUP * maxGroupCount - 1);
    if (recentHashes.get(bit)) return false;
    // No table could merge a group that recurs after more groups than this.
    if (recentHashCount == maxGroupCount) clearHashes();
    recentHashes.set(bit);
    recentHashCount++;
    return ++newGroupCount > limit;
  }

  /** Records that the table is about to emit all of its {@code groupCount} groups. */
  void recordEmission(int groupCount) {
    long nowNanos = clock.getAsLong();
    emittedCount = computeRecentCount(nowNanos) + groupCount;
    emissionNanos = nowNanos;
    newGroupCount = 0;
  }

  private double computeRecentCount(long nowNanos) {
    return emittedCount * decayNanos / (decayNanos + (double) (nowNanos - emissionNanos));
  }

  private void clearHashes() {
    recentHashes.clear();
    recentHashCount = 0;
  }
}
