package dev.weir.runtime.task;

import dev.weir.runtime.staging.IntakeGate;
import dev.weir.state.HashRange;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyPage;
import dev.weir.state.KeyedStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls {@link dev.weir.api.KeyedFunction#processSavedKey} for a task's pending keys, in hash order
 * and between its input (journal/saved-key-scan.md).
 *
 * <p>Invariant: between steps, {@link #listPendingKeys} has exactly the hashes whose keys have not
 * had their call. It is saved with the state and the output of a barrier, so a key gets one call
 * whatever recoveries and rescales follow.
 */
final class SavedKeyScan {
  private static final int MAX_CALLS_PER_STEP = 128;

  /** The calls of one checkpoint: about a million for a function, at any parallelism. */
  private static final int MAX_CALLS_PER_KEY_GROUP = 256;

  /** Waiting input gets this multiple of the time of a step. */
  private static final int INPUT_TIME_FACTOR = 3;

  private final KeyedStore store;
  private final Runnable callback;
  private final IntakeGate gate;
  private final LongSupplier clock;
  private final Runnable loadListener;
  private final int keyGroupCount;
  private final boolean retainsTimeMaps;

  /** The pending keys are {@link #listedKeys}, {@link #unlistedRange} and {@link #laterRanges}. */
  private final Queue<KeyPage.Key> listedKeys = new ArrayDeque<>();

  private @Nullable HashRange unlistedRange;
  private final Queue<HashRange> laterRanges = new ArrayDeque<>();

  /** The last hash of the range that {@link #listedKeys} belong to. */
  private long lastHash;

  private @Nullable CompletableFuture<KeyPage> page;

  /** The remote read of the first listed key's row. */
  private @Nullable CompletableFuture<?> rowLoad;

  /** It doubles with each checkpoint, so that the first ones after a recovery are small. */
  private int callsPerKeyGroup = 1;

  private int callCount;
  private long nextStepNanos;

  /**
   * Creates the scan of those {@code pendingKeys} of a function that lie in {@code keyGroups}.
   * {@code callback} processes the store's selected key.
   */
  SavedKeyScan(
      List<HashRange> pendingKeys,
      KeyGroupRange keyGroups,
      KeyedStore store,
      Runnable callback,
      IntakeGate gate,
      LongSupplier clock,
      Runnable loadListener) {
    this.store = store;
    this.callback = callback;
    this.gate = gate;
    this.clock = clock;
    this.loadListener = loadListener;
    keyGroupCount = keyGroups.getGroupCount();
    retainsTimeMaps = !pendingKeys.isEmpty();
    HashRange ownRange = HashRange.fromKeyGroups(keyGroups);
    pendingKeys.forEach(range -> range.intersectRange(ownRange).ifPresent(laterRanges::add));
    nextStepNanos = clock.getAsLong();
  }

  /** Does one step before the barrier of {@code checkpoint}, and returns false if none is due. */
  boolean runStep(long checkpoint, boolean hasInput) {
    if (hasEnded() || gate.isAfterLastCheckpoint(checkpoint)) return false;
    boolean hasProgress = advanceScan(checkpoint, hasInput);
    if (hasEnded()) gate.requestCheckpoint(checkpoint);
    return hasProgress;
  }

  /** Returns whether the encoded key that {@code keySupplier} returns has not had its call. */
  boolean isPending(Supplier<byte[]> keySupplier) {
    if (hasEnded()) return false;
    byte[] key = keySupplier.get();
    long hash = KeyGroups.hashKey(key, 0, key.length);
    return listPendingKeys().stream().anyMatch(range -> range.containsHash(hash));
  }

  private boolean hasEnded() {
    return listedKeys.isEmpty() && unlistedRange == null && laterRanges.isEmpty();
  }

  private boolean advanceScan(long checkpoint, boolean hasInput) {
    if (listedKeys.isEmpty()) return listKeys();
    if (rowLoad != null && !rowLoad.isDone()) return false;
    // Each checkpoint gets a step, even if it is triggered as soon as the previous one is saved.
    if (callCount > 0 && gate.isTriggered(checkpoint)) return false;
    int remainingCount = callsPerKeyGroup * keyGroupCount - callCount;
    if (remainingCount <= 0) {
      gate.requestCheckpoint(checkpoint);
      return false;
    }
    long startNanos = clock.getAsLong();
    if (hasInput && startNanos - nextStepNanos < 0) return false;
    processKeys(Math.min(remainingCount, MAX_CALLS_PER_STEP));
    long endNanos = clock.getAsLong();
    nextStepNanos = endNanos + INPUT_TIME_FACTOR * (endNanos - startNanos);
    return true;
  }

  /** Starts or takes the next page, and returns false if it is still being read. */
  private boolean listKeys() {
    if (unlistedRange == null) unlistedRange = laterRanges.remove();
    if (page == null) page = notifyWhenDone(store.listSavedKeys(unlistedRange));
    if (!page.isDone()) return false;
    KeyPage result;
    try {
      result = page.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
    page = null;
    lastHash = unlistedRange.last();
    unlistedRange = result.remainder();
    listedKeys.addAll(result.keys());
    return true;
  }

  private void processKeys(int maxCount) {
    for (int count = 0; count < maxCount && !listedKeys.isEmpty(); count++) {
      long hash = listedKeys.element().hash();
      if (rowLoad == null) {
        selectKey(listedKeys.element());
        CompletableFuture<?> load = store.takePendingLoad();
        if (load != null) {
          rowLoad = notifyWhenDone(load);
          return;
        }
      }
      rowLoad = null;
      // Progress is saved as a hash, so no barrier may separate keys whose hashes are equal.
      while (!listedKeys.isEmpty() && listedKeys.element().hash() == hash) {
        selectKey(listedKeys.remove());
        callback.run();
        callCount++;
      }
    }
  }

  private void selectKey(KeyPage.Key key) {
    store.selectKey(key.bytes(), 0, key.bytes().length);
  }

  private <T> CompletableFuture<T> notifyWhenDone(CompletableFuture<T> future) {
    var _ = future.whenComplete((_, _) -> loadListener.run());
    return future;
  }

  /**
   * Prepares the store for a barrier's snapshot, and returns the keys that are pending in it. Time
   * maps expire nothing until all tasks have ended their scans, because a rescale gives a task the
   * latest expiry of its predecessors.
   */
  List<HashRange> beginSnapshot() {
    store.setExpirySuspended(retainsTimeMaps && !gate.isScanComplete());
    callCount = 0;
    callsPerKeyGroup = Math.min(2 * callsPerKeyGroup, MAX_CALLS_PER_KEY_GROUP);
    return listPendingKeys();
  }

  private List<HashRange> listPendingKeys() {
    List<HashRange> ranges = new ArrayList<>();
    if (!listedKeys.isEmpty()) ranges.add(new HashRange(listedKeys.element().hash(), lastHash));
    else if (unlistedRange != null) ranges.add(unlistedRange);
    ranges.addAll(laterRanges);
    return ranges;
  }
}
