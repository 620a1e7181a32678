package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;

/**
 * Emits the rows of each changed key once in a checkpoint, and removes a key's state at its end.
 * Its output may lead only to upsert streams, because it also repeats rows for a new sink.
 */
public abstract class UpsertOperator<K, T, R> implements KeyedFunction<K, T, R> {
  private final GroupEnd<K> end;

  UpsertOperator(GroupEnd<K> end) {
    this.end = end;
  }

  /** Emits the current key's rows, if it has state. */
  abstract void emitRows(KeyedContext<K, R> context);

  abstract void clearState();

  final void recordChange(boolean isNewKey, KeyedContext<K, R> context) {
    if (isNewKey && end.isBounded()) end.registerTimer(context.getKey(), context);
    context.requestCheckpointCallback();
  }

  @Override
  public final void processTimer(long timestamp, KeyedContext<K, R> context) {
    end.checkTimer(context.getKey(), timestamp);
    boolean isChanged = !context.requestCheckpointCallback();
    if (isChanged || context.isSavedKeyPending()) emitRows(context);
    clearState();
  }

  @Override
  public final void processCheckpoint(KeyedContext<K, R> context) {
    emitRows(context);
  }

  @Override
  public final void processSavedKey(KeyedContext<K, R> context) {
    emitRows(context);
  }

  @Override
  public final boolean isCheckpointCallbackReadOnly() {
    return true;
  }
}
