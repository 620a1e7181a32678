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
  private final ValueState<Window> previousWindow;

  /** By index. An earlier version of the job kept the previous window here too. */
  private final MapState<Integer, Window> otherWindows;

  OpenWindows(StateRegistry registry) {
    previousWindow = registry.declareValueState("previous-window", Window.class);
    otherWindows =
        registry.declareMapState(
            "open-windows", Codecs.forClass(Integer.class), Codecs.forCompactRecord(Window.class));
  }

  boolean hasPreviousWindow() {
    return previousWindow.getValue() != null;
  }

  @Nullable Window findWindow(int index, int latestIndex) {
    Window window = index == latestIndex - 1 ? previousWindow.getValue() : null;
    return window == null ? otherWindows.getValue(index) : window;
  }

  void putWindow(int index, int latestIndex, Window window) {
    if (index == latestIndex - 1) previousWindow.setValue(window);
    else otherWindows.putValue(index, window);
  }

  void removeWindow(int index, int latestIndex) {
    if (index == latestIndex - 1) previousWindow.clearValue();
    otherWindows.removeValue(index);
  }

  /** Must precede the start of a window after that of {@code latestIndex}. */
  void movePreviousWindow(int latestIndex) {
    Window window = previousWindow.getValue();
    if (window == null) return;
    previousWindow.clearValue();
    otherWindows.putValue(latestIndex - 1, window);
  }
}
