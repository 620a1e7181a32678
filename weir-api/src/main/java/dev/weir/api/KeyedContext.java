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
   * Schedules one {@link KeyedFunction#processCheckpoint} for this key at the next checkpoint.
   *
   * @return false if it was already scheduled
   */
  boolean requestCheckpointCallback();
}
