package dev.weir.runtime.task;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.internal.ClassCopies;
import dev.weir.runtime.exchange.BatchReader;
import dev.weir.state.KeyedStore;
import java.util.concurrent.CompletableFuture;

/**
 * The part of a {@link KeyedOperator} that runs for each record. It is a template of {@link
 * ClassCopies}, with one copy for each function, so that its calls of the codec, the function and
 * the consumer each have one target.
 */
final class KeyedRecordLoop<K, T, R> extends KeyedOperator<K, T, R> {
  KeyedRecordLoop(
      OperatorChain chain,
      int nodeIndex,
      KeyedNode<K, T, R> node,
      KeyedStore store,
      DeferredRecords<T> deferred) {
    super(chain, nodeIndex, node, store, deferred);
  }

  @Override
  void processRecords(BatchReader reader, int count) {
    T reusableRecord = null; // A record that waits is not reusable.
    for (int index = 0; index < count; index++) {
      BinaryInput input = reader.openRecord(index, position);
      T record =
          reusableRecord == null
              ? recordCodec.readValue(input)
              : recordCodec.readValue(input, reusableRecord);
      reader.closeRecord(index, recordCodec);
      reusableRecord = null;
      if (!deferred.isEmpty()
          && deferred.appendIfWaiting(
              reader.getKey(index), record, reader.getLength(index), position)) {
        prefetchWaitingRecord(reader, index, record);
        continue;
      }
      store.selectPrefetchedKey(index);
      runDueCallback();
      setInPrefetch(true);
      function.prefetchState(record, this);
      setInPrefetch(false);
      CompletableFuture<?> load = store.takePendingLoad();
      if (load == null) {
        store.migrateSelectedKey();
        function.processRecord(record, this);
        reusableRecord = record;
      } else {
        deferred.deferRecord(reader.getKey(index), record, reader.getLength(index), position, load);
      }
      latch.checkNoFailure();
    }
  }

  @Override
  public void emitRecord(R record) {
    latch.checkNoFailure();
    try {
      mainConsumer.processRecord(checkRecord(record));
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }
}
