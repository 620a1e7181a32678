package dev.weir.runtime.coordinator.job;

import java.time.Duration;

/**
 * Makes garbage collections rare from an upgrade's verification until the new version has
 * published. The collector reads all roots of each checkpoint that the upgrade retains, which takes
 * the leader's processors while the job stands still (journal/planned-changes.md).
 */
final class CollectionPause {
  private static final Duration TIME_AFTER_UPGRADE = Duration.ofSeconds(5);

  /** A verification may take long, and a full store needs the collector. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(30);

  private long endNanos;
  private long collectionNanos;

  CollectionPause(long nowNanos) {
    endNanos = nowNanos;
    collectionNanos = nowNanos;
  }

  /** Returns whether a collection may start. Call it at least in each tick. */
  boolean tryBeginCollection(boolean isUpgradeSaving, long nowNanos) {
    if (isUpgradeSaving) endNanos = nowNanos + TIME_AFTER_UPGRADE.toNanos();
    if (nowNanos - endNanos < 0 && nowNanos - collectionNanos < MAX_PAUSE.toNanos()) return false;
    collectionNanos = nowNanos;
    return true;
  }
}
