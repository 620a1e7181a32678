package dev.weir.api;

/** The context of a {@link KeyedFunction}. */
public interface KeyedContext<K, R> extends RecordContext<R> {
  K getKey();

  /**
   * Schedules {@link KeyedFunction#processTimer} for when the job watermark reaches {@code
   * timestamp}. A key has at most one timer for each timestamp, and its timers fire in time order.
   */
  void registerTimer(long timestamp);

  void deleteTimer(long timestamp);

  /**
   * Returns the job watermark for which this task has fired all due timers. It never decreases, but
   * depends on timing: use it to find obsolete state, and {@link #getRecordWatermark} for results.
   * A checkpoint callback gets the watermark of its checkpoint.
   */
  long getJobWatermark();

  /**
   * Schedules one {@link KeyedFunction#processCheckpoint} for this key at the next checkpoint.
   *
   * @return false if it was already scheduled
   */
  boolean requestCheckpointCallback();

  /**
   * Returns whether {@link KeyedFunction#processSavedKey} may still be called for this key. That
   * call will not see state that the function discards now, so emit the rows of that state first.
   */
  boolean isSavedKeyPending();

  /**
   * Runs {@code action} once the engine has removed the key's state and timers, so that what it
   * stores remains, such as a time up to which records are repetitions. Only {@link
   * KeyedFunction#processErasure} may call this.
   */
  void runAfterErasure(Runnable action);
}
