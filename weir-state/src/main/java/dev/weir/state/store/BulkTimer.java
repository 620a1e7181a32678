package dev.weir.state.store;

import dev.weir.state.memory.KeyList;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.RowArena;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.EntryKey;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one timestamp, as a list of their keys in the order of registration. Positions in
 * the list replace the flags of rows, so neither a snapshot nor the firing changes an entry.
 *
 * <p>Invariant: a key has a timer exactly if it has a position from {@link #firedEnd} on that is
 * not {@link #deleted}. Among the indexed positions it has at most one, to which the index maps it.
 */
final class BulkTimer {
  /** Registrations are indexed in groups, so that the cache misses of their slots overlap. */
  private static final int MAX_UNINDEXED_COUNT = 32;

  /** What the bulk timers of one store share. */
  static final class Context {
    final MemoryBudget.Account account;
    final EntryKey recordKey = new EntryKey();
    final EntryKey timerKey = new EntryKey();

    /** The size of the rows that the next snapshot may need, for registrations and fired timers. */
    long changedBytes;

    Consumer<EntryKey> tombstoneLog = _ -> {};

    Context(MemoryBudget.Account account) {
      this.account = account;
    }
  }

  private final long timestamp;
  private final Context context;
  private KeyList keys;
  private BitSet deleted = new BitSet(0);
  private int timerCount;

  /** The earlier positions have fired, or are deleted. */
  private int firedEnd;

  /** The earlier positions had fired before the last snapshot. */
  private int discardedEnd;

  /** The earlier positions precede the last snapshot, so removing one needs a tombstone. */
  private int savedEnd;

  /** From here up to {@link #savedEnd}, the positions are still to be copied. */
  private int copiedEnd;

  private @Nullable RowArena copyTarget;

  BulkTimer(long timestamp, Context context) {
    this.timestamp = timestamp;
    this.context = context;
    keys = new KeyList(context.account, 0);
  }

  long getTimestamp() {
    return timestamp;
  }

  /** Returns whether no timer is left. Of a key's registrations, the indexing keeps one. */
  boolean isEmpty() {
    return timerCount == 0;
  }

  int getTimerCount() {
    return timerCount;
  }

  long getByteCount() {
    return keys.getByteCount();
  }

  /** Returns false only if the runs hold none of the remaining timers. */
  boolean mayHaveSavedTimers() {
    return firedEnd < savedEnd;
  }

  /** Returns false only if the runs hold none of the timers that fired since the last snapshot. */
  boolean mayNeedTombstones() {
    return discardedEnd < Math.min(firedEnd, savedEnd);
  }

  void addTimer(EntryKey recordKey) {
    keys.appendKey(recordKey);
    timerCount++;
    context.changedBytes += computeRowBytes(recordKey.getLength());
    if (keys.getKeyCount() - keys.getIndexedCount() < MAX_UNINDEXED_COUNT) return;
    indexKeys();
    int firedSavedCount = Math.max(0, Math.min(firedEnd, savedEnd) - discardedEnd);
    if (keys.getKeyCount() > 2L * (timerCount + firedSavedCount) + MAX_UNINDEXED_COUNT)
      removeGarbage();
  }

  private static int computeRowBytes(int recordKeyLength) {
    return Rows.computeRowBytes(Long.BYTES + recordKeyLength, 0);
  }

  /** Must precede any read of the timers. A repeated registration is deleted. */
  private void indexKeys() {
    if (keys.getIndexedCount() == keys.getKeyCount()) return;
    keys.prefetchSlots();
    for (int position = keys.getIndexedCount(); position < keys.getKeyCount(); position++) {
      int earlierPosition = keys.indexNextKey(context.recordKey);
      if (!hasTimer(earlierPosition)) continue;
      keys.remapKey(context.recordKey, earlierPosition);
      deletePosition(position);
    }
  }

  private boolean hasTimer(int position) {
    return position >= firedEnd && !deleted.get(position);
  }

  void deleteTimer(EntryKey recordKey) {
    indexKeys();
    int position = keys.findKey(recordKey);
    if (hasTimer(position)) deletePosition(position);
  }

  private void deletePosition(int position) {
    if (position < savedEnd) {
      if (position >= copiedEnd) copyTimers(Integer.MAX_VALUE);
      context.tombstoneLog.accept(readTimerKey(position));
    } else {
      context.changedBytes -= computeRowBytes(keys.getKeyLength(position));
    }
    deleted.set(position);
    timerCount--;
  }

  /** Replaces the list by one without the positions that neither a timer nor a tombstone needs. */
  private void removeGarbage() {
    copyTimers(Integer.MAX_VALUE);
    KeyList keptKeys = new KeyList(context.account, timerCount);
    int keptFiredCount = 0;
    int keptSavedCount = 0;
    for (int position = discardedEnd; position < keys.getKeyCount(); position++) {
      if (deleted.get(position) || (position < firedEnd && position >= savedEnd)) continue;
      keys.readKey(position, context.recordKey);
      keptKeys.appendKey(context.recordKey);
      keptKeys.indexNextKey(context.recordKey);
      if (position < firedEnd) keptFiredCount++;
      if (position < savedEnd) keptSavedCount++;
    }
    keys.closeList();
    keys = keptKeys;
    deleted = new BitSet(0);
    discardedEnd = 0;
    firedEnd = keptFiredCount;
    savedEnd = keptSavedCount;
    copiedEnd = keptSavedCount;
  }

  /** Removes the first timer, which must exist, and copies its key to {@code target}. */
  void removeFirstTimer(EntryKey target) {
    indexKeys();
    int position = deleted.nextClearBit(firedEnd);
    keys.readKey(position, target);
    firedEnd = position + 1;
    timerCount--;
    int rowBytes = computeRowBytes(target.getLength());
    context.changedBytes += position < savedEnd ? rowBytes : -rowBytes;
  }

  /** Visits the keys of the first timers, up to {@code maxCount}, and returns their count. */
  int forEachKey(int maxCount, Consumer<EntryKey> action) {
    indexKeys();
    int count = Math.min(maxCount, timerCount);
    for (int index = 0, position = firedEnd; index < count; index++, position++) {
      position = deleted.nextClearBit(position);
      keys.readKey(position, context.recordKey);
      action.accept(context.recordKey);
    }
    return count;
  }

  /** Logs a tombstone for each timer of the runs that fired since the last snapshot. */
  void logFiredTimers() {
    forEachTimerKey(
        discardedEnd,
        Math.min(firedEnd, savedEnd),
        timerKey -> {
          context.changedBytes -= computeRowBytes(timerKey.getLength() - Long.BYTES);
          context.tombstoneLog.accept(timerKey);
        });
    discardedEnd = firedEnd;
  }

  /** Passes the timers that no snapshot has to {@code action}. {@link #closeTimer} must follow. */
  void takeUnsavedTimers(Consumer<EntryKey> action) {
    indexKeys();
    forEachTimerKey(
        Math.max(firedEnd, savedEnd),
        keys.getKeyCount(),
        timerKey -> {
          context.changedBytes -= computeRowBytes(timerKey.getLength() - Long.BYTES);
          action.accept(timerKey);
        });
  }

  private void forEachTimerKey(int start, int end, Consumer<EntryKey> action) {
    for (int position = start; position < end; position++) {
      if (!deleted.get(position)) action.accept(readTimerKey(position));
    }
  }

  private EntryKey readTimerKey(int position) {
    keys.readKey(position, context.recordKey);
    context.timerKey.setTimeKey(timestamp, context.recordKey);
    return context.timerKey;
  }

  /**
   * Declares that no deletion needs a tombstone. No timer may have fired since the last snapshot.
   */
  void markUnsaved() {
    savedEnd = 0;
    copiedEnd = 0;
  }

  /** Declares that the runs hold exactly the current timers. */
  void markSaved() {
    indexKeys();
    savedEnd = keys.getKeyCount();
    copiedEnd = savedEnd;
  }

  /** Freezes the unsaved timers, which {@link #copyTimers} appends to {@code target}. */
  void beginCopy(RowArena target) {
    int firstUnsaved = Math.max(firedEnd, savedEnd);
    markSaved();
    discardedEnd = firedEnd;
    copiedEnd = firstUnsaved;
    copyTarget = target;
  }

  /** Copies the frozen timers of up to {@code maxCount} positions, and returns their count. */
  int copyTimers(int maxCount) {
    int count = Math.min(maxCount, savedEnd - copiedEnd);
    RowArena target = copyTarget;
    if (target != null)
      forEachTimerKey(copiedEnd, copiedEnd + count, timerKey -> target.appendKey(timerKey, 0));
    copiedEnd += count;
    if (copiedEnd == savedEnd) copyTarget = null;
    return count;
  }

  void closeTimer() {
    keys.closeList();
  }
}
