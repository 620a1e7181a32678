package dev.weir.api;

import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.Port;
import dev.weir.api.internal.table.KeyedChange;
import dev.weir.api.internal.table.TableFunction;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.api.internal.table.TableUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table with the key of the functions that read it. Its rows are part of their keyed state, so it
 * may be larger than memory.
 */
public final class KeyedTable<K, V> extends Table<K, V> {
  @SuppressWarnings("unchecked") // The source task emits updates of this schema.
  KeyedTable(Pipeline pipeline, TableSchema<K, V> schema, int sourceNodeIndex) {
    super(
        pipeline,
        schema,
        sourceNodeIndex,
        pipeline.addNode(
            new FunctionNode<Object, KeyedChange<K, V>>(
                pipeline.createName("table"),
                List.of(new Port(sourceNodeIndex, null)),
                (record, context) -> {
                  // No task can visit the keys of a RereadEnd, so lookups compare generations.
                  if (record instanceof TableUpdate<?, ?> update)
                    context.emitRecord(new KeyedChange<>(schema, (TableUpdate<K, V>) update));
                })));
  }

  /** Returns the row of the key of {@code context}, or null if there is none. */
  public @Nullable V getRow(KeyedContext<K, ?> context) {
    return TableFunction.getReader(context, schema).getKeyedRow(schema, context);
  }
}
