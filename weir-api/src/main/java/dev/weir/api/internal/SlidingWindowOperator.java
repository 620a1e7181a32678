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
  private final AccumulatorParts<A> parts;
  private final PaneTree<A> tree;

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
    parts = new AccumulatorParts<>(registry, aggregate);
    tree = new PaneTree<>(registry, windows, aggregate, accumulatorsByPaneEnd);
  }

  @Override
  public void processRecord(Pane<K, A> pane, KeyedContext<K, R> context) {
    A stored = accumulatorsByPaneEnd.getValue(pane.end);
    A merged = AccumulatorParts.mergeAccumulators(aggregate, stored, pane.accumulator);
    accumulatorsByPaneEnd.putValue(
        pane.end, parts.spillIfLarge(pane.end - slideMillis, pane.end, merged));
    if (stored == null) context.registerTimer(pane.end);
  }

  @Override
  public void processTimer(long windowEnd, KeyedContext<K, R> context) {
    long windowStart = Math.subtractExact(windowEnd, sizeMillis);
    long firstPaneEnd = windowStart + slideMillis;
    A merged = accumulatorsByPaneEnd.getValue(firstPaneEnd);
    if (merged != null) accumulatorsByPaneEnd.removeValue(firstPaneEnd);
    if (firstPaneEnd < windowEnd) {
      completePane(windowEnd);
      A remainder = tree.advanceWindow(windowEnd);
      if (remainder != null) {
        merged = AccumulatorParts.mergeAccumulators(aggregate, merged, remainder);
        context.registerTimer(Math.addExact(windowEnd, slideMillis));
      }
    } else if (merged != null) {
      merged = parts.takeParts(windowStart, windowEnd, merged);
    }
    if (merged == null)
      throw new IllegalStateException("No pane in the window ending at " + windowEnd);
    context.emitRecord(
        function.createResult(context.getKey(), new TimeWindow(windowStart, windowEnd), merged));
  }

  /** Stores a pane that gets no more records as one accumulator. */
  private void completePane(long paneEnd) {
    A stored = parts.isEmpty() ? null : accumulatorsByPaneEnd.getValue(paneEnd);
    if (stored == null) return;
    accumulatorsByPaneEnd.putValue(
        paneEnd, parts.takeParts(paneEnd - slideMillis, paneEnd, stored));
  }
}
