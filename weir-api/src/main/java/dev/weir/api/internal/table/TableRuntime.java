package dev.weir.api.internal.table;

import dev.weir.api.source.RereadHistory;
import java.util.List;

/** What the operators of tables need from their keyed task. */
public interface TableRuntime {
  /** A keyed function that gets its task's runtime before its first call. */
  interface Client {
    void bindRuntime(TableRuntime runtime);
  }

  /** The {@link dev.weir.api.KeyedContext} of a task, through which a table finds its reader. */
  interface Context {
    Object getFunction();

    /** Makes {@code thrown} fail the task, even if the function catches it. */
    void recordFailure(Throwable thrown);
  }

  /** Returns the checkpoint that the current record, timer or callback belongs to. */
  long getCheckpoint();

  /** Returns whether that checkpoint has no stream record and no timer. */
  boolean isLoading();

  /** Returns the rereads of a table's partition, after the load; see {@link TableUpdate}. */
  RereadHistory getRereadHistory(String tableName, int partition);

  /**
   * Counts heap memory that the next checkpoint releases. Above its share, the task waits for that
   * checkpoint.
   */
  void addRetainedBytes(long byteCount);

  /** Returns, for each worker, a key that one of its tasks owns. */
  List<Long> listWorkerKeys();

  /** Returns this worker's copy of a broadcast table. */
  <K, V> BroadcastReplica<K, V> getReplica(TableSchema<K, V> schema);
}
