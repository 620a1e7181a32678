package dev.weir.runtime.worker;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.publish.SessionSlot;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.StoreSpec;
import dev.weir.state.storage.ObjectNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state and the sink session that this worker holds for one job's next attempt: of the tasks
 * that it is going to get, and of those that it has run until a planned switch. Runs in the
 * worker's event loop.
 *
 * <p>Invariant: all of it is from checkpoints of {@link #attempt}, and only the next epoch gets it.
 */
final class WarmStores {
  private static final Logger LOG = LoggerFactory.getLogger(WarmStores.class);

  /** Nothing tells the worker that a plan was abandoned. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  /** How long an attempt waits for the loads and closes that have begun before it. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);

  private final WorkerContext context;
  private final AttemptId attempt;
  private final Executor executor;
  private final Map<StoreKey, WarmStore> storesByKey = new LinkedHashMap<>();
  private Command.@Nullable WarmUp nextCommand;
  private @Nullable SessionSlot sessionSlot;
  private boolean isLoading;
  private boolean isRetired;
  private boolean expectsRecovery;
  private int idleTickCount;

  WarmStores(WorkerContext context, AttemptId attempt) {
    this.context = context;
    this.attempt = attempt;
    executor = context.platform().scheduler().getBlockingExecutor();
  }

  AttemptId getAttempt() {
    return attempt;
  }

  /** Loads the checkpoint of {@code command}, unless a later command arrives before its turn. */
  void warmUp(Command.WarmUp command) {
    nextCommand = command;
    expectsRecovery = command.planNumber() == Command.WarmUp.RECOVERY_PLAN_NUMBER;
    idleTickCount = 0;
    if (!isLoading) loadNextCheckpoint();
  }

  private void loadNextCheckpoint() {
    Command.WarmUp command = nextCommand;
    nextCommand = null;
    isLoading = command != null;
    if (command == null) return;
    Map<StoreKey, StoreSpec> specsByKey = createSpecs(command);
    retainStores(specsByKey.keySet());
    List<CompletableFuture<?>> steps = new ArrayList<>();
    specsByKey.forEach(
        (key, spec) ->
            steps.add(
                storesByKey
                    .computeIfAbsent(key, _ -> new WarmStore(context.platform().scheduler()))
                    .loadSnapshot(
                        context.stateBackend(), spec, /* needsTables= */ !expectsRecovery)));
    Command.Probe probe = command.probe();
    if (probe != null) steps.add(CompletableFuture.runAsync(() -> probeServers(probe), executor));
    var _ =
        joinFutures(steps)
            .thenRunAsync(
                () -> {
                  context.platform().observer().observeStep(ProtocolStep.WARMED_UP);
                  context.reporter().accept(new Report.WarmedUp(attempt, command.planNumber()));
                  loadNextCheckpoint();
                },
                context.loop());
  }

  private Map<StoreKey, StoreSpec> createSpecs(Command.WarmUp command) {
    Map<StoreKey, StoreSpec> specsByKey = new LinkedHashMap<>();
    for (OperatorSnapshot operator : command.operators()) {
      for (int task : command.tasks()) {
        KeyGroupRange keyGroups = KeyGroups.getRange(task, command.parallelism());
        specsByKey.put(
            new StoreKey(operator.name(), keyGroups),
            new StoreSpec(
                attempt.jobId(),
                context.platform().objects().withPrefix(JobRecord.getPrefix(attempt.jobId())),
                operator.name() + "." + task,
                keyGroups,
                // The store takes no snapshot, so it names no object.
                new ObjectNames.Namer(attempt.epoch(), "warm"),
                command.checkpoint() + 1,
                operator.findHandles(keyGroups),
                Objects.requireNonNull(command.operatorShapes().get(operator.name()))
                    .collectSchemas()));
      }
    }
    return specsByKey;
  }

  /** Loads the connectors' classes and the servers' metadata. */
  private void probeServers(Command.Probe probe) {
    try {
      for (ServerId server : probe.servers())
        ServerProbe.probeServer(context.platform(), context.catalog(), probe, server);
    } catch (Throwable failure) { // The job's own code may throw anything.
      LOG.debug("Cannot reach the servers of job {} in a warm-up", probe.jobName(), failure);
    }
  }

  /** Keeps the rows of {@code stores}, whose tasks are about to be cancelled at a barrier. */
  void recordRetirement(Map<StoreKey, KeyedStore> stores) {
    isRetired = true;
    idleTickCount = 0;
    nextCommand = null;
    stores.forEach(
        (key, store) -> {
          WarmStore previous =
              storesByKey.put(key, new WarmStore(context.platform().scheduler(), store));
          if (previous != null) previous.close();
        });
  }

  /**
   * Releases all stores that {@code deployment} cannot use. The future gives the others when they
   * are ready or have timed out; a recovery does not wait for the warm-up of a switch. The caller
   * closes them.
   */
  CompletableFuture<Map<StoreKey, WarmStore>> handOverStores(Command.Deploy deployment) {
    nextCommand = null;
    boolean isSuccessor = deployment.attempt().epoch() == attempt.epoch() + 1;
    retainStores(isSuccessor ? TaskRestorer.listStoreKeys(deployment) : Set.of());
    Map<StoreKey, WarmStore> stores = new LinkedHashMap<>(storesByKey);
    storesByKey.clear();
    if (!isRetired && !expectsRecovery) return CompletableFuture.completedFuture(stores);
    CompletableFuture<Map<StoreKey, WarmStore>> result =
        joinFutures(stores.values().stream().map(WarmStore::awaitRows).toList())
            .thenApply(_ -> stores);
    context.loop().scheduleEvent(HANDOVER_TIMEOUT, () -> result.complete(stores));
    return result;
  }

  void setSessionSlot(SessionSlot slot) {
    sessionSlot = slot;
  }

  /** The caller closes the result. */
  @Nullable SessionSlot takeSessionSlot() {
    SessionSlot taken = sessionSlot;
    sessionSlot = null;
    return taken;
  }

  /** Counts a tick, and returns whether the stores have been unused for too long. */
  boolean countIdleTick() {
    return ++idleTickCount > Timeouts.countTicks(IDLE_TIMEOUT);
  }

  void close() {
    if (sessionSlot != null) sessionSlot.close();
    nextCommand = null;
    retainStores(Set.of());
  }

  private void retainStores(Set<StoreKey> keys) {
    for (StoreKey key : List.copyOf(storesByKey.keySet())) {
      if (!keys.contains(key)) Objects.requireNonNull(storesByKey.remove(key)).close();
    }
  }

  private static CompletableFuture<Void> joinFutures(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
