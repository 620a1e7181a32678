package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.RowArena;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The set of a store's timers, as empty entries whose keys start with the timestamp. If they do not
 * fit into memory, the later ones are left in the runs.
 *
 * <p>Invariant: up to the <em>horizon</em>, a timer exists exactly if it has a row with a value.
 * Beyond it, a row overrides the runs, and stays until an uploaded snapshot contains it. Writes
 * there need no read, because they are idempotent. Without a horizon, no row is a tombstone.
 */
final class TimerTree {
  /** A barrier waits for all due timers, so each round of remote reads must serve many. */
  private static final int MIN_LOADED_BYTES = 2 << 10;

  /** A sweep visits all rows, so it waits until it can remove one in this many. */
  private static final int ROWS_PER_SWEEPABLE_ROW = 16;

  private final HotTree tree;
  private final RowTable table;
  private final MemoryBudget.Account account;
  private final ColdReader coldReader;
  private final EntryKey scratchKey = new EntryKey();

  /** The last key up to which all timers are in memory, or null if all are. */
  private @Nullable EntryKey horizon;

  /**
   * A read of the timers that follow the current horizon. It is current until a row that overrides
   * it is removed.
   */
  private @Nullable CompletableFuture<TimerBatch> prefetch;

  private int sweptSequence;

  /** An upper bound of the rows that a sweep could remove once they are uploaded. */
  private long sweepableCount;

  /** An upper bound of the logged tombstones' timestamps. */
  private long maxLoggedTimestamp = Long.MIN_VALUE;

  TimerTree(HotTree tree, MemoryBudget.Account account, ColdReader coldReader) {
    this.tree = tree;
    this.account = account;
    this.coldReader = coldReader;
    table = tree.getTable();
  }

  RowTable getTable() {
    return table;
  }

  boolean hasTimer(int row) {
    return tree.hasValue(row);
  }

  /** Returns whether the runs may hold timers up to {@code timestamp} that are not in memory. */
  boolean mayLackTimers(long timestamp) {
    return horizon != null && horizon.getTime() <= timestamp;
  }

  boolean hasAllTimers() {
    return horizon == null;
  }

  long getHorizonTimestamp() {
    return horizon == null ? Long.MAX_VALUE : horizon.getTime();
  }

  private boolean isBeyondHorizon(EntryKey key) {
    return horizon != null && key.compareKey(horizon) > 0;
  }

  /** Adds the timer of {@code key}, whose {@code row} is a tombstone or {@code NO_ROW}. */
  void addTimer(int row, EntryKey key) {
    int newRow = row == NO_ROW ? table.insertRow(key, 0) : table.resizeValue(row, 0);
    if (isBeyondHorizon(key)) {
      Rows.addFlag(table.getAddress(newRow), Rows.STORED);
      sweepableCount++;
    }
    table.setDirty(newRow);
  }

  void deleteTimer(int row, EntryKey key) {
    if (isBeyondHorizon(key)) {
      tree.writeTombstone(row, key);
      sweepableCount++;
    } else if (hasTimer(row)) {
      removeRow(row, key);
    }
  }

  private void removeRow(int row, EntryKey key) {
    tree.removeRowAndLogTombstone(row);
    maxLoggedTimestamp = Math.max(maxLoggedTimestamp, key.getTime());
  }

  /** Deletes a timer of the runs that precedes the horizon and has no row. */
  void logTombstone(EntryKey key) {
    tree.logTombstone(key);
    maxLoggedTimestamp = Math.max(maxLoggedTimestamp, key.getTime());
  }

  /**
   * Empties the log if it has only timers before {@code startTime}, as it does if they all fired. A
   * snapshot with that {@link Run#getStartTime} must follow.
   */
  void discardTombstonesBefore(long startTime) {
    if (maxLoggedTimestamp < startTime) tree.takeLoggedTombstones().releaseReference();
    maxLoggedTimestamp = Long.MIN_VALUE;
  }

  /** Returns the limit of the lists that order this tree's timers. */
  long getHeapLimitBytes() {
    return account.getTimerHeapBytes();
  }

  boolean isBudgetFull() {
    return account.shouldEvict(Long.MAX_VALUE);
  }

