package dev.weir.runtime.task;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codec;
import dev.weir.api.graph.KeyedNode;
import dev.weir.runtime.exchange.BatchReader;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.state.KeyedStore;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Calls a keyed function for records, timers and checkpoint callbacks, with the right key selected
 * in its store.
 */
final class KeyedOperator<K, T, R> extends OperatorOutputs<R> implements KeyedContext<K, R> {
  private static final int MAX_CALLS_PER_STEP = 256;

  private final KeyedStore store;
  private final KeyedFunction<K, T, R> function;
  private final Codec<K> keyCodec;
  private final Codec<T> recordCodec;
  private final RecordPosition position;
  private final DeferredRecords<T> deferred;
  private boolean isInCheckpointCallback;

  KeyedOperator(
      OperatorChain chain,
      int nodeIndex,
      KeyedNode<K, T, R> node,
      KeyedStore store,
      DeferredRecords<T> deferred) {
    super(chain, nodeIndex);
    this.store = store;
    this.deferred = deferred;
    function = node.factory().apply(store);
    keyCodec = node.partitioning().keyCodec();
    recordCodec = node.partitioning().recordCodec();
    position = chain.getPosition();
  }

  /** Processes or defers the next group of records, and returns their count. */
  int processGroup(BatchReader reader) {
    int count = reader.readGroup(store);
    for (int index = 0; index < count; index++) {
      T record = reader.readRecord(index, recordCodec, position);
      if (!deferred.isEmpty() && deferred.appendIfWaiting(reader.getKey(index), record, position))
        continue;
      store.selectPrefetchedKey(index);
      function.prefetchState(record, this);
      CompletableFuture<?> load = store.takePendingLoad();
      if (load == null) {
        function.processRecord(record, this);
      } else {
        deferred.deferRecord(reader.getKey(index), record, position, load);
      }
    }
    position.partition = RecordPosition.NONE;
    return count;
  }

  /**
   * Processes the waiting records of one key whose load has completed, and returns false if there
   * is no such key.
   */
  boolean processLoadedKey() {
    ByteBuffer key = deferred.pollLoadedKey();
    if (key == null) return false;
    boolean isLoaded = true;
    for (DeferredRecords.Entry<T> entry = deferred.peekRecord(key);
        entry != null;
        entry = deferred.peekRecord(key)) {
      position.moveTo(entry.partition(), entry.offset(), entry.watermark());
      store.selectKey(key.array(), key.arrayOffset(), key.limit());
      if (!isLoaded) {
        function.prefetchState(entry.record(), this);
        CompletableFuture<?> load = store.takePendingLoad();
        if (load != null) {
          deferred.awaitLoad(key, load);
          break;
        }
      }
      function.processRecord(deferred.removeRecord(key).record(), this);
      isLoaded = false;
    }
    position.partition = RecordPosition.NONE;
    return true;
  }

  /**
   * Fires some timers up to {@code watermark}, and returns whether all have fired. Downstream tasks
   * know {@code previousWatermark}.
   */
  boolean fireTimers(long previousWatermark, long watermark) {
    for (int count = 0; count < MAX_CALLS_PER_STEP; count++) {
      if (!store.selectDueTimer(watermark)) return true;
      long timestamp = store.getSelectedTimer();
      position.moveTo(
          RecordPosition.NONE,
          RecordPosition.NONE,
          timestamp > previousWatermark ? timestamp - 1 : previousWatermark);
      function.processTimer(timestamp, this);
    }
    return false;
  }

  /** Runs some checkpoint callbacks, and returns whether all have run. */
  boolean runCheckpointCallbacks(long watermark) {
    position.moveTo(RecordPosition.NONE, RecordPosition.NONE, watermark);
    isInCheckpointCallback = true;
    for (int count = 0; count < MAX_CALLS_PER_STEP; count++) {
      if (!store.selectMarkedKey()) {
        isInCheckpointCallback = false;
        return true;
      }
      function.processCheckpoint(this);
    }
    return false;
  }

  @Override
  public K getKey() {
    return store.decodeSelectedKey(keyCodec);
  }

  @Override
  public void registerTimer(long timestamp) {
    store.registerTimer(timestamp);
  }

  @Override
  public void deleteTimer(long timestamp) {
    store.deleteTimer(timestamp);
  }

  @Override
  public boolean requestCheckpointCallback() {
    if (isInCheckpointCallback)
      throw new IllegalStateException("processCheckpoint must not call requestCheckpointCallback");
    return store.markSelectedKey();
  }
}
