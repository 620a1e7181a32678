package dev.weir.runtime.task.source;

import dev.weir.api.TableChange;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.table.TableUpdate;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.operator.Operator;
import dev.weir.runtime.task.table.WorkerTables;

/** Passes on the changes of one partition of a table, each with the partition's generation. */
final class TableFeed implements Operator<Object> {
  private final SourceNode<?> node;
  private final WorkerTables tables;
  private final Operator<Object> consumer;
  private long generation;

  TableFeed(
      SourceNode<?> node,
      PartitionPosition restored,
      WorkerTables tables,
      Operator<Object> consumer) {
    this.node = node;
    this.tables = tables;
    this.consumer = consumer;
    generation = node.source().getTableGeneration(restored);
    tables.recordGeneration(node.name(), restored.partition(), generation);
  }

  @Override
  public void processRecord(Object change) {
    consumer.processRecord(TableUpdate.fromChange((TableChange<?, ?>) change, generation));
  }

  void processRereadRecord(Object change) {
    consumer.processRecord(TableUpdate.fromReread((TableChange<?, ?>) change, generation));
  }

  /** Ends a reread if the last read has completed one. No barrier may come between the two. */
  void updateGeneration(PartitionPosition position) {
    long current = node.source().getTableGeneration(position);
    if (current == generation) return;
    generation = current;
    tables.recordGeneration(node.name(), position.partition(), generation);
    consumer.processRecord(new TableUpdate.RereadEnd(generation));
  }
}
