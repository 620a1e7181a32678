package dev.weir.api.internal.table;

import dev.weir.api.KeyedContext;
import dev.weir.api.source.RereadHistory;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One task's part of a keyed table. A change is written to state at once, so a snapshot has the
 * table at its checkpoint's offsets. The replaced row stays on the heap for the rest of that
 * checkpoint, and reads return it.
 *
 * <p>Invariant: a read in a checkpoint returns the row as of the previous barrier.
 */
final class KeyedRows<K, V> {
  /**
   * The rows that the changes of one checkpoint replaced, by lookup key; null if there was none.
   */
  private record ReplacedRows<V>(long checkpoint, Map<Object, @Nullable StoredRow<V>> rowsByKey) {}

  final TableSchema<K, V> schema;
  private final ValueState<StoredRow<V>> state;
  private ReplacedRows<V> latest = new ReplacedRows<>(-1, Map.of());

  /** Read-only callbacks of one checkpoint run between the changes of the next. */
  private ReplacedRows<V> earlier = latest;

  /** Caches the rereads of each partition, which are constant after the load. */
  private final List<RereadHistory> histories = new ArrayList<>();

  KeyedRows(TableSchema<K, V> schema, StateRegistry registry) {
    this.schema = schema;
    state = registry.declareValueState(schema.getStateName(), schema.createStateCodec());
  }

  void applyChange(TableUpdate<K, V> change, KeyedContext<K, ?> context, TableRuntime runtime) {
    StoredRow<V> previous = state.getValue();
    if (change.isReread()) {
      StoredRow<V> next = schema.computeRereadRow(previous, change, context);
      if (next != null) state.setValue(next);
      return;
    }
    StoredRow<V> next = schema.computeStoredRow(previous, change, context);
    if (!runtime.isLoading()) retainRow(change.key(), previous, runtime);
    state.setValue(next);
  }

  /** Halts the job if the row is unknown. */
  private @Nullable V findValidRow(K key, @Nullable StoredRow<V> stored, TableRuntime runtime) {
    if (stored == null) return null;
    while (histories.size() <= stored.partition())
      histories.add(runtime.getRereadHistory(schema.name(), histories.size()));
    StoredRow<V> current =
        stored.row() == null ? stored : stored.applyRereads(histories.get(stored.partition()));
    UnknownCause cause = current.unknownCause();
    if (cause != null) throw cause.createHalt(schema.name(), key);
    return current.row();
  }

  private void retainRow(K key, @Nullable StoredRow<V> row, TableRuntime runtime) {
    if (latest.checkpoint() != runtime.getCheckpoint()) {
      earlier = latest;
      latest = new ReplacedRows<>(runtime.getCheckpoint(), new HashMap<>());
    }
    Object lookupKey = schema.createLookupKey(key);
    if (latest.rowsByKey().containsKey(lookupKey)) return;
    latest.rowsByKey().put(lookupKey, row);
    runtime.addRetainedBytes(schema.measureEntry(key, row == null ? null : row.row()));
  }

  @Nullable V getRow(KeyedContext<K, ?> context, TableRuntime runtime) {
    long checkpoint = runtime.getCheckpoint();
    ReplacedRows<V> replaced = latest.checkpoint() == checkpoint ? latest : earlier;
    if (replaced.checkpoint() == checkpoint) {
      Object lookupKey = schema.createLookupKey(context.getKey());
      if (replaced.rowsByKey().containsKey(lookupKey))
        return findValidRow(context.getKey(), replaced.rowsByKey().get(lookupKey), runtime);
    }
    return findValidRow(context.getKey(), state.getValue(), runtime);
  }
}
