package dev.weir.benchmarks.state;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.MapState;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/** One state on RocksDB. A database key is the state's index, a time, the key and a map key. */
final class RocksDbState<V> {
  private static final WriteOptions WITHOUT_LOG = new WriteOptions().setDisableWAL(true);

  private final RocksDB database;
  private final int stateIndex;
  private final Supplier<byte[]> selectedKey;
  private final Codec<V> codec;
  private final ByteArrayOutput key = new ByteArrayOutput(64);
  private final ByteArrayOutput value = new ByteArrayOutput(64);

  RocksDbState(RocksDB database, int stateIndex, Supplier<byte[]> selectedKey, Codec<V> codec) {
    this.database = database;
    this.stateIndex = stateIndex;
    this.selectedKey = selectedKey;
    this.codec = codec;
  }

  private RocksDbState<V> selectEntry(long time) {
    key.truncateTo(0);
    key.writeByte(stateIndex);
    key.writeLong(Long.reverseBytes(time));
    key.writeByteArray(selectedKey.get());
    return this;
  }

  private <K> RocksDbState<V> selectEntry(K mapKey, Codec<K> keyCodec) {
    keyCodec.writeValue(mapKey, selectEntry(0).key);
    return this;
  }

  private @Nullable V readEntry() {
    try {
      byte[] bytes = database.get(key.getArray(), 0, key.getLength());
      return bytes == null ? null : codec.readValue(new ByteArrayInput(bytes));
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  private void writeEntry(V newValue) {
    value.truncateTo(0);
    codec.writeValue(newValue, value);
    try {
      database.put(
          WITHOUT_LOG, key.getArray(), 0, key.getLength(), value.getArray(), 0, value.getLength());
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  private void deleteEntry(byte[] databaseKey) {
    try {
      database.delete(WITHOUT_LOG, databaseKey);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  private void scanMap(Consumer<RocksIterator> action) {
    byte[] prefix = selectEntry(0).key.toByteArray();
    try (RocksIterator iterator = database.newIterator()) {
      for (iterator.seek(prefix);
          iterator.isValid() && Arrays.mismatch(iterator.key(), prefix) == prefix.length;
          iterator.next()) {
        action.accept(iterator);
      }
    }
  }

  ValueState<V> asValueState() {
    return new ValueState<>() {
      @Override
      public @Nullable V getValue() {
        return selectEntry(0).readEntry();
      }

      @Override
      public void setValue(V newValue) {
        selectEntry(0).writeEntry(newValue);
      }

      @Override
      public void clearValue() {
        deleteEntry(selectEntry(0).key.toByteArray());
      }
    };
  }

  TimeMapState<V> asTimeMapState() {
    return new TimeMapState<>() {
      @Override
      public @Nullable V getValue(long time) {
        return selectEntry(time).readEntry();
      }

      @Override
      public void putValue(long time, V newValue) {
        selectEntry(time).writeEntry(newValue);
      }

      @Override
      public void removeValue(long time) {
        deleteEntry(selectEntry(time).key.toByteArray());
      }

      @Override
      public void prefetchValue(long time) {}
    };
  }

  <K> MapState<K, V> asMapState(Codec<K> keyCodec) {
    return new MapState<>() {
      @Override
      public @Nullable V getValue(K mapKey) {
        return selectEntry(mapKey, keyCodec).readEntry();
      }

      @Override
      public void putValue(K mapKey, V newValue) {
        selectEntry(mapKey, keyCodec).writeEntry(newValue);
      }

      @Override
      public void removeValue(K mapKey) {
        deleteEntry(selectEntry(mapKey, keyCodec).key.toByteArray());
      }

      @Override
      public void forEachEntry(BiConsumer<? super K, ? super V> action) {
        int prefixLength = selectEntry(0).key.getLength();
        scanMap(
            iterator -> {
              ByteArrayInput keyInput = new ByteArrayInput(iterator.key());
              keyInput.setPosition(prefixLength);
              action.accept(
                  keyCodec.readValue(keyInput),
                  codec.readValue(new ByteArrayInput(iterator.value())));
            });
      }

      @Override
      public void clearEntries() {
        scanMap(iterator -> deleteEntry(iterator.key()));
      }

      @Override
      public void prefetchValue(K mapKey) {}
    };
  }
}
