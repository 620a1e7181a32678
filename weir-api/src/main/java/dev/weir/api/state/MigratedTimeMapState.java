package dev.weir.api.state;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A time map over the entries of a saved one, which is only read until it has expired. */
record MigratedTimeMapState<S, V>(
    TimeMapState<V> current, TimeMapState<S> saved, Function<? super S, ? extends V> converter)
    implements TimeMapState<V> {
  @Override
  public @Nullable V getValue(long time) {
    V value = current.getValue(time);
    if (value != null) return value;
    S savedValue = saved.getValue(time);
    return savedValue == null ? null : converter.apply(savedValue);
  }

  @Override
  public void putValue(long time, V value) {
    current.putValue(time, value);
  }

  @Override
  public void removeValue(long time) {
    current.removeValue(time);
    saved.removeValue(time);
  }

  @Override
  public void prefetchValue(long time) {
    current.prefetchValue(time);
    saved.prefetchValue(time);
  }

  @Override
  public boolean hasExpired(long time) {
    return current.hasExpired(time) && saved.hasExpired(time);
  }

  @Override
  public long getMinTime() {
    return Math.min(current.getMinTime(), saved.getMinTime());
  }
}
