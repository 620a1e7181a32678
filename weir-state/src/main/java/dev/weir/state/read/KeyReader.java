package dev.weir.state.read;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.state.StoredSchemas;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * States that show one key of a stored snapshot at a time. Changes stay on the heap until {@link
 * #endRead}, so that key migrations apply to keys that the job has not migrated yet. One thread
 * calls it at a time.
 */
public final class KeyReader implements StateRegistry {
  private final StoredSchemas schemas;
  private final EntryKey recordKey = new EntryKey();
  private final EntryLookups.ReusedLookup reusedLookup = new EntryLookups.ReusedLookup();
  private final List<Runnable> migrations = new ArrayList<>();
  private final List<Runnable> resetActions = new ArrayList<>();
  private final Map<Integer, byte[]> slotsById = new HashMap<>();
  private @Nullable EntryLookups lookups;
  private boolean isRowLoaded;

  public KeyReader(StoredSchemas schemas) {
    this.schemas = schemas;
  }

  /** Selects the encoded {@code key}, and runs the key migrations. */
  public void beginRead(byte[] key, EntryLookups newLookups) {
    lookups = newLookups;
    recordKey.setRecordKey(key, 0, key.length);
    migrations.forEach(Runnable::run);
  }

  /** Drops all that was read or changed since {@link #beginRead}. */
  public void endRead() {
    lookups = null;
    isRowLoaded = false;
    slotsById.clear();
    resetActions.forEach(Runnable::run);
    reusedLookup.trimBuffers();
  }

  @Override
  public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
    return new Value<>(StateDescriptor.computeId(name), schemas.adaptValueCodec(name, codec));
  }

  @Override
  public <K, V> MapState<K, V> declareMapState(
      String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    SnapshotMap<K, V> state =
        new SnapshotMap<>(
            this,
            StateDescriptor.computeId(name),
            schemas.adaptMapKeyCodec(name, keyCodec),
            schemas.adaptValueCodec(name, valueCodec));
    resetActions.add(state::discardChanges);
    return state;
  }

  @Override
  public <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention) {
    SnapshotTimeMap<V> state =
        new SnapshotTimeMap<>(
            this, StateDescriptor.computeId(name), schemas.adaptValueCodec(name, codec));
    resetActions.add(state::discardEntries);
    return state;
  }

  @Override
  public boolean hasSavedState(String name) {
    return schemas.valueSchemas().containsKey(name);
  }

  @Override
  public void addKeyMigration(Runnable migration) {
    migrations.add(migration);
  }

  EntryKey getRecordKey() {
    return recordKey;
  }

  EntryLookups getLookups() {
    return Objects.requireNonNull(lookups, "State is used outside of a read, when there is no key");
  }

  List<byte @Nullable []> findValues(int treeId, List<EntryKey> keys) {
    return getLookups().findValues(treeId, keys, reusedLookup);
  }

  /** Returns the slots of the key's row; see {@code KeySelection} for their layout. */
  Map<Integer, byte[]> getSlots() {
    if (isRowLoaded) return slotsById;
    byte[] row = findValues(Run.KEY_TREE, List.of(recordKey)).getFirst();
    isRowLoaded = true;
    if (row == null) return slotsById;
    for (ByteArrayInput input = new ByteArrayInput(row); input.getPosition() < row.length; ) {
      int slotId = input.readInt();
      byte[] content = new byte[input.readInt()];
      input.readBytes(content, 0, content.length);
      slotsById.put(slotId, content);
    }
    return slotsById;
  }

  static <V> byte[] encodeValue(V value, Codec<V> codec) {
    ByteArrayOutput output = new ByteArrayOutput(32);
    codec.writeValue(value, output);
    return output.toByteArray();
  }

  static <V> @Nullable V decodeValue(byte @Nullable [] bytes, Codec<V> codec) {
    return bytes == null ? null : codec.readValue(new ByteArrayInput(bytes));
  }

  private final class Value<V> implements ValueState<V> {
    private final int stateId;
    private final Codec<V> codec;

    Value(int stateId, Codec<V> codec) {
      this.stateId = stateId;
      this.codec = codec;
    }

    @Override
    public @Nullable V getValue() {
      return decodeValue(getSlots().get(stateId), codec);
    }

    @Override
    public void setValue(V value) {
      getSlots().put(stateId, encodeValue(value, codec));
    }

    @Override
    public void clearValue() {
      getSlots().remove(stateId);
    }
  }
}
