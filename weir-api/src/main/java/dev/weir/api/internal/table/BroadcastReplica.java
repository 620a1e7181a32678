package dev.weir.api.internal.table;

import dev.weir.api.JobHaltedException;
import dev.weir.api.TableChange;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's copy of a broadcast table. One task writes it, and all tasks read it. The first
 * change in a checkpoint copies the map, and the versions share their rows.
 *
 * <p>Invariant: a version is read only in later checkpoints than the one that wrote it. The barrier
 * between them passes from the writer to each reader, so no map is read while its keys change. A
 * reader only replaces an encoded row by its decoded form, which other threads need not see.
 */
public final class BroadcastReplica<K, V> {
  /** Readers are in the writer's checkpoint or the previous one, and need the version before. */
  private static final int MAX_VERSION_COUNT = 3;

  /** A node of a hash map, and its part of the table. */
  private static final int MAP_ENTRY_BYTES = 80;

  private record UnknownRow<K>(K key, UnknownCause cause) {}

  private record Version<K, V>(
      long checkpoint,
      Map<Object, BroadcastRow<K, V>> entriesByKey,
      Map<Object, UnknownRow<K>> unknownRowsByKey) {}

  private final TableSchema<K, V> schema;
  private final AtomicLong retainedBytes;
  private final long maxRetainedBytes;
  private long mapBytes;

  /** The newest is first. */
  private volatile List<Version<K, V>> versions = List.of(new Version<>(-1, Map.of(), Map.of()));

  /** All tables of a job on a worker share {@code retainedBytes}. */
  public BroadcastReplica(
      TableSchema<K, V> schema, AtomicLong retainedBytes, long maxRetainedBytes) {
    this.retainedBytes = retainedBytes;
    this.maxRetainedBytes = maxRetainedBytes;
    this.schema = schema;
  }

  void applyChange(TableChange<K, V> change, @Nullable UnknownCause unknownCause, long checkpoint) {
    if (versions.getFirst().checkpoint() != checkpoint) {
      List<Version<K, V>> next =
          new ArrayList<>(versions.subList(0, Math.min(versions.size(), MAX_VERSION_COUNT - 1)));
      next.addFirst(
          new Version<>(
              checkpoint,
              new HashMap<>(next.getFirst().entriesByKey()),
              new HashMap<>(next.getFirst().unknownRowsByKey())));
      versions = next;
    }
    Version<K, V> version = versions.getFirst();
    Object lookupKey = schema.createLookupKey(change.key());
    V row = change.row();
    BroadcastRow<K, V> previous;
    if (row == null) {
      previous = version.entriesByKey().remove(lookupKey);
    } else {
      BroadcastRow<K, V> entry = BroadcastRow.encodeRow(change.key(), row, schema.rowCodec());
      previous = version.entriesByKey().put(lookupKey, entry);
      retainedBytes.addAndGet(entry.countRetainedBytes());
    }
    if (previous != null) retainedBytes.addAndGet(-previous.countRetainedBytes());
    long previousMapBytes = mapBytes;
    mapBytes = 0;
    for (Version<K, V> kept : versions)
      mapBytes += (long) MAP_ENTRY_BYTES * kept.entriesByKey().size();
    if (retainedBytes.addAndGet(mapBytes - previousMapBytes) > maxRetainedBytes) {
      throw new JobHaltedException(
          "The broadcast table %s exceeds its limit of heap, which is %d MiB on this worker for all of the job's tables. Raise -Xmx in the workers' WEIR_JAVA_OPTIONS, or resume with a job that reads a keyed table with a new name."
              .formatted(schema.name(), maxRetainedBytes >> 20));
    }
    version
        .unknownRowsByKey()
        .compute(
            lookupKey,
            (_, _) -> unknownCause == null ? null : new UnknownRow<>(change.key(), unknownCause));
  }

  /** Halts the job if the row is unknown. */
  @Nullable V getRow(K key, long checkpoint) {
    Version<K, V> version = getVersion(checkpoint);
    Object lookupKey = schema.createLookupKey(key);
    BroadcastRow<K, V> entry = version.entriesByKey().get(lookupKey);
    if (entry != null) return loadRow(version, lookupKey, entry);
    checkRowKnown(version.unknownRowsByKey().get(lookupKey));
    return null;
  }

  /** Halts the job if any row is unknown. */
  void checkAllRowsKnown(long checkpoint) {
    getVersion(checkpoint).unknownRowsByKey().values().forEach(this::checkRowKnown);
  }

  void forEachRow(long checkpoint, BiConsumer<? super K, ? super V> action) {
    Version<K, V> version = getVersion(checkpoint);
    for (Map.Entry<Object, BroadcastRow<K, V>> entry : version.entriesByKey().entrySet()) {
      BroadcastRow<K, V> row = entry.getValue();
      action.accept(row.getKey(), loadRow(version, entry.getKey(), row));
    }
  }

  private V loadRow(Version<K, V> version, Object lookupKey, BroadcastRow<K, V> entry) {
    V row = entry.get();
    if (row != null) return row;
    V decodedRow = entry.decodeRow(schema.rowCodec());
    BroadcastRow<K, V> replacement = entry.withRow(decodedRow);
    VarHandle.releaseFence(); // A thread that sees the replacement must see all of its row.
    version.entriesByKey().replace(lookupKey, replacement);
    return decodedRow;
  }

  private void checkRowKnown(@Nullable UnknownRow<K> unknownRow) {
    if (unknownRow != null) throw unknownRow.cause().createHalt(schema.name(), unknownRow.key());
  }

  /** Returns the rows as of the barrier before {@code checkpoint}. */
  private Version<K, V> getVersion(long checkpoint) {
    for (Version<K, V> version : versions) {
      if (version.checkpoint() < checkpoint) return version;
    }
    throw new IllegalStateException(
        "The table %s has no version before checkpoint=%d".formatted(schema.name(), checkpoint));
  }
}
