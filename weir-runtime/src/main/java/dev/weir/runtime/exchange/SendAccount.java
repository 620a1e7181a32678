package dev.weir.runtime.exchange;

import dev.weir.runtime.spill.BufferBudget;

/**
 * Tells the sending tasks of one worker in one shuffle when to flush and when to stop. The window
 * bounds their bytes by time, and the heap limit bounds those for each peer. Tasks read it without
 * a lock; all other methods need the lock of the exchange.
 *
 * <p>Invariant: bytes that wait behind a barrier take no credit from a task that has yet to send
 * that barrier, so alignment cannot deadlock.
 */
final class SendAccount {
  private static final int WINDOWS_PER_HEAP_LIMIT = 4;

  /** The heap has room for the windows of this many shuffles. More shuffles divide that room. */
  private static final int MAX_FULL_WINDOW_COUNT = 2;

  private static final long MAX_WORKER_BYTES = 128 << 20;
  private static final long MIN_PEER_BYTES = 16 << 10;
  private static final long MAX_PEER_BYTES = 16 << 20;

  private final Junction junction;
  private final SendWindow window;
  private final BufferBudget budget;
  private final int workerCount;
  private final int senderCount;
  private final int shuffleCount;

  /** Tasks whose next barrier is at least this one must stop. */
  private volatile long firstBlockedCheckpoint = Long.MAX_VALUE;

  /** Tasks whose next barrier is at least this one must not send at all. */
  private volatile long firstFullCheckpoint = Long.MAX_VALUE;

  private volatile int taskBufferBytes;
  private volatile int slowestTask;

  SendAccount(
      Junction junction,
      SendWindow window,
      BufferBudget budget,
      int workerCount,
      int senderCount,
      int shuffleCount) {
    this.shuffleCount = shuffleCount;
    this.junction = junction;
    this.window = window;
    this.budget = budget;
    this.workerCount = workerCount;
    this.senderCount = senderCount;
  }

  SendWindow getWindow() {
    return window;
  }

  boolean isBlocked(long checkpoint) {
    return checkpoint >= firstBlockedCheckpoint;
  }

  /** Returns whether a receiver's heap is at risk. It implies {@link #isBlocked}. */
  boolean isFull(long checkpoint) {
    return checkpoint >= firstFullCheckpoint;
  }

  /** Returns how many bytes a task may buffer. */
  int getTaskBufferBytes() {
    return taskBufferBytes;
  }

  /** Returns the receiving task that delayed the latest credit. */
  int getSlowestTask() {
    return slowestTask;
  }

  void recordCredit(CreditLedger.Request request, long nowNanos) {
    window.recordCredit(request, junction.getLedger().getSentByteCount(), nowNanos);
    slowestTask = request.slowestCredit.slowestTask();
  }

  /** Applies the junction's current byte counts, and returns whether a task may continue. */
  boolean updateLimits(long nowNanos) {
    CreditLedger ledger = junction.getLedger();
    long windowBytes = window.getWindowBytes();
    // All workers may send to one.
    long peerBytes =
        Math.clamp(
            Math.min(MAX_WORKER_BYTES, budget.getLimitBytes() / WINDOWS_PER_HEAP_LIMIT)
                * MAX_FULL_WINDOW_COUNT
                / Math.max(MAX_FULL_WINDOW_COUNT, shuffleCount)
                / workerCount,
            MIN_PEER_BYTES,
            MAX_PEER_BYTES);
    taskBufferBytes = (int) (Math.min(windowBytes / 8, peerBytes / 2) / senderCount);
    if (ledger.getUnrequestedByteCount() >= window.getRequestBytes()
        || ledger.findMaxUnrequestedByteCount() >= peerBytes / 2) {
      // At once: a single request for a whole window would leave the path idle for a round trip.
      junction.requestCredit();
      junction.flushMessages();
    }

    long inFlightBytes = ledger.findMaxInFlightByteCount();
    long heldBytes = junction.getAligner().getHeldByteCount();
    long previous = firstBlockedCheckpoint;
    firstBlockedCheckpoint =
        findFirstCheckpoint(
            ledger.getInFlightByteCount() >= windowBytes
                || inFlightBytes >= peerBytes
                || ledger.measureWaitNanos(nowNanos) > window.getMaxWaitNanos(),
            heldBytes >= Math.min(windowBytes, peerBytes));
    firstFullCheckpoint =
        findFirstCheckpoint(inFlightBytes >= 2 * peerBytes, heldBytes >= 2 * peerBytes);
    return firstBlockedCheckpoint > previous;
  }

  private long findFirstCheckpoint(boolean appliesToAll, boolean appliesBehindBarrier) {
    if (appliesToAll) return Long.MIN_VALUE;
    return appliesBehindBarrier ? junction.getAligner().getCheckpoint() + 1 : Long.MAX_VALUE;
  }
}
