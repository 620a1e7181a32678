package dev.weir.runtime.task.table;

import dev.weir.api.internal.table.BroadcastReplica;
import dev.weir.api.internal.table.TableRuntime;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.api.source.RereadHistory;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.state.KeyGroups;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Connects the table operators of one keyed task to its worker. */
public final class TaskTables implements TableRuntime {
  /**
   * The heap holds the replaced rows of two checkpoints, and decoded objects are about twice as
   * large as their counted size.
   */
  private static final int HEAP_BYTES_PER_RETAINED_BYTE = 4;

  private final WorkerTables workerTables;
  private final Placement placement;
  private final BufferBudget budget;
  private final LongSupplier checkpointSupplier;
  private long retainedCheckpoint = -1;
  private long retainedByteCount;

  public TaskTables(
      WorkerTables workerTables,
      Placement placement,
      BufferBudget budget,
      LongSupplier checkpointSupplier) {
    this.workerTables = workerTables;
    this.placement = placement;
    this.budget = budget;
    this.checkpointSupplier = checkpointSupplier;
  }

  /** Returns whether the task must take no input until {@code checkpoint} is triggered. */
  public boolean needsCheckpoint(long checkpoint) {
    return retainedCheckpoint == checkpoint
        && retainedByteCount * HEAP_BYTES_PER_RETAINED_BYTE > budget.getShareBytes();
  }

  @Override
  public long getCheckpoint() {
    return checkpointSupplier.getAsLong();
  }

  @Override
  public boolean isLoading() {
    return workerTables.isLoading(getCheckpoint());
  }

  @Override
  public RereadHistory getRereadHistory(String tableName, int partition) {
    return workerTables.getRereadHistory(tableName, partition);
  }

  @Override
  public void addRetainedBytes(long byteCount) {
    if (retainedCheckpoint < 0) budget.registerBuffer();
    if (retainedCheckpoint != getCheckpoint()) retainedByteCount = 0;
    retainedCheckpoint = getCheckpoint();
    retainedByteCount += byteCount;
  }

  @Override
  public List<Long> listWorkerKeys() {
    return IntStream.range(0, placement.workers().size())
        .mapToObj(worker -> computeKey(placement.listTasks(worker).getFirst()))
        .toList();
  }

  /** Returns the key with the lowest hash that {@code task} owns. */
  private long computeKey(int task) {
    long keyGroup = KeyGroups.getRange(task, placement.getParallelism()).start();
    return KeyGroups.invertLongKeyHash(
        keyGroup << (Long.SIZE - Integer.numberOfTrailingZeros(KeyGroups.COUNT)));
  }

  @Override
  public <K, V> BroadcastReplica<K, V> getReplica(TableSchema<K, V> schema) {
    return workerTables.getReplica(schema);
  }
}
