package dev.weir.state.store;

import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.RowArena;
import dev.weir.state.table.EntryKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store's {@link BulkTimer}s, by timestamp.
 *
 * <p>Invariant: each precedes the horizon of the {@link TimerTree}, and no timer of its timestamp
 * has a row.
 */
final class BulkTimers {
  /** From this number of timers on, a list costs less time and memory than their rows. */
  static final int MIN_TIMER_COUNT = 16;

  /** It bounds the heap, and the work of a barrier. Further timestamps keep their rows. */
  private static final int MAX_TIMESTAMP_COUNT = 256;

  private static final int COPY_STEP_COUNT = 1024;

  private final BulkTimer.Context context;
  private final NavigableMap<Long, BulkTimer> timersByTimestamp = new TreeMap<>();

  /** They wait for the next snapshot, whose start time usually makes tombstones unnecessary. */
  private final List<BulkTimer> firedTimers = new ArrayList<>();

  private @Nullable BulkTimer firstTimer;
  private @Nullable BulkTimer foundTimer;
  private boolean isCopying;

  BulkTimers(MemoryBudget.Account account) {
    context = new BulkTimer.Context(account);
  }

  /**
   * Passes the timers to a store, which applies the entries of its runs until {@link #markSaved}.
   */
  void beginRestore(Consumer<EntryKey> tombstoneLog) {
    context.tombstoneLog = tombstoneLog;
    timersByTimestamp.values().forEach(BulkTimer::markUnsaved);
  }

  @Nullable BulkTimer findTimer(long timestamp) {
    BulkTimer timer = foundTimer;
    if (firstTimer == null || (timer != null && timer.getTimestamp() == timestamp)) return timer;
    foundTimer = timersByTimestamp.get(timestamp);
    return foundTimer;
  }

  @Nullable BulkTimer getFirstTimer() {
    return firstTimer;
  }

  Collection<BulkTimer> getDueTimers(long watermark) {
    return timersByTimestamp.headMap(watermark, true).values();
  }

  /** Returns a new bulk timer, to which the caller adds a key, or null if there are too many. */
  @Nullable BulkTimer createTimer(long timestamp) {
    if (timersByTimestamp.size() == MAX_TIMESTAMP_COUNT) return null;
    BulkTimer timer = new BulkTimer(timestamp, context);
    timersByTimestamp.put(timestamp, timer);
    refreshReferences();
    return timer;
  }

  private void refreshReferences() {
    Map.Entry<Long, BulkTimer> first = timersByTimestamp.firstEntry();
    firstTimer = first == null ? null : first.getValue();
    foundTimer = null;
  }

  /** Must follow each removal of a key from {@code timer}. */
  void removeIfEmpty(BulkTimer timer) {
    if (!timer.isEmpty()) return;
    timersByTimestamp.remove(timer.getTimestamp());
    refreshReferences();
    timer.copyTimers(Integer.MAX_VALUE);
    if (timer.mayNeedTombstones()) firedTimers.add(timer);
    else timer.closeTimer();
  }

  long getChangedBytes() {
    return context.changedBytes;
  }

  long countBytes() {
    long byteCount = 0;
    for (BulkTimer timer : timersByTimestamp.values()) byteCount += timer.getByteCount();
    return byteCount;
  }

  /** Returns the timestamp from which on half of {@link #countBytes}, which is not 0, lie. */
  long findMedianTimestamp() {
    long remainingBytes = countBytes() / 2;
    for (BulkTimer timer : timersByTimestamp.values()) {
      remainingBytes -= timer.getByteCount();
      if (remainingBytes < 0) return timer.getTimestamp();
    }
    throw new IllegalStateException("There is no bulk timer");
  }

  /** Logs the tombstones of the fired timers from {@code minTimestamp} on. */
  void logFiredTimers(long minTimestamp) {
    timersByTimestamp.tailMap(minTimestamp).values().forEach(BulkTimer::logFiredTimers);
    firedTimers.removeIf(
        timer -> {
          if (timer.getTimestamp() < minTimestamp) return false;
          timer.logFiredTimers();
          timer.closeTimer();
          return true;
        });
  }

  /** Removes the timers from {@code minTimestamp} on, and passes the unsaved to {@code action}. */
  void evictTimers(long minTimestamp, Consumer<EntryKey> action) {
    Collection<BulkTimer> timers = timersByTimestamp.tailMap(minTimestamp).values();
    for (BulkTimer timer : timers) {
      timer.takeUnsavedTimers(action);
      timer.closeTimer();
    }
    timers.clear();
    refreshReferences();
  }

  boolean mayHaveSavedTimers() {
    return timersByTimestamp.values().stream().anyMatch(BulkTimer::mayHaveSavedTimers);
  }

  /** Declares that the runs hold exactly the current timers. */
  void markSaved() {
    timersByTimestamp.values().forEach(BulkTimer::markSaved);
    context.changedBytes = 0;
  }

  /** Freezes the registrations, and forgets the fired timers that were not logged. */
  void beginCopy(RowArena target) {
    closeFiredTimers();
    timersByTimestamp.values().forEach(timer -> timer.beginCopy(target));
    context.changedBytes = 0;
    isCopying = true;
  }

  /** Copies some frozen timers, and returns whether none is left. */
  boolean continueCopy() {
    if (!isCopying) return true;
    int remainingCount = COPY_STEP_COUNT;
    for (BulkTimer timer : timersByTimestamp.values())
      remainingCount -= timer.copyTimers(remainingCount);
    isCopying = remainingCount == 0;
    return !isCopying;
  }

  private void closeFiredTimers() {
    firedTimers.forEach(BulkTimer::closeTimer);
    firedTimers.clear();
  }

  /** Removes all timers and frees their memory. */
  void closeTimers() {
    closeFiredTimers();
    timersByTimestamp.values().forEach(BulkTimer::closeTimer);
    timersByTimestamp.clear();
    refreshReferences();
  }
}
