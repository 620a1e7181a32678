package dev.weir.api.state;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The encoded states of one key. It counts their reads and writes, and the bytes of those. */
public final class HeapStateRegistry implements StateRegistry {
  private final Map<List<Object>, byte[]> values = new HashMap<>();
  private long accessCount;
  private long accessedBytes;

  public long getAccessCount() {
    return accessCount;
  }

  public long getAccessedBytes() {
    return accessedBytes;
  }

  public int getValueCount() {
    return values.size();
  }

  public long getStoredBytes() {
    return values.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  private <V> V readValue(List<Object> key, Codec<V> codec) {
    accessCount++;
    byte[] bytes = values.get(key);
    if (bytes == null) return null;
    accessedBytes += bytes.length;
    return codec.readValue(new ByteArrayInput(bytes));
  }

  private <V> void writeValue(List<Object> key, V value, Codec<V> codec) {
    accessCount++;
    ByteArrayOutput output = new ByteArrayOutput(16);
    codec.writeValue(value, output);
    accessedBytes += output.getLength();
    values.put(key, output.toByteArray());
  }

  @Override
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    return new ValueState<>() {
      @Override
      public V getValue() {
        return readValue(List.of(name), codec);
      }

      @Override
      public void setValue(V value) {
        writeValue(List.of(name), value, codec);
      }

      @Override
      public void clearValue() {
        values.remove(List.<Object>of(name));
      }
    };
  }

  @Override
  public <K, V> MapState<K, V> declareMapState(String name, Codec<K> keyCodec, Codec<V> codec) {
    return new MapState<>() {
      @Override
      public V getValue(K key) {
        return readValue(List.of(name, key), codec);
      }

      @Override
      public void putValue(K key, V value) {
        writeValue(List.of(name, key), value, codec);
      }

      @Override
      public void removeValue(K key) {
        accessCount++;
        values.remove(List.<Object>of(name, key));
      }

      @Override
      @SuppressWarnings("unchecked")
      public void forEachEntry(BiConsumer<? super K, ? super V> action) {
        for (List<Object> key : values.keySet()) {
          if (key.getFirst().equals(name)) action.accept((K) key.getLast(), readValue(key, codec));
        }
      }

      @Override
      public void clearEntries() {
        values.keySet().removeIf(key -> key.getFirst().equals(name));
      }

      @Override
      public void prefetchValue(K key) {}
    };
  }

  @Override
  public <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention) {
    throw new UnsupportedOperationException();
  }
}
