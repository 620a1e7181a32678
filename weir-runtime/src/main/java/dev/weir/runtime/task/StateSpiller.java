package dev.weir.runtime.task;

import dev.weir.runtime.protocol.Failure;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.SpillHandler;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * Bounds a keyed task's changed state between a trigger and its barrier, where the task cannot wait
 * for a checkpoint. It uploads a snapshot that no acknowledgement names, while the task waits
 * without its thread (journal/bounded-memory.md). If one step changes too much, the store spills
 * from inside it, before or after the trigger, and the task keeps its thread.
 *
 * <p>Invariant: a spill begins only after the previous snapshot is uploaded. Its objects are named
 * for the next barrier's checkpoint, so none is collected before that one is published.
 */
final class StateSpiller implements SpillHandler {
  private enum Phase {
    IDLE,
    COPYING,
    UPLOADING
  }

  private final TaskEnvironment environment;
  private final int stage;
  private final KeyedStore store;
  private final Runnable uploadListener;
  private final LongSupplier nextCheckpoint;
  private final SnapshotLock lock;
  private volatile Phase phase = Phase.IDLE;

  StateSpiller(
      TaskEnvironment environment,
      int stage,
      KeyedStore store,
      LongSupplier nextCheckpoint,
      Runnable uploadListener) {
    this.nextCheckpoint = nextCheckpoint;
    lock = new SnapshotLock(environment.platform().scheduler());
    this.environment = environment;
    this.stage = stage;
    this.store = store;
    this.uploadListener = uploadListener;
  }

  /** Begins a spill if the store needs one before the barrier of {@code checkpoint}. */
  boolean tryBeginSpill(long checkpoint) {
    if (!environment.gate().isTriggered(checkpoint) || !store.needsSpill()) return false;
    store.beginSpill(checkpoint);
    phase = Phase.COPYING;
    return true;
  }

  /** Returns whether the task must not use its store. */
  boolean isSpilling() {
    return phase != Phase.IDLE;
  }

  /** Copies some rows, or returns false if the task must wait for the upload's listener. */
  boolean continueSpill() {
    if (phase != Phase.COPYING) return false;
    PendingSnapshot snapshot = store.continueSnapshot();
    if (snapshot != null) {
      phase = Phase.UPLOADING;
      environment.platform().scheduler().getBlockingExecutor().execute(() -> uploadSpill(snapshot));
    }
    return true;
  }

  /** Returns the view of a barrier's snapshot that the worker may upload. */
  PendingSnapshot shareSnapshot(PendingSnapshot snapshot) {
    return lock.guardSnapshot(snapshot);
  }

  @Override
  public long getCheckpoint() {
    return nextCheckpoint.getAsLong();
  }

  @Override
  public void uploadSnapshot(PendingSnapshot snapshot) throws IOException {
    environment.spills().uploadState(lock.guardSnapshot(snapshot));
  }

  private void uploadSpill(PendingSnapshot snapshot) {
    try {
      uploadSnapshot(snapshot);
      phase = Phase.IDLE;
      uploadListener.run();
    } catch (Throwable thrown) {
      String action = "spill the state of " + environment.plan().getStageName(stage);
      environment.listener().handleFailure(Failure.classifyFailure(action, thrown));
    }
  }
}
