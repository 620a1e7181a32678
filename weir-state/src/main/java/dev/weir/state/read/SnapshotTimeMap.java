package dev.weir.state.read;

import dev.weir.api.codec.Codec;
import dev.weir.api.state.TimeMapState;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.table.EntryKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A time map of a {@link KeyReader}. A read loads all prefetched times together. */
final class SnapshotTimeMap<V> implements TimeMapState<V> {
  private final KeyReader reader;
  private final int treeId;
  private final Codec<V> codec;

  /** Encoded values; null for a time that is known to have none. */
  private Map<Long, byte @Nullable []> valuesByTime = new HashMap<>();

  private Set<Long> pendingTimes = new LinkedHashSet<>();

  SnapshotTimeMap(KeyReader reader, int treeId, Codec<V> codec) {
    this.reader = reader;
    this.treeId = treeId;
    this.codec = codec;
  }

  /** Replaces the collections, because clearing one costs its largest size so far. */
  void discardEntries() {
    if (!valuesByTime.isEmpty()) valuesByTime = new HashMap<>();
    if (!pendingTimes.isEmpty()) pendingTimes = new LinkedHashSet<>();
  }

  @Override
  public @Nullable V getValue(long time) {
    if (hasExpired(time)) return null;
    if (!valuesByTime.containsKey(time)) {
      pendingTimes.add(time);
      loadPendingTimes();
    }
    return KeyReader.decodeValue(valuesByTime.get(time), codec);
  }

  private void loadPendingTimes() {
    List<EntryKey> keys = new ArrayList<>();
    for (long time : pendingTimes) {
      EntryKey key = new EntryKey();
      key.setTimeKey(time, reader.getRecordKey());
      keys.add(key);
    }
    List<byte @Nullable []> values = reader.findValues(treeId, keys);
    for (int index = 0; index < keys.size(); index++)
      valuesByTime.put(keys.get(index).getTime(), values.get(index));
    pendingTimes = new LinkedHashSet<>();
  }

  @Override
  public void putValue(long time, V value) {
    pendingTimes.remove(time);
    valuesByTime.put(time, KeyReader.encodeValue(value, codec));
  }

  @Override
  public void removeValue(long time) {
    pendingTimes.remove(time);
    valuesByTime.put(time, null);
  }

  @Override
  public void prefetchValue(long time) {
    if (hasExpired(time) || valuesByTime.containsKey(time)) return;
    pendingTimes.add(time);
    reader.getLookups().checkLookupCount(pendingTimes.size());
  }

  @Override
  public boolean hasExpired(long time) {
    return StateDescriptor.isExpired(time, reader.getLookups().getExpiredTime(treeId));
  }

  /** A migration may have written entries that the snapshot lacks. */
  @Override
  public long getMinTime() {
    long minTime = reader.getLookups().getMinTime(treeId);
    for (long time : valuesByTime.keySet()) minTime = Math.min(minTime, time);
    return minTime;
  }
}
