package dev.weir.api.internal.table;

import dev.weir.api.TableChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  private record Version<K, V>(long checkpoint, Map<Object, TableChange<K, V>> entriesByKey) {}

  private final TableSchema<K, V> schema;

  /** The newest is first. */
  private volatile List<Version<K, V>> versions = List.of(new Version<>(-1, Map.of()));

  public BroadcastReplica(TableSchema<K, V> schema) {
    this.schema = schema;
  }

  void applyChange(TableChange<K, V> change, long checkpoint) {
    if (versions.getFirst().checkpoint() != checkpoint) {
      List<Version<K, V>> next =
          new ArrayList<>(versions.subList(0, Math.min(versions.size(), MAX_VERSION_COUNT - 1)));
      next.addFirst(new Version<>(checkpoint, new HashMap<>(next.getFirst().entriesByKey())));
      versions = next;
    }
    Map<Object, TableChange<K, V>> entriesByKey = versions.getFirst().entriesByKey();
    if (change.row() == null) {
      entriesByKey.remove(schema.createLookupKey(change.key()));
    } else {
      entriesByKey.put(schema.createLookupKey(change.key()), change);
    }
  }

  /** Returns the rows as of the barrier before {@code checkpoint}, by lookup key. */
  Map<Object, TableChange<K, V>> getEntries(long checkpoint) {
    for (Version<K, V> version : versions) {
      if (version.checkpoint() < checkpoint) return version.entriesByKey();
    }
    throw new IllegalStateException(
        "The table %s has no version before checkpoint=%d".formatted(schema.name(), checkpoint));
  }
}
