package dev.weir.runtime.task.source;

import dev.weir.api.TableChange;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.table.TableUpdate;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.RereadHistory;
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
    RereadHistory history = node.source().getRereadHistory(restored);
    generation = history.countRereads();
    tables.recordGeneration(node.name(), restored.partition(), history);
  }

  @Override
  public void processRecord(Object change) {
    consumer.processRecord(TableUpdate.fromChange((TableChange<?, ?>) change, generation));
  }

  void processRereadRecord(Object change) {
    consumer.processRecord(TableUpdate.fromReread((TableChange<?, ?>) change, generation));
  }

  void processInvalidRereadRecord(Object change, long gapOffset, boolean isFirstLoad) {
    consumer.processRecord(
        TableUpdate.fromInvalidReread(
            (TableChange<?, ?>) change, generation, gapOffset, isFirstLoad));
  }

  /** Ends a reread if the last read has completed one. No barrier may come between the two. */
  void updateGeneration(PartitionPosition position) {
    RereadHistory history = node.source().getRereadHistory(position);
    if (history.countRereads() == generation) return;
    generation = history.countRereads();
    tables.recordGeneration(node.name(), position.partition(), history);
    consumer.processRecord(new TableUpdate.RereadEnd(history));
  }
}
