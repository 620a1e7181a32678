package dev.weir.runtime.task;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.SessionWindowOperator;
import dev.weir.api.internal.SlidingWindowOperator;
import dev.weir.api.internal.table.TableRuntime;
import dev.weir.runtime.exchange.BatchReader;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.OperatorException;
import dev.weir.runtime.restore.TableUpgrade;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls a keyed function for records, timers and checkpoint callbacks, with the right key selected
 * in its store.
 */
abstract class KeyedOperator<K, T, R> extends OperatorOutputs<R>
    implements KeyedContext<K, R>, TableRuntime.Context {
  private static final int MAX_CALLS_PER_STEP = 256;
  private static final ClassValue<MethodHandle> COPIES =
      ClassCopies.createCopyCache(MethodHandles.lookup(), KeyedRecordLoop.class);

  final KeyedStore store;
  final KeyedFunction<K, T, R> function;
  private final Codec<K> keyCodec;
  private final Supplier<K> keyDecoder;
  final Codec<T> recordCodec;
  final DeferredRecords<T> deferred;
  private final HotKeySampler keySampler;
  final TimerChainGuard chainGuard;
  final WatermarkLimiter limiter = new WatermarkLimiter();

  /** The timers of a built-in window always end, however many follow each other. */
  private final boolean isWindow;

  private final boolean hasReadOnlyCallback;
  private boolean isInCheckpointCallback;
  private @Nullable SavedKeyScan savedKeys;
  private final SavedKeyRouting savedKeyRouting;
  private final List<String> appendStreams;
  private final boolean feedsOtherState;

  /** The keys whose checkpoint callback only the scan has requested, if that can matter. */
  private final Set<ByteBuffer> scanMarkedKeys = new HashSet<>();

  /** The key that the latest barrier has erased, whose due callback must not run. */
  private byte @Nullable [] erasedKey;

  /** The running callback's key once it is decoded, if it is immutable. */
  private @Nullable K callbackKey;

  private @Nullable List<Runnable> actionsAfterErasure;
  private boolean isInTimer;
  private long timerWatermark;
  private boolean hasDueCallbacks;
  private boolean hasFinalTimer;
  private int dueCallsPerStep;
  private long barrierWatermark;
  private long jobWatermark;

  KeyedOperator(
      OperatorChain chain,
      int nodeIndex,
      KeyedNode<K, T, R> node,
      KeyedStore store,
      DeferredRecords<T> deferred) {
    super(chain, nodeIndex);
    this.store = store;
    this.deferred = deferred;
    savedKeyRouting = chain.createSavedKeyRouting();
    appendStreams = savedKeyRouting.listAppendStreams(nodeIndex);
    feedsOtherState = savedKeyRouting.feedsOtherState(nodeIndex);
    chain.setKeyedContext(this);
    try {
      function = node.factory().apply(new LatchedStateRegistry(store, latch));
    } catch (Exception exception) {
      throw OperatorException.attributeTo(node.name(), exception);
    }
    // A shuffled row must precede the barrier.
    hasReadOnlyCallback = function.isCheckpointCallbackReadOnly() && !chain.shufflesUpserts();
    isWindow =
        function instanceof SlidingWindowOperator || function instanceof SessionWindowOperator;
    keyCodec = node.partitioning().keyCodec();
    keyDecoder = () -> store.decodeSelectedKey(keyCodec);
    recordCodec = node.partitioning().recordCodec();
    keySampler =
        meter.createKeySampler(key -> String.valueOf(keyCodec.readValue(new ByteArrayInput(key))));
    chainGuard = new TimerChainGuard(node.name(), this::encodeKey);
  }

  static <K, T, R> KeyedOperator<K, T, R> createOperator(
      OperatorChain chain,
      int nodeIndex,
      KeyedNode<K, T, R> node,
      KeyedStore store,
      DeferredRecords<T> deferred) {
    return ClassCopies.createInstance(
        COPIES.get(node.factory().getClass()), chain, nodeIndex, node, store, deferred);
  }

  private byte[] encodeKey() {
    return encodeKey(getKey());
  }

  private byte[] encodeKey(K key) {
    ByteArrayOutput output = new ByteArrayOutput(16);
    keyCodec.writeValue(key, output);
    return output.toByteArray();
  }

  /** Returns the hash of the key whose timer or callback has begun and not returned, or null. */
  @Nullable Long findCallbackKeyHash() {
    if (!isInTimer && !isInCheckpointCallback) return null;
    try {
      byte[] key = encodeKey(keyDecoder.get());
      return KeyGroups.hashKey(key, 0, key.length);
    } catch (Throwable _) {
      return null; // The codec may be the cause of the failure that is being reported.
    }
  }

  /** Processes or defers the next group of records, and returns their count. */
  int processGroup(BatchReader reader) {
    int count = reader.readGroup(store);
    if (count > 0) keySampler.addSample(reader.getKey(keySampler.selectIndex(count)));
    processRecords(reader, count);
    meter.countCall();
    chainGuard.recordInputTime(position.watermark);
    limiter.countRecords(position.watermark, count);
    position.partition = RecordPosition.NONE;
    return count;
  }

  abstract void processRecords(BatchReader reader, int count);

  /**
   * Starts the reads of a record that waits behind others of its key, so that the reads of all of
   * them overlap. The key has no due callback, because it was selected after the last barrier.
   */
  final void prefetchWaitingRecord(BatchReader reader, int index, T record) {
    store.selectPrefetchedKey(index);
    setInPrefetch(true);
    try {
      function.prefetchState(record, this);
    } catch (RuntimeException _) {
      // It may rely on the effects of the earlier records. It runs again after them.
    }
    setInPrefetch(false);
    latch.checkNoFailure();
    CompletableFuture<?> load = store.takePendingLoad();
    if (load != null) deferred.countLoad(reader.getKey(index), load);
  }

  /**
   * Processes some waiting records of one key whose load has completed, and returns false if there
   * is no such key.
   */
  boolean processLoadedKey() {
    ByteBuffer key = deferred.pollLoadedKey();
    if (key == null) return false;
    for (int count = 0; ; count++) {
      DeferredRecords.Entry<T> entry = deferred.peekRecord(key);
      if (entry == null) break;
      position.moveTo(entry.partition(), entry.offset(), entry.watermark());
      position.sequence = entry.sequence();
      store.selectKey(key.array(), key.arrayOffset(), key.limit());
      runDueCallback();
      if (count > 0) {
        setInPrefetch(true);
        function.prefetchState(entry.record(), this);
        setInPrefetch(false);
        CompletableFuture<?> load = store.takePendingLoad();
        if (load != null) {
          deferred.awaitLoad(key, load);
          break;
        }
      }
      if (count == MAX_CALLS_PER_STEP) {
        deferred.requeueKey(key);
        break;
      }
      store.migrateSelectedKey();
      function.processRecord(deferred.removeRecord(key).record(), this);
      latch.checkNoFailure();
      meter.countCall();
    }
    position.partition = RecordPosition.NONE;
    return true;
  }

  /**
   * Fires some timers up to {@code watermark}, and returns whether all have fired. Downstream tasks
   * know {@link #jobWatermark}, so an emitted record carries at least that: with a lower one it
   * could reopen a window that has fired.
   */
  boolean fireTimers(long watermark) {
    for (int count = 0; count < MAX_CALLS_PER_STEP; count++) {
      CompletableFuture<?> load = store.prefetchDueTimer(watermark);
      if (load != null) {
        deferred.deferTimers(load);
        return false;
      }
      if (!store.selectDueTimer(watermark)) {
        chainGuard.endTimers();
        return true;
      }
      runDueCallback();
      long timestamp = store.getSelectedTimer();
      timerWatermark = timestamp == Long.MIN_VALUE ? timestamp : timestamp - 1;
      position.moveTo(
          RecordPosition.NONE, RecordPosition.NONE, Math.max(timerWatermark, jobWatermark));
      if (!isWindow) chainGuard.beginTimer(timestamp, watermark);
      store.migrateSelectedKey();
      isInTimer = true;
      function.processTimer(timestamp, this);
      latch.checkNoFailure();
      meter.countCall();
      isInTimer = false;
    }
    return false;
  }

  /**
   * Runs some of the callbacks that must precede the barrier, and returns whether all have run.
   * Read-only ones are left to {@link #continueSnapshot}.
   */
  boolean runCheckpointCallbacks() {
    erasedKey = null;
    barrierWatermark = jobWatermark;
    return hasReadOnlyCallback || runMarkedCallbacks(MAX_CALLS_PER_STEP);
  }

  /**
   * Follows {@link #runCheckpointCallbacks}. A reference table's row stays, as it does in its
   * input.
   */
  void eraseKey(byte[] key, boolean ownsKey) {
    if (!ownsKey) {
      store.eraseKey(key, TableUpgrade::isTableState);
      return;
    }
    store.selectKey(key, 0, key.length);
    position.moveTo(RecordPosition.NONE, RecordPosition.NONE, jobWatermark);
    store.migrateSelectedKey();
    isInCheckpointCallback = true;
    List<Runnable> actions = new ArrayList<>();
    actionsAfterErasure = actions;
    function.processErasure(this);
    actionsAfterErasure = null;
    latch.checkNoFailure();
    store.eraseKey(key, TableUpgrade::isTableState);
    actions.forEach(Runnable::run);
    latch.checkNoFailure();
    meter.countCall();
    isInCheckpointCallback = false;
    callbackKey = null;
    erasedKey = key;
  }

  @Override
  public void runAfterErasure(Runnable action) {
    latch.runCall(
        () ->
            Objects.requireNonNull(
                    actionsAfterErasure, "Only processErasure may call runAfterErasure")
                .add(action));
  }

  void setSavedKeyScan(SavedKeyScan scan) {
    savedKeys = scan;
  }

  @Override
  public boolean isSavedKeyPending() {
    return savedKeys != null && savedKeys.isPending(this::encodeKey);
  }

  /** Calls {@link KeyedFunction#processSavedKey} for the selected key, if it still has state. */
  void processSavedKey() {
    runDueCallback();
    if (!store.hasSelectedState()) return;
    position.moveTo(RecordPosition.NONE, RecordPosition.NONE, jobWatermark);
    store.migrateSelectedKey();
    position.isInSavedKey = true;
    function.processSavedKey(this);
    position.isInSavedKey = false;
    latch.checkNoFailure();
    meter.countCall();
  }

  /**
   * Returns whether a callback has registered a timer after the end of the input, since the last
   * call.
   */
  boolean takeFinalTimerFlag() {
    if (!hasFinalTimer) return false;
    hasFinalTimer = false;
    chainGuard.countCallbackRound();
    return true;
  }

  void beginSnapshot(long checkpoint) {
    store.beginSnapshot(checkpoint);
    hasDueCallbacks = hasReadOnlyCallback;
    dueCallsPerStep = 0;
  }

  /** Runs some due callbacks or copies some rows, and returns the snapshot once it is complete. */
  @Nullable PendingSnapshot continueSnapshot() {
    // The first steps are short, so that the input that alignment held starts at once.
    dueCallsPerStep = Math.min(dueCallsPerStep + 1, MAX_CALLS_PER_STEP);
    hasDueCallbacks = hasDueCallbacks && !runMarkedCallbacks(dueCallsPerStep);
    return hasDueCallbacks ? null : store.continueSnapshot();
  }

  private boolean runMarkedCallbacks(int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      if (!store.selectMarkedKey()) return true;
      runCallback();
    }
    return false;
  }

  /** Lets the selected key's callback see the state at the barrier, before anything changes it. */
  final void runDueCallback() {
    if (hasDueCallbacks && store.takeDueMark()) runCallback();
  }

  private boolean removeScanMark() {
    return !scanMarkedKeys.isEmpty() && scanMarkedKeys.remove(ByteBuffer.wrap(encodeKey()));
  }

  private void runCallback() {
    boolean isForScan = removeScanMark();
    if (erasedKey != null && Arrays.equals(erasedKey, encodeKey())) return;
    int partition = position.partition;
    long offset = position.offset;
    long watermark = position.watermark;
    position.moveTo(RecordPosition.NONE, RecordPosition.NONE, barrierWatermark);
    position.callbackCount++;
    setInCallback(true);
    position.isInSavedKey = isForScan;
    function.processCheckpoint(this);
    position.isInSavedKey = false;
    latch.checkNoFailure();
    meter.countCall();
    setInCallback(false);
    position.moveTo(partition, offset, watermark);
  }

  /** {@code prefetchState} may run several times for a record, so it may have no effect. */
  final void setInPrefetch(boolean isInPrefetch) {
    this.isInPrefetch = isInPrefetch;
    store.setReadOnly(isInPrefetch);
  }

  private void setInCallback(boolean isInCallback) {
    isInCheckpointCallback = isInCallback;
    callbackKey = null;
    position.isBehindBarrier = isInCallback && hasReadOnlyCallback;
    store.setReadOnly(position.isBehindBarrier);
  }

  @Override
  public long getRecordWatermark() {
    return isInTimer ? timerWatermark : position.watermark;
  }

  void setJobWatermark(long watermark) {
    jobWatermark = watermark;
  }

  @Override
  public long getJobWatermark() {
    return isInCheckpointCallback ? barrierWatermark : jobWatermark;
  }

  @Override
  public Object getFunction() {
    return function;
  }

  @Override
  public K getKey() {
    if (callbackKey != null) return callbackKey;
    K key = latch.computeResult(keyDecoder);
    if (isInCheckpointCallback && (key instanceof Long || key instanceof String)) callbackKey = key;
    return key;
  }

  @Override
  public void registerTimer(long timestamp) {
    latch.runCall(() -> addTimer(timestamp));
  }

  private void addTimer(long timestamp) {
    if (savedKeyRouting.isInPartialScan())
      savedKeyRouting.checkNoAppends("registers a timer", appendStreams);
    store.registerTimer(timestamp);
    hasFinalTimer |= isInCheckpointCallback && jobWatermark == Long.MAX_VALUE;
    if (isInTimer) {
      chainGuard.recordSuccessor(timestamp);
    } else {
      chainGuard.recordInputTimer(timestamp);
    }
  }

  @Override
  public void deleteTimer(long timestamp) {
    latch.runCall(() -> store.deleteTimer(timestamp));
  }

  @Override
  public boolean requestCheckpointCallback() {
    latch.checkNoFailure();
    try {
      if (isInCheckpointCallback)
        throw new IllegalStateException(
            "processCheckpoint and processErasure must not call requestCheckpointCallback");
      boolean isNewMark = store.markSelectedKey();
      boolean isForScan =
          position.isInSavedKey && (feedsOtherState || savedKeyRouting.isInPartialScan());
      if (!isForScan) removeScanMark();
      else if (isNewMark) scanMarkedKeys.add(ByteBuffer.wrap(encodeKey()));
      return isNewMark;
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }
}
