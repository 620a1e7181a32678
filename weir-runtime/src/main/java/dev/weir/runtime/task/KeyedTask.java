package dev.weir.runtime.task;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.internal.FunctionWrapper;
import dev.weir.api.internal.operator.DeduplicationOperator;
import dev.weir.api.internal.table.TableRuntime;
import dev.weir.runtime.checkpoint.HeldRecords;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.exchange.BatchReader;
import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.exchange.Pace;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.CheckpointTimings;
import dev.weir.runtime.task.table.TaskTables;
import dev.weir.state.HashRange;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a keyed function over one range of key groups.
 *
 * <p>Invariant: the snapshot and output of a checkpoint hold the effects of exactly the records
 * before its barrier, of all timers up to the barrier's watermark, and of all checkpoint callbacks.
 * A timer that a callback registers fires after the barrier, unless the input has ended. None fires
 * while tables load.
 */
public final class KeyedTask<K, T, R> extends Task {
  private enum Phase {
    POLLING,
    PROCESSING_BATCH,
    FIRING_TIMERS,
    RUNNING_CALLBACKS,
    AWAITING_CALLS
  }

  /**
   * A snapshot whose rows are copied, and whose read-only callbacks run, between steps of input.
   */
  private record FrozenSnapshot(
      long checkpoint,
      long watermark,
      HeldRecords heldRecords,
      List<HashRange> pendingKeys,
      long alignmentMillis,
      long alignedNanos,
      long frozenNanos,
      String slowestChannel) {}

  private final KeyedStore store;
  private final StateSpiller spiller;
  private final TaskTables tables;
  private final BatchReader reader;
  private final @Nullable OrderedInput orderedInput;
  private final DeferredRecords<T> deferred = new DeferredRecords<>(this::wakeUp);
  private final PendingCredits credits = new PendingCredits(getNanos());
  private final KeyedOperator<K, T, R> operator;
  private final SavedKeyScan savedKeys;
  private Phase phase = Phase.POLLING;
  private @Nullable Batch batch;
  private @Nullable Progress progress;
  private @Nullable FrozenSnapshot frozen;
  private long alignedNanos;

  public KeyedTask(
      TaskEnvironment environment,
      int stage,
      int task,
      KeyedNode<K, T, R> node,
      KeyedStore store,
      OperatorSnapshot restored) {
    super(environment, stage, task);
    this.store = store;
    boolean isOrdered = environment.plan().getOrderPlan().isOrdered(stage);
    reader = new BatchReader(isOrdered);
    orderedInput = isOrdered ? new OrderedInput(this) : null;
    if (!restored.getPendingKeys().isEmpty()) chain.expectSavedKeys();
    operator =
        KeyedOperator.createOperator(
            chain, environment.plan().getNodeIndex(stage), node, store, deferred);
    operator.setJobWatermark(restored.watermark());
    operator.limiter.beginCheckpoint(restored.watermark(), environment.gate().getWatermarkLimits());
    operator.chainGuard.recordInputTime(restored.getLatestInputTime());
    spiller = new StateSpiller(environment, stage, store, () -> checkpoint, this::wakeUp);
    store.setSpillHandler(spiller);
    tables =
        new TaskTables(
            environment.tables(),
            environment.layout().placement(),
            environment.spills().getBudget(),
            () -> position.isBehindBarrier ? checkpoint - 1 : checkpoint);
    if (operator.function instanceof TableRuntime.Client client) client.bindRuntime(tables);
    savedKeys =
        new SavedKeyScan(
            FunctionWrapper.processesSavedKeys(operator.function)
                ? restored.getPendingKeys()
                : List.of(),
            KeyGroups.getRange(task, environment.layout().placement().getParallelism()),
            store,
            operator::processSavedKey,
            environment.gate(),
            this::getNanos,
            this::wakeUp);
    operator.setSavedKeyScan(savedKeys);
  }

  @Override
  protected boolean runStep() {
    FrozenSnapshot current = frozen;
    if (current == null) return processInput();
    // The copy gets as much time as the input, so that a slow function does not delay it.
    long startNanos = getNanos();
    boolean hasProgress = processInput();
    long endNanos = 2 * getNanos() - startNanos;
    while (continueSnapshot(current)) {
      if (getNanos() - endNanos >= 0) return true;
    }
    return hasProgress;
  }

