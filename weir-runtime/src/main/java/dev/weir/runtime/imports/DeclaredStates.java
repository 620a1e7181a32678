package dev.weir.runtime.imports;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ImportContext;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.KeyEncoding;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.state.KeyedStore;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Lets a keyed function declare its states on a store, and gives them to its importers. */
final class DeclaredStates implements StateRegistry, ImportContext {
  private final String functionName;
  private final KeyedStore store;
  private final long watermark;
  private final Set<String> omittedTimeMaps;
  private final Map<String, Object> statesByName = new TreeMap<>();

  DeclaredStates(
      String functionName, KeyedStore store, long watermark, Set<String> omittedTimeMaps) {
    this.functionName = functionName;
    this.store = store;
    this.watermark = watermark;
    this.omittedTimeMaps = omittedTimeMaps;
  }

  @Override
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    return addState(name, store.declareValueState(name, codec));
  }

  @Override
  public <K, V> MapState<K, V> declareMapState(
      String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    return addState(name, store.declareMapState(name, keyCodec, valueCodec));
  }

  @Override
  public <V> ListState<V> declareListState(String name, Codec<V> codec) {
    return addState(name, store.declareListState(name, codec));
  }

  @Override
  public <K, V> OrderedState<K, V> declareOrderedState(
      String name, KeyEncoding<K> keyEncoding, Codec<V> valueCodec) {
    return addState(name, store.declareOrderedState(name, keyEncoding, valueCodec));
  }

  @Override
  public <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention) {
    return addState(
        name,
        store.declareTimeMapState(name, codec, isTimeMapOmitted(name) ? Duration.ZERO : retention));
  }

  private <S> S addState(String name, S state) {
    statesByName.put(name, state);
    return state;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <V> ValueState<V> getValueState(String name) {
    return getState(name, ValueState.class);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <K, V> MapState<K, V> getMapState(String name) {
    return getState(name, MapState.class);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <V> ListState<V> getListState(String name) {
    return getState(name, ListState.class);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <K, V> OrderedState<K, V> getOrderedState(String name) {
    return getState(name, OrderedState.class);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <V> TimeMapState<V> getTimeMapState(String name) {
    return getState(name, TimeMapState.class);
  }

  private <S> S getState(String name, Class<S> type) {
    Object state = statesByName.get(name);
    if (type.isInstance(state)) return type.cast(state);
    throw new ConfigurationException(
        "The function %s declares no %s with the name %s; its states are %s"
            .formatted(functionName, type.getSimpleName(), name, statesByName.keySet()));
  }

  @Override
  public void registerTimer(long timestamp) {
    store.registerTimer(timestamp);
  }

  @Override
  public long getWatermark() {
    return watermark;
  }

  @Override
  public boolean isTimeMapOmitted(String name) {
    return omittedTimeMaps.contains(name);
  }
}