  /**
   * Returns whether the later timers should be evicted, which needs all snapshots uploaded. The
   * arguments are the sizes of the bulk timers.
   */
  boolean shouldEvict(long bulkBytes, long dirtyBulkBytes) {
    long liveBytes = table.getLiveBytes() + bulkBytes;
    long dirtyBytes = table.getDirtyBytes() + dirtyBulkBytes;
    long cleanBytes = liveBytes - dirtyBytes;
    // The last load must stay until it has fired, even if it exceeds the share of a small store.
    return account.shouldEvict(cleanBytes)
        && cleanBytes > 2L * computeLoadBytes()
        && dirtyBytes < liveBytes / 4 * 3
        && !tree.isUploading();
  }

  /**
   * Leaves the timers from {@code timestamp} on, which is at most that of the horizon, to the runs.
   * No upload may be pending.
   */
  void lowerHorizon(long timestamp) {
    horizon = new EntryKey();
    horizon.setTimeKey(timestamp, new EntryKey());
    tree.setResident(false);
    sweptSequence = -1;
    sweepableCount = Integer.MAX_VALUE;
    prefetch = null;
    // Otherwise a later load would bring back the timers that were deleted since the last snapshot.
    RowArena tombstones = tree.takeLoggedTombstones();
    tombstones.forEachRow(
        tombstone -> {
          RowTable.readKey(tombstones.getAddress(tombstone), scratchKey);
          int row = table.findRow(scratchKey);
          if (hasTimer(row)) {
            Rows.addFlag(table.getAddress(row), Rows.STORED);
          } else {
            tree.writeTombstone(row, scratchKey);
          }
        });
    tombstones.releaseReference();
  }

  /**
   * At most once for each snapshot, removes the rows that it made unnecessary. Returns whether it
   * ran.
   */
  boolean sweepRows() {
    if (horizon == null || tree.isUploading() || sweptSequence == coldReader.getDurableSequence())
      return false;
    sweptSequence = coldReader.getDurableSequence();
    if (sweepableCount * ROWS_PER_SWEEPABLE_ROW < table.getRowCount()) return false;
    sweepableCount = 0;
    table
        .getArena()
        .forEachRow(
            row -> {
              if (Rows.hasAnyFlag(table.getAddress(row), Rows.DIRTY)) {
                sweepableCount++;
                return;
              }
              RowTable.readKey(table.getAddress(row), scratchKey);
              boolean isLater = isBeyondHorizon(scratchKey);
              if (isLater) prefetch = null;
              if (isLater || !hasTimer(row)) table.removeRow(row);
            });
    return true;
  }

  /** Reads the next batch of {@link #loadTimers} in the background, unless that has begun. */
  CompletableFuture<?> prefetchBatch() {
    if (prefetch == null) {
      EntryKey startKey = new EntryKey();
      startKey.copyFrom(Objects.requireNonNull(horizon));
      prefetch = coldReader.readInBackground(() -> readBatch(startKey)).future();
    }
    return prefetch;
  }

  /** Returns the size of the rows that one load may add. */
  int computeLoadBytes() {
    return Math.clamp(account.getSmallStoreBytes() / 2, MIN_LOADED_BYTES, 4 << 20);
  }

  private TimerBatch readBatch(EntryKey startKey) {
    return TimerBatch.readBatch(coldReader, startKey, computeLoadBytes());
  }

  /**
   * Raises the horizon by one batch of timers, and passes those that had no row to {@code action}.
   * Blocks for remote reads unless the batch was prefetched.
   */
  void loadTimers(Consumer<EntryKey> action) {
    EntryKey lastKey = Objects.requireNonNull(horizon);
    TimerBatch batch =
        prefetch != null && prefetch.state() == Future.State.SUCCESS
            ? prefetch.resultNow()
            : readBatch(lastKey);
    prefetch = null;
    batch.forEachTimer(
        (key, sequence) -> {
          lastKey.copyFrom(key);
          if (table.findRow(key) != NO_ROW) return;
          tree.markStored(table.insertRow(key, 0), sequence);
          action.accept(key);
        });
    if (batch.isLast()) {
      horizon = null;
      tree.setResident(true);
      table.getArena().forEachRow(this::removeIfTombstone);
    }
    table.collectGarbage();
  }

  /** Moves a tombstone that no snapshot has to the log, and discards any other. */
  private void removeIfTombstone(int row) {
    if (hasTimer(row) || table.copyIfFrozen(row) == NO_ROW) return;
    RowTable.readKey(table.getAddress(row), scratchKey);
    removeRow(row, scratchKey);
  }
}
