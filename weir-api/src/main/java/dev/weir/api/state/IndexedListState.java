package dev.weir.api.state;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.IterationGuard;
import dev.weir.api.internal.SortableMapState;
import java.util.Objects;
import java.util.function.Consumer;

/** A list as a map from index to element. Invariant: the map has the indexes below the size. */
final class IndexedListState<V> implements ListState<V> {
  private static final Codec<Long> INDEX_CODEC =
      Codecs.createCodec(
          INDEX_SCHEMA, (index, output) -> output.writeVarLong(index), BinaryInput::readVarLong);

  private final MapState<Long, V> elements;
  private final ValueState<Long> size;
  private final IterationGuard guard;

  IndexedListState(StateRegistry registry, String name, Codec<V> codec) {
    elements = registry.declareMapState(name, INDEX_CODEC, codec);
    size = registry.declareValueState(name + SIZE_SUFFIX, Codecs.LONG);
    guard = new IterationGuard(name, "forEachValue");
  }

  @Override
  public void addValue(V value) {
    guard.checkChangeAllowed();
    long index = getSize();
    elements.putValue(index, value);
    size.setValue(index + 1);
  }

  @Override
  public long getSize() {
    return size.getValueOrDefault(0L);
  }

  @Override
  public void forEachValue(Consumer<? super V> action) {
    guard.runIteration(() -> visitValues(action));
  }

  private void visitValues(Consumer<? super V> action) {
    long elementCount = getSize();
    long visitedCount =
        elementCount > 0 && elements instanceof SortableMapState<Long, V> sortableElements
            ? sortableElements.visitLeadingValues(Long::longValue, action)
            : 0;
    for (long index = visitedCount; index < elementCount; index++) {
      action.accept(Objects.requireNonNull(elements.getValue(index)));
    }
  }

  @Override
  public void clearValues() {
    guard.checkChangeAllowed();
    if (getSize() == 0) return;
    elements.clearEntries();
    size.clearValue();
  }
}
