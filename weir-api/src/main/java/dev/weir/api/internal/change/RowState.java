package dev.weir.api.internal.change;

import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import org.jspecify.annotations.Nullable;

/** The latest row of each key of a change stream. */
final class RowState<V> {
  private final ValueState<V> state;
  private final EncodingComparator<V> comparator;

  RowState(StateRegistry registry, String name, ChangeCodecs<?, V> codecs) {
    state = registry.declareValueState(name, codecs.createStateCodec(codecs.rowCodec()));
    comparator = new EncodingComparator<>(codecs.rowCodec());
  }

  @Nullable V getRow() {
    return state.getValue();
  }

  /** Sets the row, or deletes it if {@code row} is null. Returns whether that has changed it. */
  boolean replaceRow(@Nullable V row) {
    if (comparator.areEqual(state.getValue(), row)) return false;
    if (row == null) state.clearValue();
    else state.setValue(row);
    return true;
  }
}
