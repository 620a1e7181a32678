package dev.weir.runtime.read;

import dev.weir.api.codec.Codec;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.state.read.KeyReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Gives a read the states of its function as that function's migrations show them. The function
 * declares its states first, and the read then gets the same instances.
 */
final class MigratingRegistry implements StateRegistry {
  private final KeyReader states;

  /** Values need no entry, because {@link KeyReader} shares them by name. */
  private final Map<String, Object> mapsByName = new HashMap<>();

  MigratingRegistry(KeyReader states) {
    this.states = states;
  }

  @Override
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    return states.declareValueState(name, codec);
  }

  @Override
  @SuppressWarnings("unchecked") // A read has the schemas of its function.
  public <K, V> MapState<K, V> declareMapState(
      String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    return (MapState<K, V>)
        mapsByName.computeIfAbsent(name, _ -> states.declareMapState(name, keyCodec, valueCodec));
  }

  @Override
  @SuppressWarnings("unchecked") // A read has the schemas of its function.
  public <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention) {
    return (TimeMapState<V>)
        mapsByName.computeIfAbsent(name, _ -> states.declareTimeMapState(name, codec, retention));
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public <S, V> TimeMapState<V> migrateTimeMapState(
      String savedName,
      Codec<S> savedCodec,
      Duration retention,
      Function<? super S, ? extends V> converter,
      TimeMapState<V> current) {
    TimeMapState<V> migrated =
        states.migrateTimeMapState(savedName, savedCodec, retention, converter, current);
    mapsByName.replaceAll((_, state) -> state == current ? migrated : state);
    return migrated;
  }

  @Override
  public boolean hasSavedState(String name) {
    return states.hasSavedState(name);
  }

  @Override
  public void addKeyMigration(Runnable migration) {
    states.addKeyMigration(migration);
  }
}
