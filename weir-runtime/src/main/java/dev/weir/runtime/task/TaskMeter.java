package dev.weir.runtime.task;

import dev.weir.runtime.exchange.Channel;
import org.jspecify.annotations.Nullable;

/** The counters of one task. The task writes them, and the worker samples them for the status. */
public final class TaskMeter {
  /** Running totals at {@code nanos}. */
  public record Sample(
      long nanos,
      long recordCount,
      long busyNanos,
      long blockedNanos,
      @Nullable Channel lastBlockedChannel) {}

  private long recordCount;
  private long busyNanos;
  private long blockedNanos;
  private long transitionNanos;
  private boolean isBusy;
  private boolean isBlocked;
  private @Nullable Channel lastBlockedChannel;

  synchronized void beginSlice(long nowNanos) {
    accumulateTime(nowNanos);
    isBusy = true;
    isBlocked = false;
  }

  synchronized void endSlice(
      long nowNanos, long totalRecordCount, @Nullable Channel blockedChannel) {
    accumulateTime(nowNanos);
    recordCount = totalRecordCount;
    isBusy = false;
    isBlocked = blockedChannel != null;
    if (isBlocked) lastBlockedChannel = blockedChannel;
  }

  public synchronized Sample takeSample(long nowNanos) {
    accumulateTime(nowNanos);
    return new Sample(nowNanos, recordCount, busyNanos, blockedNanos, lastBlockedChannel);
  }

  private void accumulateTime(long nowNanos) {
    if (isBusy) busyNanos += nowNanos - transitionNanos;
    if (isBlocked) blockedNanos += nowNanos - transitionNanos;
    transitionNanos = nowNanos;
  }
}
