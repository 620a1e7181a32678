package dev.weir.runtime.task.source;

import dev.weir.api.TableChange;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.table.TableUpdate;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.RereadHistory;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.operator.Operator;
import dev.weir.runtime.task.table.WorkerTables;

/** Passes on the changes of one partition of a table, each with the partition's generation. */
final class TableFeed implements Operator<Object> {
  private final SourceNode<?> node;
  private final WorkerTables tables;
  private final Operator<Object> consumer;
  private long generation;

  /** A reread may delete a row whose next record is still ahead of the reader. */
  private boolean awaitsEnd;

  TableFeed(
      SourceNode<?> node, PartitionState restored, WorkerTables tables, Operator<Object> consumer) {
    this.node = node;
    this.tables = tables;
    this.consumer = consumer;
    RereadHistory history = node.source().getRereadHistory(restored.position());
    generation = history.countRereads();
    tables.recordGeneration(node.name(), restored.position().partition(), history);
    awaitsEnd = restored.mayLackChanges() != null;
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

  /** Returns whether the rows of a change stream may differ from those at {@code position}. */
  boolean mayLackChanges(PartitionPosition position, boolean hasReachedEnd) {
    return node.hasChanges()
        && ((awaitsEnd && !hasReachedEnd) || node.source().isRereadDue(position));
  }

  /** Ends a reread if the last read has completed one. No barrier may come between the two. */
  void updateGeneration(PartitionPosition position) {
    RereadHistory history = node.source().getRereadHistory(position);
    if (history.countRereads() == generation) return;
    generation = history.countRereads();
    awaitsEnd = true;
    tables.recordGeneration(node.name(), position.partition(), history);
    consumer.processRecord(new TableUpdate.RereadEnd(history));
  }
}
