package dev.weir.api.internal.table;

import dev.weir.api.TableChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's copy of a broadcast table. One task writes it, and all tasks read it. The first
 * change in a checkpoint copies the map, and the versions share their rows.
 *
 * <p>Invariant: a version is read only in later checkpoints than the one that wrote it. The barrier
 * between them passes from the writer to each reader, so no map is read while it changes.
 */
public final class BroadcastReplica<K, V> {
  /** Readers are in the writer's checkpoint or the previous one, and need the version before. */
  private static final int MAX_VERSION_COUNT = 3;

  private record UnknownRow<K>(K key, UnknownCause cause) {}

  private record Version<K, V>(
      long checkpoint,
      Map<Object, TableChange<K, V>> entriesByKey,
      Map<Object, UnknownRow<K>> unknownRowsByKey) {}

  private final TableSchema<K, V> schema;

  /** The newest is first. */
  private volatile List<Version<K, V>> versions = List.of(new Version<>(-1, Map.of(), Map.of()));

  public BroadcastReplica(TableSchema<K, V> schema) {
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
    version.entriesByKey().compute(lookupKey, (_, _) -> change.row() == null ? null : change);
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
    TableChange<K, V> entry = version.entriesByKey().get(lookupKey);
    if (entry != null) return entry.row();
    checkRowKnown(version.unknownRowsByKey().get(lookupKey));
    return null;
  }

  /** Halts the job if any row is unknown. */
  Collection<TableChange<K, V>> getRows(long checkpoint) {
    Version<K, V> version = getVersion(checkpoint);
    version.unknownRowsByKey().values().forEach(this::checkRowKnown);
    return version.entriesByKey().values();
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
