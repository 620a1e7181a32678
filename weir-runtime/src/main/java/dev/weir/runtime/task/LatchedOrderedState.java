package dev.weir.runtime.task;

import dev.weir.api.state.OrderedState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An ordered state that records its exceptions in the task's {@link FailureLatch}. */
record LatchedOrderedState<K, V>(OrderedState<K, V> state, FailureLatch latch)
    implements OrderedState<K, V> {
  @Override
  public @Nullable V getValue(K key) {
    return latch.computeResult(() -> state.getValue(key));
  }

  @Override
  public void putValue(K key, V value) {
    latch.runCall(() -> state.putValue(key, value));
  }

  @Override
  public void putEntries(List<Entry<K, V>> entries) {
    latch.runCall(() -> state.putEntries(entries));
  }

  @Override
  public void removeValue(K key) {
    latch.runCall(() -> state.removeValue(key));
  }

  @Override
  public @Nullable Entry<K, V> getFirstEntry() {
    return latch.computeResult(state::getFirstEntry);
  }

  @Override
  public @Nullable Entry<K, V> getLastEntry() {
    return latch.computeResult(state::getLastEntry);
  }

  @Override
  public @Nullable Entry<K, V> getFloorEntry(K key) {
    return latch.computeResult(() -> state.getFloorEntry(key));
  }

  @Override
  public @Nullable Entry<K, V> getCeilingEntry(K key) {
    return latch.computeResult(() -> state.getCeilingEntry(key));
  }

  @Override
  public void scanRange(
      @Nullable K fromKey, @Nullable K toKey, Visitor<? super K, ? super V> visitor) {
    latch.runCall(() -> state.scanRange(fromKey, toKey, wrapVisitor(visitor)));
  }

  @Override
  public void scanRangeDescending(
      @Nullable K fromKey, @Nullable K toKey, Visitor<? super K, ? super V> visitor) {
    latch.runCall(() -> state.scanRangeDescending(fromKey, toKey, wrapVisitor(visitor)));
  }

  @Override
  public void removeRange(@Nullable K fromKey, @Nullable K toKey) {
    latch.runCall(() -> state.removeRange(fromKey, toKey));
  }

  @Override
  public void clearEntries() {
    latch.runCall(state::clearEntries);
  }

  @Override
  public boolean isEmpty() {
    return latch.computeResult(state::isEmpty);
  }

  private Visitor<K, V> wrapVisitor(Visitor<? super K, ? super V> visitor) {
    return (key, value) -> latch.testVisitor(() -> visitor.visitEntry(key, value));
  }
}
