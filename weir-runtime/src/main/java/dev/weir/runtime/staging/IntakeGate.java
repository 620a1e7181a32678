package dev.weir.runtime.staging;

import dev.weir.runtime.task.KeyErasure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Tells tasks which checkpoint is triggered, and bounds the output that a worker stages for one
 * checkpoint. Thread-safe. Half of the limit requests an early checkpoint, and the whole limit
 * stops tasks until that checkpoint is triggered. The coordinator delays it while the sink is
 * behind.
 */
public final class IntakeGate {
  private final Runnable requestListener;

  /** Indexed by the parity of the checkpoint: tasks stage rows for at most two at a time. */
  private final AtomicLongArray stagedByteCounts = new AtomicLongArray(2);

  private final AtomicLong requestedCheckpoint = new AtomicLong();
  private volatile long stagedLimitBytes;
  private volatile List<Long> watermarkLimits = List.of();
  private volatile long triggerNanos;
  private volatile long triggeredCheckpoint;
  private volatile long lastCheckpoint = Long.MAX_VALUE;
  private volatile boolean isScanComplete;
  private volatile @Nullable KeyErasure erasure;

  public IntakeGate(long stagedLimitBytes, Runnable requestListener) {
    this.stagedLimitBytes = stagedLimitBytes;
    this.requestListener = requestListener;
  }

  public void setStagedLimitBytes(long byteCount) {
    stagedLimitBytes = byteCount;
  }

  /** Sets the limits of the first checkpoint, or of the one after the next trigger's. */
  public void setWatermarkLimits(List<Long> limits) {
    watermarkLimits = limits;
  }

  public List<Long> getWatermarkLimits() {
    return watermarkLimits;
  }

  /** Sets the erasure of the next trigger's checkpoint. */
  public void setErasure(@Nullable KeyErasure newErasure) {
    erasure = newErasure;
  }

  public @Nullable KeyErasure getErasure() {
    return erasure;
  }

  public void recordTrigger(long checkpoint, long nowNanos) {
    stagedByteCounts.set((int) ((checkpoint + 1) & 1), 0);
    triggerNanos = nowNanos;
    triggeredCheckpoint = checkpoint;
  }

  /** Records, before its trigger, that the attempt ends with {@code checkpoint}. */
  public void recordLastCheckpoint(long checkpoint) {
    lastCheckpoint = Math.min(lastCheckpoint, checkpoint);
  }

  /** Returns whether the input ahead of the barrier of {@code checkpoint} is the next attempt's. */
  public boolean isAfterLastCheckpoint(long checkpoint) {
    return checkpoint > lastCheckpoint;
  }

  /** Records that a saved checkpoint has no pending keys in any task. */
  public void recordScanComplete() {
    isScanComplete = true;
  }

  public boolean isScanComplete() {
    return isScanComplete;
  }

  public long getRequestedCheckpoint() {
    return requestedCheckpoint.get();
  }

  /** Returns whether a requested checkpoint is not triggered yet. */
  public boolean awaitsCheckpoint() {
    return !isTriggered(requestedCheckpoint.get());
  }

  public boolean isTriggered(long checkpoint) {
    return triggeredCheckpoint >= checkpoint;
  }

  public long getMillisSinceTrigger(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - triggerNanos);
  }

  void addStagedBytes(long checkpoint, long byteCount) {
    if (stagedByteCounts.addAndGet((int) (checkpoint & 1), byteCount) > stagedLimitBytes / 2)
      requestCheckpoint(checkpoint);
  }

  /** Returns whether a task whose next barrier is {@code checkpoint} must wait for the trigger. */
  public boolean isClosed(long checkpoint, boolean isStateFull) {
    if (isTriggered(checkpoint)) return false;
    boolean isFull = isStateFull || stagedByteCounts.get((int) (checkpoint & 1)) > stagedLimitBytes;
    if (isFull) requestCheckpoint(checkpoint);
    return isFull;
  }

  public void requestCheckpoint(long checkpoint) {
    if (requestedCheckpoint.getAndAccumulate(checkpoint, Math::max) < checkpoint)
      requestListener.run();
  }
}
