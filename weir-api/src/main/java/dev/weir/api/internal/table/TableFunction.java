package dev.weir.api.internal.table;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.internal.FunctionWrapper;
import dev.weir.api.state.StateRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Wraps a keyed function that reads tables: it applies their changes and serves its lookups. */
@SuppressWarnings({"unchecked", "ReferenceEquality"}) // A schema object identifies its table.
public final class TableFunction<K, T, R>
    implements KeyedFunction<K, Object, R>, TableRuntime.Client, FunctionWrapper {
  private final KeyedFunction<K, T, R> function;
  private final List<KeyedRows<K, ?>> keyedTables = new ArrayList<>();
  private final List<TableSchema<?, ?>> broadcastSchemas;
  private final List<BroadcastReplica<?, ?>> replicas = new ArrayList<>();
  private @Nullable TableRuntime runtime;

  public TableFunction(
      KeyedFunction<K, T, R> function,
      List<TableSchema<K, ?>> keyedSchemas,
      List<TableSchema<?, ?>> broadcastSchemas,
      StateRegistry registry) {
    this.function = function;
    this.broadcastSchemas = broadcastSchemas;
    for (TableSchema<K, ?> schema : keyedSchemas)
      keyedTables.add(new KeyedRows<>(schema, registry));
  }

  /** Returns the function of {@code context}, for a lookup in the table {@code schema}. */
  public static TableFunction<?, ?, ?> getReader(
      KeyedContext<?, ?> context, TableSchema<?, ?> schema) {
    if (!(context instanceof TableRuntime.Context task)) throw createUnconnectedException(schema);
    RuntimeException failure;
    if (!(task.getFunction() instanceof TableFunction<?, ?, ?> reader
        && reader.readsTable(schema))) {
      failure = createUnconnectedException(schema);
    } else if (reader.getRuntime().isLoading()) {
      failure =
          new JobHaltedException(
              "A function reads the table \"%s\" before it is loaded, for a record that derives from getInvalidRecords() of a table. Resume with a job that looks up no row for such records."
                  .formatted(schema.name()));
    } else {
      return reader;
    }
    task.recordFailure(failure);
    throw failure;
  }

  private boolean readsTable(TableSchema<?, ?> schema) {
    for (KeyedRows<K, ?> rows : keyedTables) {
      if (rows.schema == schema) return true;
    }
    for (TableSchema<?, ?> broadcastSchema : broadcastSchemas) {
      if (broadcastSchema == schema) return true;
    }
    return false;
  }

  public <L, V> @Nullable V getKeyedRow(TableSchema<L, V> schema, KeyedContext<L, ?> context) {
    try {
      return getKeyedRows(schema).getRow(context, getRuntime());
    } catch (JobHaltedException halt) {
      throw recordHalt(halt, context);
    }
  }

  public <L, V> @Nullable V getBroadcastRow(
      TableSchema<L, V> schema, L key, KeyedContext<?, ?> context) {
    try {
      return getReplica(schema).getRow(key, getRuntime().getCheckpoint());
    } catch (JobHaltedException halt) {
      throw recordHalt(halt, context);
    }
  }

  public <L, V> void forEachBroadcastRow(
      TableSchema<L, V> schema,
      KeyedContext<?, ?> context,
      BiConsumer<? super L, ? super V> action) {
    BroadcastReplica<L, V> replica = getReplica(schema);
    long checkpoint = getRuntime().getCheckpoint();
    try {
      replica.checkAllRowsKnown(checkpoint);
    } catch (JobHaltedException halt) {
      throw recordHalt(halt, context);
    }
    replica.forEachRow(checkpoint, action);
  }

  private static JobHaltedException recordHalt(
      JobHaltedException halt, KeyedContext<?, ?> context) {
    ((TableRuntime.Context) context).recordFailure(halt);
    return halt;
  }

  private <L, V> BroadcastReplica<L, V> getReplica(TableSchema<L, V> schema) {
    for (int index = 0; index < broadcastSchemas.size(); index++) {
      if (broadcastSchemas.get(index) == schema)
        return (BroadcastReplica<L, V>) replicas.get(index);
    }
    throw createUnconnectedException(schema);
  }

  private <L, V> KeyedRows<L, V> getKeyedRows(TableSchema<L, V> schema) {
    for (KeyedRows<K, ?> rows : keyedTables) {
      if (rows.schema == schema) return (KeyedRows<L, V>) rows;
    }
    throw createUnconnectedException(schema);
  }

  private static ConfigurationException createUnconnectedException(TableSchema<?, ?> schema) {
    return new ConfigurationException(
        "A function reads the table \"%s\", which its stream is not connected to. Call connectTable before applyFunction."
            .formatted(schema.name()));
  }

  @Override
  public void bindRuntime(TableRuntime newRuntime) {
    runtime = newRuntime;
    broadcastSchemas.forEach(schema -> replicas.add(newRuntime.getReplica(schema)));
  }

  private TableRuntime getRuntime() {
    return Objects.requireNonNull(runtime);
  }

  @Override
  public void processRecord(Object record, KeyedContext<K, R> context) {
    if (record instanceof KeyedChange<?, ?> keyed) {
      applyChange((KeyedChange<K, ?>) keyed, context);
    } else {
      function.processRecord((T) record, context);
    }
  }

  private <V> void applyChange(KeyedChange<K, V> keyed, KeyedContext<K, R> context) {
    getKeyedRows(keyed.schema()).applyChange(keyed.change(), context, getRuntime());
  }

  @Override
  public void prefetchState(Object record, KeyedContext<K, R> context) {
    if (!(record instanceof KeyedChange)) function.prefetchState((T) record, context);
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, R> context) {
    function.processTimer(timestamp, context);
  }

  @Override
  public void processCheckpoint(KeyedContext<K, R> context) {
    function.processCheckpoint(context);
  }

  @Override
  public void processSavedKey(KeyedContext<K, R> context) {
    function.processSavedKey(context);
  }

  @Override
  public void processErasure(KeyedContext<K, R> context) {
    function.processErasure(context);
  }

  @Override
  public Object getDelegate() {
    return function;
  }

  @Override
  public boolean isCheckpointCallbackReadOnly() {
    return function.isCheckpointCallbackReadOnly();
  }
}
