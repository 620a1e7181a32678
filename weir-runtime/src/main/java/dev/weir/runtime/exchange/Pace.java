package dev.weir.runtime.exchange;

/**
 * The lowest watermark and the lowest clock of the partitions that have a backlog. Sources may have
 * different allowed delays, so neither value determines the other.
 */
public record Pace(long watermark, long clock) {
  public static final Pace NO_BACKLOG = new Pace(Long.MAX_VALUE, Long.MAX_VALUE);

  /** The pace while a partition has a backlog and no trusted clock yet. */
  public static final Pace UNKNOWN = new Pace(Long.MIN_VALUE, Long.MIN_VALUE);

  public boolean isUnknown() {
    return watermark == UNKNOWN.watermark;
  }

  /** Returns whether either value is above that of {@code other}. */
  public boolean exceedsPace(Pace other) {
    return watermark > other.watermark || clock > other.clock;
  }

  public Pace computeMinimum(Pace other) {
    if (!exceedsPace(other)) return this;
    return new Pace(Math.min(watermark, other.watermark), Math.min(clock, other.clock));
  }
}
