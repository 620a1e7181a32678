package dev.weir.runtime.task.table;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.table.BroadcastReplica;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.api.source.RereadHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The reference tables of one attempt on one worker. Thread-safe.
 *
 * <p>Invariant: an attempt with tables starts with checkpoints that only load them. All workers
 * learn the last of those before its trigger, so all streams start at the same barrier.
 */
public final class WorkerTables {
  /** With more, the engine has too little heap for even one job without load. */
  private static final long MAX_BROADCAST_BYTES =
      Math.max(Runtime.getRuntime().maxMemory() - (48 << 20), Runtime.getRuntime().maxMemory() / 2);

  private final Map<String, BroadcastReplica<?, ?>> replicasByName = new ConcurrentHashMap<>();
  private final Map<String, RereadHistory> generationsByPartitionName = new ConcurrentHashMap<>();
  private final AtomicLong retainedBytes = new AtomicLong();
  private final boolean hasTables;
  private volatile long lastLoadCheckpoint;

  public WorkerTables(List<SourceNode<?>> sources) {
    hasTables = sources.stream().anyMatch(SourceNode::isTable);
    lastLoadCheckpoint = hasTables ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  public boolean hasTables() {
    return hasTables;
  }

  /** Returns whether {@code checkpoint} must have no stream record and no timer. */
  public boolean isLoading(long checkpoint) {
    return checkpoint <= lastLoadCheckpoint;
  }

  /** Records the generation of a partition that this worker reads. */
  public void recordGeneration(String tableName, int partition, RereadHistory history) {
    if (history.countRereads() > 0)
      generationsByPartitionName.put(tableName + "/" + partition, history);
  }

  /** Returns the generations above 0, by {@code TABLE/PARTITION}. */
  public Map<String, RereadHistory> getGenerations() {
    return new TreeMap<>(generationsByPartitionName);
  }

  RereadHistory getRereadHistory(String tableName, int partition) {
    return generationsByPartitionName.getOrDefault(
        tableName + "/" + partition, RereadHistory.EMPTY);
  }

  /**
   * Lets streams start after the barrier of {@code checkpoint}, which is not triggered yet.
   *
   * @param generations those of all workers
   */
  public void endLoad(long checkpoint, Map<String, RereadHistory> generations) {
    generationsByPartitionName.putAll(generations);
    lastLoadCheckpoint = checkpoint;
  }

  @SuppressWarnings("unchecked") // A name identifies one table of the job.
  <K, V> BroadcastReplica<K, V> getReplica(TableSchema<K, V> schema) {
    return (BroadcastReplica<K, V>)
        replicasByName.computeIfAbsent(
            schema.name(), _ -> new BroadcastReplica<>(schema, retainedBytes, MAX_BROADCAST_BYTES));
  }
}
