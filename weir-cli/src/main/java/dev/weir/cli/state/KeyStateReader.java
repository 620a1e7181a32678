package dev.weir.cli.state;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.Codec;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.state.KeyEncoding;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.read.KeyParser;
import dev.weir.runtime.read.StateJson;
import dev.weir.state.KeyedStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Learns a keyed function's states from their declarations, and reads them for one key. */
final class KeyStateReader implements StateRegistry {
  private record MapEntry(Object key, Object value) {}

  private record TimeEntry(Instant time, Object value) {}

  private final KeyedStore store;
  private final List<Long> times;
  private final Map<String, Supplier<@Nullable Object>> readersByName = new LinkedHashMap<>();

  private KeyStateReader(KeyedStore store, List<Long> times) {
    this.store = store;
    this.times = times;
  }

  /** Returns each state by name. A time map is read at {@code times}; it cannot be scanned. */
  static Map<String, @Nullable Object> readStates(
      KeyedNode<?, ?, ?> node, KeyedStore store, byte[] key, List<Long> times) {
    KeyStateReader reader = new KeyStateReader(store, times);
    var _ = node.factory().apply(reader);
    store.selectKey(key, 0, key.length);
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    reader.readersByName.forEach((name, stateReader) -> values.put(name, stateReader.get()));
    return values;
  }

  /** Encodes a key that is given as plain text for a string, and as JSON for any other type. */
  static <K> byte[] encodeKey(Codec<K> codec, String text) {
    try {
      return new KeyParser<>(codec, StateJson.createMapper()).parseKey(text).bytes();
    } catch (IllegalArgumentException exception) {
      throw new ConfigurationException(
          "Invalid --key=%s %s".formatted(text, exception.getMessage()), exception);
    }
  }

  /** A key that has had no record or timer since an upgrade still has its earlier states. */
  @Override
  public boolean hasSavedState(String name) {
    return store.hasSavedState(name);
  }

  @Override
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    ValueState<V> state = store.declareValueState(name, codec);
    readersByName.put(name, state::getValue);
    return state;
  }

  @Override
  public <K, V> MapState<K, V> declareMapState(
      String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    MapState<K, V> state = store.declareMapState(name, keyCodec, valueCodec);
    readersByName.put(
        name,
        () -> {
          List<MapEntry> entries = new ArrayList<>();
          state.forEachEntry((key, value) -> entries.add(new MapEntry(key, value)));
          if (keyCodec.getSchema().equals(ListState.INDEX_SCHEMA))
            entries.sort(Comparator.comparingLong(entry -> (Long) entry.key()));
          return entries.isEmpty() ? null : entries;
        });
    return state;
  }

  @Override
  public <K, V> OrderedState<K, V> declareOrderedState(
      String name, KeyEncoding<K> keyEncoding, Codec<V> valueCodec) {
    OrderedState<K, V> state = store.declareOrderedState(name, keyEncoding, valueCodec);
    readersByName.put(
        name,
        () -> {
          List<MapEntry> entries = new ArrayList<>();
          state.scanRange(null, null, (key, value) -> entries.add(new MapEntry(key, value)));
          return entries.isEmpty() ? null : entries;
        });
    return state;
  }

  @Override
  public <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention) {
    TimeMapState<V> state = store.declareTimeMapState(name, codec, retention);
    readersByName.put(
        name,
        () -> {
          if (times.isEmpty()) return "a time map; pass --from and --to to read it";
          List<TimeEntry> entries = new ArrayList<>();
          for (long time : times) {
            V value = state.getValue(time);
            if (value != null) entries.add(new TimeEntry(Instant.ofEpochMilli(time), value));
          }
          return entries;
        });
    return state;
  }
}