  private boolean processInput() {
    if (spiller.isSpilling()) return spiller.continueSpill();
    if (isBackPressured(store.needsCheckpoint() || tables.needsCheckpoint(checkpoint)))
      return false;
    if (spiller.tryBeginSpill(checkpoint)) return true;
    if (processLoadedKey()) return true;
    if (canSkipWatermark()) phase = Phase.POLLING;
    return switch (phase) {
      case POLLING -> scanSavedKeys() || pollInput();
      case PROCESSING_BATCH -> !deferred.isFull() && processBatch(Objects.requireNonNull(batch));
      case FIRING_TIMERS ->
          deferred.canFireTimers() && fireTimers(Objects.requireNonNull(progress));
      case RUNNING_CALLBACKS -> runCallbacks(Objects.requireNonNull(progress));
      case AWAITING_CALLS -> passBarrier(Objects.requireNonNull(progress));
    };
  }

  private boolean processLoadedKey() {
    int previousCount = deferred.getRecordCount();
    if (!operator.processLoadedKey()) return false;
    credits.countProcessedRecords(previousCount - deferred.getRecordCount(), getNanos());
    returnDueCredits();
    return true;
  }

  private void returnDueCredits() {
    while (credits.pollDueRequest(getNanos())) environment.exchange().returnCredit(stage, task);
  }

  /**
   * Returns whether the current watermark waits for deferred records, and a later one or a
   * triggered barrier will replace it. Otherwise one key would stop the input of all others, and
   * the remote reads behind each queued watermark would run in sequence.
   */
  private boolean canSkipWatermark() {
    if (phase != Phase.FIRING_TIMERS) return false;
    // The senders of an ordered input wait for the frontier of each watermark.
    boolean isReplaceable = orderedInput == null && deferred.trySkipWatermark(getNanos());
    return !deferred.isEmpty()
        && !Objects.requireNonNull(progress).isBarrier()
        && (isReplaceable || environment.gate().isTriggered(checkpoint));
  }

  private boolean scanSavedKeys() {
    if (orderedInput != null) {
      if (!deferred.isEmpty()) return false;
      orderedInput.moveToLastSequence();
    }
    return !tables.isLoading() && savedKeys.runStep(checkpoint, !inbox.isEmpty());
  }

  private boolean pollInput() {
    ExchangeMessage message = orderedInput == null ? inbox.poll() : orderedInput.pollMessage();
    if (message instanceof Batch next) {
      batch = next;
      reader.openBatch(next);
      phase = Phase.PROCESSING_BATCH;
    } else if (message instanceof Progress next) {
      progress = next;
      if (next.isBarrier()) logPhase("aligned", checkpoint);
      phase = Phase.FIRING_TIMERS;
    } else if (message instanceof ExchangeMessage.CreditRequest) {
      credits.addRequest(deferred.getRecordCount());
      returnDueCredits();
    }
    return message != null;
  }

  private boolean processBatch(Batch current) {
    recordCount += operator.processGroup(reader);
    if (!reader.hasRecords()) {
      reader.closeBatch();
      environment.exchange().releaseBatch(current);
      batch = null;
      phase = Phase.POLLING;
    }
    return true;
  }

  private boolean fireTimers(Progress current) {
    if (orderedInput != null) orderedInput.advanceFrontier(current);
    // A restored timer may be due already, but must not see a table that is partly loaded.
    if (!tables.isLoading()) {
      long watermark =
          Math.max(
              operator.getJobWatermark(),
              Math.min(current.watermark(), operator.limiter.getLimit()));
      if (!operator.fireTimers(watermark)) return true;
      store.advanceWatermark(watermark);
      operator.setJobWatermark(watermark);
    }
    phase = Phase.POLLING;
    if (!current.isBarrier()) return true;
    alignedNanos = getNanos();
    logPhase("timers_fired", checkpoint);
    phase = Phase.RUNNING_CALLBACKS;
    chain.beginBarrier();
    return runCallbacks(current); // In this step, so that the barrier waits for no other task.
  }

