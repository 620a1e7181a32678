package dev.weir.api.internal.table;

import dev.weir.api.KeyedContext;
import dev.weir.api.TableChange;
import dev.weir.api.internal.table.TableSchema.StoredRow;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.HashMap;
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
  private record ReplacedRows<V>(long checkpoint, Map<Object, @Nullable V> rowsByKey) {}

  final TableSchema<K, V> schema;
  private final ValueState<StoredRow<V>> state;
  private ReplacedRows<V> latest = new ReplacedRows<>(-1, Map.of());

  /** Read-only callbacks of one checkpoint run between the changes of the next. */
  private ReplacedRows<V> earlier = latest;

  KeyedRows(TableSchema<K, V> schema, StateRegistry registry) {
    this.schema = schema;
    state = registry.declareValueState(schema.getStateName(), schema.createStateCodec());
  }

  void applyChange(TableChange<K, V> change, KeyedContext<K, ?> context, TableRuntime runtime) {
    StoredRow<V> previous = state.getValue();
    StoredRow<V> next = schema.computeStoredRow(previous, change, context);
    if (!runtime.isLoading())
      retainRow(change.key(), previous == null ? null : previous.row(), runtime);
    state.setValue(next);
  }

  private void retainRow(K key, @Nullable V row, TableRuntime runtime) {
    if (latest.checkpoint() != runtime.getCheckpoint()) {
      earlier = latest;
      latest = new ReplacedRows<>(runtime.getCheckpoint(), new HashMap<>());
    }
    Object lookupKey = schema.createLookupKey(key);
    if (latest.rowsByKey().containsKey(lookupKey)) return;
    latest.rowsByKey().put(lookupKey, row);
    runtime.addRetainedBytes(schema.measureEntry(key, row));
  }

  @Nullable V getRow(KeyedContext<K, ?> context, long checkpoint) {
    ReplacedRows<V> replaced = latest.checkpoint() == checkpoint ? latest : earlier;
    if (replaced.checkpoint() == checkpoint) {
      Object lookupKey = schema.createLookupKey(context.getKey());
      if (replaced.rowsByKey().containsKey(lookupKey)) return replaced.rowsByKey().get(lookupKey);
    }
    StoredRow<V> stored = state.getValue();
    return stored == null ? null : stored.row();
  }
}
