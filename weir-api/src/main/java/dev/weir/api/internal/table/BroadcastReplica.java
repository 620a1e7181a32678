package dev.weir.api.internal.table;

import dev.weir.api.TableChange;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's copy of a broadcast table. One task writes it, and all tasks read it. The first
 * change in a checkpoint copies the map, and the versions share their rows. Rows beyond the limit
 * of {@link ReplicaMemory} are held encoded, and each read decodes them.
 *
 * <p>Invariant: a version is read only in later checkpoints than the one that wrote it. The barrier
 * between them passes from the writer to each reader, so no map is read while it changes.
 */
public final class BroadcastReplica<K, V> {
  /** Readers are in the writer's checkpoint or the previous one, and need the version before. */
  private static final int MAX_VERSION_COUNT = 3;

  private record UnknownRow<K>(K key, UnknownCause cause) {}

  private record DecodedEntry<K, V>(TableChange<K, V> change, int rowLength) {}

  /** An entry is a {@link DecodedEntry}, or the row's {@code byte[]} without a wrapper object. */
  private record Version<K>(
      long checkpoint,
      Map<Object, Object> entriesByKey,
      Map<Object, UnknownRow<K>> unknownRowsByKey) {}

  private final TableSchema<K, V> schema;
  private final ReplicaMemory memory;

  /** The newest is first. */
  private volatile List<Version<K>> versions = List.of(new Version<>(-1, Map.of(), Map.of()));

  public BroadcastReplica(TableSchema<K, V> schema) {
    this.schema = schema;
    memory = new ReplicaMemory(schema.name());
  }

  void applyChange(TableChange<K, V> change, @Nullable UnknownCause unknownCause, long checkpoint) {
    if (versions.getFirst().checkpoint() != checkpoint) {
      List<Version<K>> next =
          new ArrayList<>(versions.subList(0, Math.min(versions.size(), MAX_VERSION_COUNT - 1)));
      next.addFirst(
          new Version<>(
              checkpoint,
              copyEntries(next.getFirst().entriesByKey()),
              new HashMap<>(next.getFirst().unknownRowsByKey())));
      versions = next;
    }
    Version<K> version = versions.getFirst();
    Object lookupKey = schema.createLookupKey(change.key());
    replaceEntry(version.entriesByKey(), lookupKey, change);
    version
        .unknownRowsByKey()
        .compute(
            lookupKey,
            (_, _) -> unknownCause == null ? null : new UnknownRow<>(change.key(), unknownCause));
  }

  private Map<Object, Object> copyEntries(Map<Object, Object> entriesByKey) {
    Map<Object, Object> copy = HashMap.newHashMap(entriesByKey.size());
    entriesByKey.forEach(
        (lookupKey, entry) -> {
          copy.put(lookupKey, entry);
          memory.recordEntryCopy();
        });
    return copy;
  }

  private void replaceEntry(
      Map<Object, Object> entriesByKey, Object lookupKey, TableChange<K, V> change) {
    int keyLength = encodeValue(schema.keyCodec(), change.key()).length;
    entriesByKey.compute(
        lookupKey,
        (_, previous) -> {
          if (previous instanceof byte[] bytes) memory.removeEntry(keyLength + bytes.length, false);
          if (previous instanceof DecodedEntry<?, ?> decoded)
            memory.removeEntry(keyLength + decoded.rowLength(), true);
          V row = change.row();
          if (row == null) return null;
          byte[] rowBytes = encodeValue(schema.rowCodec(), row);
          boolean isDecoded = memory.canHoldDecoded(keyLength + rowBytes.length);
          memory.addEntry(keyLength + rowBytes.length, isDecoded);
          return isDecoded ? new DecodedEntry<>(change, rowBytes.length) : rowBytes;
        });
  }

  private static <T> byte[] encodeValue(Codec<T> codec, T value) {
    ByteArrayOutput output = new ByteArrayOutput(64);
    codec.writeValue(value, output);
    return output.toByteArray();
  }

  @SuppressWarnings("unchecked") // replaceEntry stores only changes of this schema.
  private TableChange<K, V> decodeEntry(Object lookupKey, Object entry) {
    return entry instanceof byte[] bytes
        ? new TableChange<>(
            schema.decodeLookupKey(lookupKey),
            schema.rowCodec().readValue(new ByteArrayInput(bytes)))
        : ((DecodedEntry<K, V>) entry).change();
  }

  /** Halts the job if the row is unknown. */
  @Nullable V getRow(K key, long checkpoint) {
    Version<K> version = getVersion(checkpoint);
    Object lookupKey = schema.createLookupKey(key);
    Object entry = version.entriesByKey().get(lookupKey);
    if (entry != null) return decodeEntry(lookupKey, entry).row();
    checkRowKnown(version.unknownRowsByKey().get(lookupKey));
    return null;
  }

  /** Halts the job if any row is unknown. */
  Iterable<TableChange<K, V>> getRows(long checkpoint) {
    Version<K> version = getVersion(checkpoint);
    version.unknownRowsByKey().values().forEach(this::checkRowKnown);
    return () ->
        version.entriesByKey().entrySet().stream()
            .map(entry -> decodeEntry(entry.getKey(), entry.getValue()))
            .iterator();
  }

  private void checkRowKnown(@Nullable UnknownRow<K> unknownRow) {
    if (unknownRow != null) throw unknownRow.cause().createHalt(schema.name(), unknownRow.key());
  }

  /** Returns the rows as of the barrier before {@code checkpoint}. */
  private Version<K> getVersion(long checkpoint) {
    for (Version<K> version : versions) {
      if (version.checkpoint() < checkpoint) return version;
    }
    throw new IllegalStateException(
        "The table %s has no version before checkpoint=%d".formatted(schema.name(), checkpoint));
  }
}
