package dev.weir.meter;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import org.jspecify.annotations.Nullable;

/**
 * A meter's open windows before its latest one. Usually only the previous window is open, so that
 * has a value of a fixed size, which is faster and smaller in a snapshot than a map's entry.
 */
final class OpenWindows {
  /** With longs, a meter's row would exceed two cache lines (journal/bulk-close.md). */
  record SmallWindow(long readingMask, int importMilliwh, int exportMilliwh) {}

  private final ValueState<SmallWindow> previousWindow;

  /** By index. It has the previous window if that is too large, or an earlier version saved it. */
  private final MapState<Integer, Window> otherWindows;

  OpenWindows(StateRegistry registry) {
    previousWindow = registry.declareValueState("previous-window", SmallWindow.class);
    otherWindows =
        registry.declareMapState(
            "open-windows", Codecs.forClass(Integer.class), Codecs.forCompactRecord(Window.class));
  }

  boolean hasPreviousWindow() {
    return previousWindow.getValue() != null;
  }

  @Nullable Window findWindow(int index, int latestIndex) {
    Window window = index == latestIndex - 1 ? getPreviousWindow() : null;
    return window == null ? otherWindows.getValue(index) : window;
  }

  private @Nullable Window getPreviousWindow() {
    SmallWindow small = previousWindow.getValue();
    if (small == null) return null;
    return new Window(small.readingMask(), small.importMilliwh(), small.exportMilliwh(), (byte) 0);
  }

  void putWindow(int index, int latestIndex, Window window) {
    boolean isSmall = Math.max(window.importMilliwh(), window.exportMilliwh()) <= Integer.MAX_VALUE;
    if (index == latestIndex - 1 && isSmall) {
      previousWindow.setValue(
          new SmallWindow(
              window.readingMask(), (int) window.importMilliwh(), (int) window.exportMilliwh()));
    } else {
      if (index == latestIndex - 1) previousWindow.clearValue();
      otherWindows.putValue(index, window);
    }
  }

  void removeWindow(int index, int latestIndex) {
    if (index == latestIndex - 1) previousWindow.clearValue();
    otherWindows.removeValue(index);
  }

  /** Must precede the start of a window after that of {@code latestIndex}. */
  void movePreviousWindow(int latestIndex) {
    Window window = getPreviousWindow();
    if (window == null) return;
    previousWindow.clearValue();
    otherWindows.putValue(latestIndex - 1, window);
  }
}
