package dev.weir.runtime.task;

import dev.weir.runtime.protocol.Failure;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;

/**
 * Bounds a keyed task's changed state between a trigger and its barrier, where the task cannot wait
 * for a checkpoint. It uploads a snapshot that no acknowledgement names, while the task waits
 * without its thread (journal/bounded-memory.md).
 *
 * <p>Invariant: a spill begins only after the trigger, so the previous snapshot is saved. Its
 * objects are named for the triggered checkpoint, so none is collected before that one is
 * published.
 */
final class StateSpiller {
  private enum Phase {
    IDLE,
    COPYING,
    UPLOADING
  }

  private final TaskEnvironment environment;
  private final int stage;
  private final KeyedStore store;
  private final Runnable uploadListener;
  private volatile Phase phase = Phase.IDLE;

  StateSpiller(TaskEnvironment environment, int stage, KeyedStore store, Runnable uploadListener) {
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

  private void uploadSpill(PendingSnapshot snapshot) {
    try {
      environment.spills().uploadState(snapshot);
      phase = Phase.IDLE;
      uploadListener.run();
    } catch (Throwable thrown) {
      String action = "spill the state of " + environment.plan().getStageName(stage);
      environment.listener().handleFailure(Failure.classifyFailure(action, thrown));
    }
  }
}
