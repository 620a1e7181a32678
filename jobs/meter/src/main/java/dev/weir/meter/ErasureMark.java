package dev.weir.meter;

import dev.weir.api.KeyedContext;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.time.Duration;

/**
 * All that remains of an erased meter: its last window, until that has expired. The totals of that
 * and all earlier windows are gone, so a repeated reading would count as new.
 */
final class ErasureMark {
  private final ValueState<Integer> lastWindowIndex;
  private final Duration retention;

  ErasureMark(StateRegistry registry, Duration retention) {
    lastWindowIndex = registry.declareValueState("erased-window", Integer.class);
    this.retention = retention;
  }

  boolean coversWindow(int windowIndex) {
    return windowIndex <= lastWindowIndex.getValueOrDefault(-1);
  }

  /** {@code windowIndex} is -1 if the meter has no window. An earlier erasure's mark stays. */
  void keepThroughErasure(int windowIndex, KeyedContext<Long, ?> context) {
    int keptIndex = Math.max(windowIndex, lastWindowIndex.getValueOrDefault(-1));
    if (keptIndex < 0) return;
    context.runAfterErasure(
        () -> {
          lastWindowIndex.setValue(keptIndex);
          context.registerTimer(computeExpiryTime(keptIndex));
        });
  }

  /** Returns whether a timer is this class's. All others are at the end of a window. */
  static boolean isExpiryTime(long timestamp) {
    return timestamp % Intervals.WINDOW_MILLIS != 0;
  }

  /** An upgrade may have raised the retention since the timer was registered. */
  void processTimer(long timestamp, KeyedContext<Long, ?> context) {
    long expiryTime = computeExpiryTime(lastWindowIndex.getValueOrDefault(0));
    if (timestamp < expiryTime) context.registerTimer(expiryTime);
    else lastWindowIndex.clearValue();
  }

  /** The time is odd, so that it ends no window. */
  private long computeExpiryTime(int windowIndex) {
    return (Intervals.computeWindowEnd(windowIndex) + retention.toMillis()) | 1;
  }
}
