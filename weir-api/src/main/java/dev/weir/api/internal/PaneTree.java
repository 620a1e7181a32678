package dev.weir.api.internal;

import dev.weir.api.AggregateFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.api.window.Windows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the panes of a sliding window with a logarithmic number of reads. It stores the merged
 * accumulators of aligned <em>groups</em> of 8, 64 and 512 complete panes. A window of fewer than
 * 16 panes has no groups. It also stores the window's <em>tail</em>, which starts at its first
 * group boundary, so that seven of eight windows only add one pane to it.
 *
 * <p>Invariant: while a key has the value {@code panes.grouped}, the stored groups are exactly
 * those with records that lie within its last window, after that window's first pane, and the
 * stored tail is that window's.
 */
final class PaneTree<A> {
  private static final int FAN_OUT = 8;

  /** The groups of one length, or the panes. */
  private record Level<A>(long spanMillis, MapState<Long, A> accumulatorsByEnd) {}

  private record Values<A>(ValueState<Boolean> isGrouped, ValueState<A> tail) {}

  private final long sizeMillis;
  private final long slideMillis;
  private final AggregateFunction<?, A> aggregate;

  /** In ascending order of their spans. */
  private final List<Level<A>> levels = new ArrayList<>();

  /** Null if there are no groups. */
  private final @Nullable Values<A> values;

  PaneTree(
      StateRegistry registry,
      Windows.Sliding windows,
      AggregateFunction<?, A> aggregate,
      MapState<Long, A> accumulatorsByPaneEnd) {
    sizeMillis = windows.sizeMillis();
    slideMillis = windows.slideMillis();
    this.aggregate = aggregate;
    levels.add(new Level<>(slideMillis, accumulatorsByPaneEnd));
    for (long count = FAN_OUT; 2 * count <= sizeMillis / slideMillis; count *= FAN_OUT) {
      levels.add(
          new Level<>(
              count * slideMillis,
              registry.declareMapState(
                  "panes." + count, Codecs.LONG, aggregate.getAccumulatorCodec())));
    }
    values =
        levels.size() == 1
            ? null
            : new Values<>(
                registry.declareValueState("panes.grouped", Boolean.class),
                registry.declareValueState("panes.tail", aggregate.getAccumulatorCodec()));
  }

  /**
   * Returns the merged panes of a window after its first, or null if it has none. After any other
   * result, the key's next call must be for the next window.
   */
  @Nullable A advanceWindow(long windowEnd) {
    long start = windowEnd - sizeMillis + slideMillis;
    if (values == null) return mergeRange(0, start, windowEnd);
    boolean isGrouped = values.isGrouped().getValue() != null;
    updateGroups(start, windowEnd, isGrouped);
    long tailStart = start + Math.floorMod(-start, FAN_OUT * slideMillis);
    boolean extendsTail = isGrouped && tailStart - start < (FAN_OUT - 1) * slideMillis;
    A tail =
        extendsTail
            ? extendTail(values.tail(), windowEnd)
            : rebuildTail(values.tail(), tailStart, windowEnd);
    A merged = mergeRange(0, start, tailStart);
    if (tail != null) merged = AccumulatorParts.mergeAccumulators(aggregate, merged, tail);
    if (merged == null) {
      values.isGrouped().clearValue();
    } else if (!isGrouped) {
      values.isGrouped().setValue(true);
    }
    return merged;
  }

  private @Nullable A extendTail(ValueState<A> state, long windowEnd) {
    A pane = levels.getFirst().accumulatorsByEnd().getValue(windowEnd);
    if (pane == null) return state.getValue();
    A tail = AccumulatorParts.mergeAccumulators(aggregate, state.getValue(), pane);
    state.setValue(tail);
    return tail;
  }

  private @Nullable A rebuildTail(ValueState<A> state, long tailStart, long windowEnd) {
    A tail = mergeRange(levels.size() - 1, tailStart, windowEnd);
    if (tail == null) {
      state.clearValue();
    } else {
      state.setValue(tail);
    }
    return tail;
  }

  /** Removes the groups that begin before {@code start}, and adds the complete ones. */
  private void updateGroups(long start, long windowEnd, boolean isGrouped) {
    for (int index = 1; index < levels.size(); index++) {
      Level<A> level = levels.get(index);
      long spanMillis = level.spanMillis();
      if (Math.floorMod(start - slideMillis, spanMillis) == 0)
        level.accumulatorsByEnd().removeValue(start - slideMillis + spanMillis);
      long minEnd = isGrouped ? windowEnd : start + spanMillis;
      for (long end = windowEnd - Math.floorMod(windowEnd, spanMillis);
          end >= minEnd;
          end -= spanMillis) {
        A group = mergeRange(index - 1, end - spanMillis, end);
        if (group != null) level.accumulatorsByEnd().putValue(end, group);
      }
    }
  }

  /** Covers the range with the longest groups that fit, up to those of {@code maxLevelIndex}. */
  private @Nullable A mergeRange(int maxLevelIndex, long start, long end) {
    A merged = null;
    for (long time = start; time < end; ) {
      int index = 0;
      while (index < maxLevelIndex && startsGroup(levels.get(index + 1), time, end)) index++;
      Level<A> level = levels.get(index);
      time += level.spanMillis();
      A accumulator = level.accumulatorsByEnd().getValue(time);
      if (accumulator != null)
        merged = AccumulatorParts.mergeAccumulators(aggregate, merged, accumulator);
    }
    return merged;
  }

  private static boolean startsGroup(Level<?> level, long time, long maxEnd) {
    return level.spanMillis() <= maxEnd - time && time % level.spanMillis() == 0;
  }
}
