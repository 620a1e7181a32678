package dev.weir.api;

/**
 * A stateful function. Each task has its own instance, which one thread calls at a time. Anything
 * that must survive a failure belongs in state, not in fields.
 */
@FunctionalInterface
public interface KeyedFunction<K, T, R> {
  /** Processes one record. A key's records from one partition arrive in offset order. */
  void processRecord(T record, KeyedContext<K, R> context);

  /**
   * Optionally names, through the {@code prefetch} methods of state, the entries that {@link
   * #processRecord} will read. Entries that are only in the snapshot store are then loaded while
   * the task processes other keys. A change of state or an emitted record fails the job. It may run
   * several times for a record, also before the earlier records of the key are processed.
   */
  default void prefetchState(T record, KeyedContext<K, R> context) {}

  /** Handles a timer of {@link KeyedContext#registerTimer}. */
  default void processTimer(long timestamp, KeyedContext<K, R> context) {}

  /**
   * Handles {@link KeyedContext#requestCheckpointCallback}, after all records and due timers of the
   * checkpoint. What it emits belongs to that checkpoint, so an upsert row can be built once for
   * each checkpoint instead of once for each record.
   */
  default void processCheckpoint(KeyedContext<K, R> context) {}

  /**
   * Emits what an output lacks if the job has started with state, as from a savepoint: usually the
   * key's upsert rows. It is called exactly once for each key that has had a value, list or map
   * entry ever since that start, and at most once for any other. The calls are spread over
   * checkpoints, between records, so it sees the key's current state. Until the last one, commit
   * records are not complete and no entry of a time map expires. Its records may reach another
   * keyed function, a window or a group only through {@link DataStream#forwardSavedKeys}.
   */
  default void processSavedKey(KeyedContext<K, R> context) {}

  /**
   * Emits the deletes of the key's upsert rows, for {@code weir state erase}. It follows all
   * records and due timers of a checkpoint, also if the key has no state. The engine then removes
   * the key's state and timers, and a read-only {@link #processCheckpoint} that is still scheduled.
   */
  default void processErasure(KeyedContext<K, R> context) {}

  /**
   * Returns whether {@link #processCheckpoint} only reads state and emits rows for output streams.
   * The task then takes input between the callbacks instead of pausing for all of them; each still
   * sees its key as of the checkpoint. A callback that breaks this promise fails the job.
   */
  default boolean isCheckpointCallbackReadOnly() {
    return false;
  }
}
