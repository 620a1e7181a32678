package dev.weir.api;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Port;
import dev.weir.api.internal.table.BroadcastOperators;
import dev.weir.api.internal.table.TableFunction;
import dev.weir.api.internal.table.TableSchema;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A small table of which every task can read every row. The tasks of a worker share one copy on the
 * heap, so a function must not change a row.
 */
public final class BroadcastTable<K, V> extends Table<K, V> {
  /** The default limit of a table's size: its encoded keys and rows, and 64 bytes for each row. */
  public static final long DEFAULT_MAX_BYTES = 8 << 20;

  BroadcastTable(Pipeline pipeline, TableSchema<K, V> schema, int sourceNodeIndex, long maxBytes) {
    super(pipeline, schema, sourceNodeIndex, addNodes(pipeline, schema, sourceNodeIndex, maxBytes));
  }

  private static <K, V> int addNodes(
      Pipeline pipeline, TableSchema<K, V> schema, int sourceNodeIndex, long maxBytes) {
    KeyedNode<?, ?, ?> store =
        BroadcastOperators.createStoreNode(schema, sourceNodeIndex, maxBytes);
    return pipeline.addNode(
        BroadcastOperators.createReplicaNode(schema, new Port(pipeline.addNode(store), null)));
  }

  /** Returns the row of {@code key}, or null if there is none. */
  public @Nullable V getRow(K key, KeyedContext<?, ?> context) {
    return TableFunction.getReader(context, schema).getBroadcastRow(schema, key, context);
  }

  /** Visits all rows in an unspecified order. */
  public void forEachRow(KeyedContext<?, ?> context, BiConsumer<? super K, ? super V> action) {
    TableFunction.getReader(context, schema).forEachBroadcastRow(schema, context, action);
  }
}
