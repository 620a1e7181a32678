package dev.weir.state.read;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.MapState;
import dev.weir.state.KeyGroups;
import dev.weir.state.store.BucketCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A map of a {@link KeyReader}; see {@code StoredMapState} for the layout of its buckets. */
final class SnapshotMap<K, V> implements MapState<K, V> {
  private final KeyReader reader;
  private final int stateId;
  private final Codec<K> keyCodec;
  private final Codec<V> valueCodec;

  /** Encoded values by encoded key; null for a removed entry. */
  private final Map<ByteBuffer, byte @Nullable []> changes = new LinkedHashMap<>();

  SnapshotMap(KeyReader reader, int stateId, Codec<K> keyCodec, Codec<V> valueCodec) {
    this.reader = reader;
    this.stateId = stateId;
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  void discardChanges() {
    changes.clear();
  }

  @Override
  public @Nullable V getValue(K key) {
    ByteArrayOutput encodedKey = new ByteArrayOutput(32);
    keyCodec.writeValue(key, encodedKey);
    ByteBuffer changedKey = ByteBuffer.wrap(encodedKey.getArray(), 0, encodedKey.getLength());
    if (changes.containsKey(changedKey))
      return KeyReader.decodeValue(changes.get(changedKey), valueCodec);
    long hash = KeyGroups.hashKey(encodedKey.getArray(), 0, encodedKey.getLength());
    int index = BucketCursor.getBucketIndex(hash, readBucketCount());
    byte[] bucket = index == 0 ? getFirstBucket() : readBuckets(index, index + 1).getFirst();
    if (bucket == null) return null;
    BucketCursor cursor = new BucketCursor(bucket);
    return cursor.findEntry(encodedKey)
        ? KeyReader.decodeValue(cursor.copyValue(), valueCodec)
        : null;
  }

  @Override
  public void putValue(K key, V value) {
    changes.put(encodeKey(key), KeyReader.encodeValue(value, valueCodec));
  }

  @Override
  public void removeValue(K key) {
    changes.put(encodeKey(key), null);
  }

  private ByteBuffer encodeKey(K key) {
    return ByteBuffer.wrap(KeyReader.encodeValue(key, keyCodec));
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
  public void forEachEntry(BiConsumer<? super K, ? super V> action) {
    List<byte @Nullable []> buckets = new ArrayList<>(readBuckets(1, readBucketCount()));
    buckets.addFirst(getFirstBucket());
    Map<ByteBuffer, byte @Nullable []> entries = new LinkedHashMap<>();
    for (byte[] bucket : buckets) {
      if (bucket == null) continue;
      for (BucketCursor cursor = new BucketCursor(bucket); cursor.advanceEntry(); )
        entries.put(ByteBuffer.wrap(cursor.copyKey()), cursor.copyValue());
    }
    entries.putAll(changes);
    entries.forEach(
        (key, value) -> {
          if (value == null) return;
          action.accept(
              keyCodec.readValue(new ByteArrayInput(key.array())),
              Objects.requireNonNull(KeyReader.decodeValue(value, valueCodec)));
        });
  }

  @Override
  public void clearEntries() {
    changes.clear();
    reader.getSlots().remove(stateId);
    reader.getSlots().remove(stateId + 1);
  }

  @Override
  public void prefetchValue(K key) {}

  private int readBucketCount() {
    byte[] header = reader.getSlots().get(stateId);
    return header == null ? 1 : (int) new ByteArrayInput(header).readVarLong();
  }

  private byte @Nullable [] getFirstBucket() {
    return reader.getSlots().get(stateId + 1);
  }

  private List<byte @Nullable []> readBuckets(int startIndex, int endIndex) {
    reader.getLookups().checkLookupCount(endIndex - startIndex);
    List<EntryKey> keys = new ArrayList<>();
    for (int index = startIndex; index < endIndex; index++) {
      EntryKey key = new EntryKey();
      key.setBucketKey(reader.getRecordKey(), stateId, index);
      keys.add(key);
    }
    return reader.findValues(Run.KEY_TREE, keys);
  }
}
