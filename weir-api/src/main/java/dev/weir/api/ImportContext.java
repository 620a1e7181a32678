package dev.weir.api;

import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;

/**
 * The states that a keyed function declares, for the importer of an {@link ImportInput}. They apply
 * to the key of the row that is being imported. A getter throws {@link ConfigurationException} if
 * the function declares no such state; the type arguments must be those of the declaration.
 */
public interface ImportContext {
  /** Returns a value state, or the accumulator of an aggregating state. */
  <V> ValueState<V> getValueState(String name);

  <K, V> MapState<K, V> getMapState(String name);

  <V> ListState<V> getListState(String name);

  <K, V> OrderedState<K, V> getOrderedState(String name);

  <V> TimeMapState<V> getTimeMapState(String name);

  /** Registers a timer. One that is not after {@link #getWatermark} fires when the job starts. */
  void registerTimer(long timestamp);

  /** Returns the watermark at which the job will start, or {@link Long#MIN_VALUE}. */
  long getWatermark();

  /** Returns whether the input that {@link ImportInput#withTimeMap} names for it is omitted. */
  boolean isTimeMapOmitted(String name);
}
