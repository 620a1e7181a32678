package dev.weir.api.internal.table;

import dev.weir.api.KeyedContext;
import dev.weir.api.internal.table.TableSchema.StoredRow;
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
  private record ReplacedRows<V>(long checkpoint, Map<Object, @Nullable V> rowsByKey) {}

  final TableSchema<K, V> schema;
  private final ValueState<StoredRow<V>> state;
  private ReplacedRows<V> latest = new ReplacedRows<>(-1, Map.of());

  /** Read-only callbacks of one checkpoint run between the changes of the next. */
  private ReplacedRows<V> earlier = latest;

  /** Caches the generation of each partition, which is constant after the load. */
  private final List<Long> generations = new ArrayList<>();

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
    if (!runtime.isLoading()) retainRow(change.key(), findValidRow(previous, runtime), runtime);
    state.setValue(next);
  }

  private @Nullable V findValidRow(@Nullable StoredRow<V> stored, TableRuntime runtime) {
    if (stored == null || stored.row() == null) return null;
    while (generations.size() <= stored.partition())
      generations.add(runtime.getGeneration(schema.name(), generations.size()));
    return stored.generation() < generations.get(stored.partition()) ? null : stored.row();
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

  @Nullable V getRow(KeyedContext<K, ?> context, TableRuntime runtime) {
    long checkpoint = runtime.getCheckpoint();
    ReplacedRows<V> replaced = latest.checkpoint() == checkpoint ? latest : earlier;
    if (replaced.checkpoint() == checkpoint) {
      Object lookupKey = schema.createLookupKey(context.getKey());
      if (replaced.rowsByKey().containsKey(lookupKey)) return replaced.rowsByKey().get(lookupKey);
    }
    return findValidRow(state.getValue(), runtime);
  }
}
