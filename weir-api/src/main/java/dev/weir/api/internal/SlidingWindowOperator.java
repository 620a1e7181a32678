package dev.weir.api.internal;

import dev.weir.api.AggregateFunction;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.window.TimeWindow;
import dev.weir.api.window.WindowFunction;
import dev.weir.api.window.Windows;
import java.util.Objects;

/**
 * Stores each pane once, and merges a window's panes when it ends. A tumbling window has one pane.
 *
 * <p>Invariant: each stored pane has a timer at the end of its first window that has not fired.
 */
public final class SlidingWindowOperator<K, A, R> implements KeyedFunction<K, Pane<K, A>, R> {
  private final long sizeMillis;
  private final long slideMillis;
  private final AggregateFunction<?, A> aggregate;
  private final WindowFunction<? super K, ? super A, ? extends R> function;
  private final MapState<Long, A> accumulatorsByPaneEnd;

  public SlidingWindowOperator(
      StateRegistry registry,
      Windows.Sliding windows,
      AggregateFunction<?, A> aggregate,
      WindowFunction<? super K, ? super A, ? extends R> function) {
    sizeMillis = windows.sizeMillis();
    slideMillis = windows.slideMillis();
    this.aggregate = aggregate;
    this.function = function;
    // The schema names the windows, so that an upgrade that changes them is refused.
    Codec<Long> paneEndCodec =
        Codecs.createCodec(
            "pane-end[size=" + sizeMillis + "ms|slide=" + slideMillis + "ms]",
            (end, output) -> output.writeLong(end),
            BinaryInput::readLong);
    accumulatorsByPaneEnd =
        registry.declareMapState("panes", paneEndCodec, aggregate.getAccumulatorCodec());
  }

  @Override
  public void processRecord(Pane<K, A> pane, KeyedContext<K, R> context) {
    A stored = accumulatorsByPaneEnd.getValue(pane.end);
    accumulatorsByPaneEnd.putValue(
        pane.end,
        stored == null ? pane.accumulator : aggregate.mergeAccumulators(stored, pane.accumulator));
    if (stored == null) context.registerTimer(pane.end);
  }

  @Override
  public void processTimer(long windowEnd, KeyedContext<K, R> context) {
    long windowStart = Math.subtractExact(windowEnd, sizeMillis);
    long firstPaneEnd = windowStart + slideMillis;
    A merged = accumulatorsByPaneEnd.getValue(firstPaneEnd);
    if (merged != null) accumulatorsByPaneEnd.removeValue(firstPaneEnd);
    boolean hasNextWindow = false;
    for (long paneStart = firstPaneEnd; paneStart < windowEnd; paneStart += slideMillis) {
      A accumulator = accumulatorsByPaneEnd.getValue(paneStart + slideMillis);
      if (accumulator == null) continue;
      merged =
          merged == null
              ? accumulator
              : Objects.requireNonNull(
                  aggregate.mergeAccumulators(merged, accumulator),
                  "mergeAccumulators returned null");
      hasNextWindow = true;
    }
    if (hasNextWindow) context.registerTimer(Math.addExact(windowEnd, slideMillis));
    if (merged == null)
      throw new IllegalStateException("No pane in the window ending at " + windowEnd);
    context.emitRecord(
        function.createResult(context.getKey(), new TimeWindow(windowStart, windowEnd), merged));
  }
}