  private boolean runCallbacks(Progress barrier) {
    if (barrier.barrier() != checkpoint) {
      throw new IllegalStateException(
          "Barrier %d arrived, expected %d".formatted(barrier.barrier(), checkpoint));
    }
    if (!operator.runCheckpointCallbacks()) return true;
    if (operator.takeFinalTimerFlag() && !tables.isLoading()) {
      phase = Phase.FIRING_TIMERS; // No later checkpoint may follow.
      return true;
    }
    KeyErasure erasure = environment.gate().getErasure();
    if (erasure != null && erasure.stage() == stage) runErasureStep(erasure);
    phase = Phase.AWAITING_CALLS;
    var _ = passBarrier(barrier);
    return true;
  }

  private void runErasureStep(KeyErasure erasure) {
    switch (erasure.phase()) {
      case CATCH_UP -> {}
      case PREPARE -> {
        if (!store.prepareErasure(erasure.key())) environment.listener().handleErasureDelay();
      }
      case APPLY ->
          operator.eraseKey(
              erasure.key(),
              erasure.isIn(
                  KeyGroups.getRange(task, environment.layout().placement().getParallelism())));
    }
  }

  /** Returns whether the function can emit deletes. A deduplication's callback emits nothing. */
  boolean processesErasure() {
    return !(operator.function instanceof DeduplicationOperator)
        && FunctionWrapper.overridesCallback(operator.function, "processErasure");
  }

  /** Returns false while asynchronous calls precede the barrier. */
  private boolean passBarrier(Progress barrier) {
    if (chain.hasCalls()) return false;
    long watermark = operator.getJobWatermark();
    if (orderedInput != null) orderedInput.passBarrier(barrier);
    operator.limiter.beginCheckpoint(watermark, environment.gate().getWatermarkLimits());
    boolean isTrailing = watermark < barrier.watermark() && !tables.isLoading();
    if (isTrailing) environment.gate().requestCheckpoint(checkpoint + 1);
    chain.sendProgress(checkpoint, watermark, Pace.NO_BACKLOG);
    List<HashRange> pendingKeys = savedKeys.beginSnapshot();
    operator.beginSnapshot(checkpoint);
    environment.platform().observer().observeStep(ProtocolStep.SNAPSHOT_FROZEN);
    String channel =
        "%s to %s[%d]"
            .formatted(
                environment.layout().placement().workers().get(barrier.lastWorkerIndex()).name(),
                environment.plan().getStageName(stage),
                task);
    frozen =
        new FrozenSnapshot(
            checkpoint++,
            watermark,
            operator.limiter.takeHeldRecords(watermark),
            pendingKeys,
            environment.gate().getMillisSinceTrigger(alignedNanos),
            alignedNanos,
            getNanos(),
            channel);
    phase = Phase.POLLING;
    return true;
  }

  /** Does one step of the copy, even under back pressure, and returns whether more remain. */
  private boolean continueSnapshot(FrozenSnapshot current) {
    PendingSnapshot snapshot = operator.continueSnapshot();
    if (snapshot == null) return true;
    frozen = null;
    completeCheckpoint(
        current.checkpoint(),
        new TaskSnapshot.KeyedState(
            current.watermark(),
            operator.chainGuard.getLatestInputTime(),
            current.pendingKeys(),
            current.heldRecords(),
            spiller.shareSnapshot(snapshot)),
        new CheckpointTimings(
            0,
            current.alignmentMillis(),
            TimeUnit.NANOSECONDS.toMillis(current.frozenNanos() - current.alignedNanos()),
            TimeUnit.NANOSECONDS.toMillis(getNanos() - current.frozenNanos()),
            current.slowestChannel()));
    return false;
  }

  @Override
  protected void recordArrival(ExchangeMessage message) {
    if (orderedInput != null) orderedInput.recordArrival(message);
  }

  @Override
  protected @Nullable Long findFailedKeyHash() {
    return operator.findCallbackKeyHash();
  }

  @Override
  protected void flushProgress() {
    chain.sendProgress(Progress.NO_BARRIER, operator.getJobWatermark(), Pace.NO_BACKLOG);
  }

  @Override
  protected void reclaimMemory() {
    store.reclaimMemory();
  }

  @Override
  protected void releaseResources() {
    store.close();
  }
}
