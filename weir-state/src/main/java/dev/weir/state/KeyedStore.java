package dev.weir.state;

import dev.weir.api.codec.Codec;
import dev.weir.api.state.StateRegistry;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state and timers of one task. One thread calls it at a time. State access applies to the
 * selected key. An I/O failure inside a state access is an {@link UncheckedIOException}.
 *
 * <p>A snapshot is either saved before the next one is frozen, or the store is closed: there are no
 * aborted checkpoints.
 */
public interface KeyedStore extends StateRegistry, AutoCloseable {
  /** The most keys that {@link #prefetchKeys} takes. */
  int MAX_PREFETCH_COUNT = 128;

  /** The longest encoded key. */
  int MAX_KEY_BYTES = 4096;

  /**
   * Looks up {@code count} encoded keys together, so that their cache misses overlap. Keys may
   * repeat. The arrays stay unchanged until the next call.
   */
  void prefetchKeys(byte[] bytes, int[] offsets, int[] lengths, int count);

  /**
   * Selects a key of the last {@link #prefetchKeys}. Between the two calls there are only state and
   * timer calls on keys of that batch.
   */
  void selectPrefetchedKey(int index);

  void selectKey(byte[] bytes, int offset, int length);

  /** Runs the actions of {@link #addKeyMigration} on the selected key. */
  default void migrateSelectedKey() {}

  <K> K decodeSelectedKey(Codec<K> codec);

  /**
   * Has the tables rewritten without {@code key} in the background, for as long as a call precedes
   * each barrier. Returns whether {@link #eraseKey} would now delay its snapshot only briefly.
   */
  default boolean prepareErasure(byte[] key) {
    return true;
  }

  /**
   * Removes the state and timers of {@code key}, and selects it, if the store has its key group.
   * The next barrier's snapshot references no table with an earlier entry of it, so all stores of
   * the function need this call. The previous snapshot must be uploaded.
   *
   * @param isKept selects the value states that stay, by name and schema
   */
  default void eraseKey(byte[] key, BiPredicate<String, String> isKept) {
    throw new UnsupportedOperationException(getClass() + " cannot erase a key");
  }

  /** Returns whether the selected key has a value or a map entry. */
  boolean hasSelectedState();

  /**
   * Starts to list the first keys of {@code range} that have a value or a map entry in the last
   * restored or uploaded snapshot.
   */
  CompletableFuture<KeyPage> listSavedKeys(HashRange range);

  /**
   * Returns the remote reads that the selected key's own state and the {@code prefetchValue} calls
   * since its selection need, or null if there are none. Once the future completes, even
   * exceptionally, the caller selects the key again and proceeds. A state access that still needs a
   * remote read blocks for it.
   */
  @Nullable CompletableFuture<?> takePendingLoad();

  void registerTimer(long timestamp);

  void deleteTimer(long timestamp);

  /**
   * Starts and returns the remote reads that the next {@link #selectDueTimer} and its key's own
   * state need, or returns null if there are none. Once the future completes, even exceptionally,
   * the caller calls this again. It ends the selection.
   */
  @Nullable CompletableFuture<?> prefetchDueTimer(long watermark);

  /**
   * Removes the earliest timer with {@code timestamp <= watermark} and selects its key. Returns
   * false if there is none.
   */
  boolean selectDueTimer(long watermark);

  /** Returns the timestamp of the timer that {@link #selectDueTimer} removed. */
  long getSelectedTimer();

  /**
   * Marks the selected key, and returns false if it was marked already. Marks are not part of a
   * snapshot.
   */
  boolean markSelectedKey();

  /**
   * Unmarks and selects one marked key, or returns false if there is none. While a snapshot is
   * copied, only the due marks count.
   */
  boolean selectMarkedKey();

  /**
   * Removes the selected key's due mark, and returns whether it had one. While a snapshot is
   * copied, this must be the first call after each other selection.
   */
  boolean takeDueMark();

  /**
   * Makes changes of state and timers throw {@link IllegalStateException}, or allows them again.
   */
  void setReadOnly(boolean isReadOnly);

  /** Lets retention drop entries. All timers up to {@code watermark} have fired. */
  void advanceWatermark(long watermark);

  /** Makes the next snapshots keep the entries that retention would drop, or drop them again. */
  void setExpirySuspended(boolean isSuspended);

  /** Evicts some rows if the memory budget is full. */
  void reclaimMemory();

  /**
   * Returns whether, after {@link #reclaimMemory}, changes fill the job's part of the memory
   * budget, so that intake must wait for a checkpoint.
   */
  boolean needsCheckpoint();

  /**
   * Freezes the state without copying it, and makes the marks due. The store stays usable: a frozen
   * row is copied when it is first used, or by {@link #continueSnapshot}.
   */
  void beginSnapshot(long checkpoint);

  /**
   * Returns whether the job's changes are far above the limit of {@link #needsCheckpoint}, and this
   * store has enough of them for a {@link #beginSpill}.
   */
  boolean needsSpill();

  /**
   * Begins a snapshot that only makes the changes evictable, before the barrier of {@code
   * checkpoint}. It affects neither marks nor retention. The caller uses the store only for {@link
   * #continueSnapshot} until the result is uploaded, and discards its handle.
   */
  void beginSpill(long checkpoint);

  /**
   * Lets a change of state or timers block and spill, once the changes since the last {@link
   * #needsCheckpoint} alone meet the condition of {@link #needsSpill}.
   */
  default void setSpillHandler(SpillHandler handler) {}

  /**
   * Copies some frozen rows, without remote I/O. Returns the snapshot once all are copied and no
   * mark is due, and otherwise null.
   */
  @Nullable PendingSnapshot continueSnapshot();

  /**
   * Makes {@link #close} leave the rows in memory, and gives them then. There are none if the store
   * was used after its latest uploaded snapshot, or if not all rows were in memory. Any thread may
   * call it, once.
   */
  default CompletableFuture<Optional<DetachedRows>> retainRows() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Releases the store. Safe while an upload or load is running, which may then fail. */
  @Override
  void close();
}
