package dev.weir.api;

/**
 * A {@link KeyedFunction} with two inputs, which share each key's state and timers. The order
 * between the inputs is unspecified.
 */
public interface TwoInputFunction<K, A, B, R> {
  void processFirst(A record, KeyedContext<K, R> context);

  void processSecond(B record, KeyedContext<K, R> context);

  /** See {@link KeyedFunction#processTimer}. The watermark is the lower one of the two inputs. */
  default void processTimer(long timestamp, KeyedContext<K, R> context) {}

  /** See {@link KeyedFunction#processCheckpoint}. */
  default void processCheckpoint(KeyedContext<K, R> context) {}

  /** See {@link KeyedFunction#processSavedKey}. */
  default void processSavedKey(KeyedContext<K, R> context) {}

  /** See {@link KeyedFunction#processErasure}. */
  default void processErasure(KeyedContext<K, R> context) {}

  /** See {@link KeyedFunction#isCheckpointCallbackReadOnly}. */
  default boolean isCheckpointCallbackReadOnly() {
    return false;
  }
}
