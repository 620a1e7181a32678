package dev.weir.api;

import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.Port;
import dev.weir.api.internal.table.KeyedChange;
import dev.weir.api.internal.table.TableFunction;
import dev.weir.api.internal.table.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table with the key of the functions that read it. Its rows are part of their keyed state, so it
 * may be larger than memory.
 */
public final class KeyedTable<K, V> extends Table<K, V> {
  KeyedTable(Pipeline pipeline, TableSchema<K, V> schema, int sourceNodeIndex) {
    super(
        pipeline,
        schema,
        sourceNodeIndex,
        pipeline.addNode(
            new FunctionNode<TableChange<K, V>, KeyedChange<K, V>>(
                pipeline.createName("table"),
                List.of(new Port(sourceNodeIndex, null)),
                (change, context) -> context.emitRecord(new KeyedChange<>(schema, change)))));
  }

  /** Returns the row of the key of {@code context}, or null if there is none. */
  public @Nullable V getRow(KeyedContext<K, ?> context) {
    return TableFunction.getReader(context, schema).getKeyedRow(schema, context);
  }
}
