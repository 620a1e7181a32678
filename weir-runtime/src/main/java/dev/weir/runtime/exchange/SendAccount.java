package dev.weir.runtime.exchange;

/**
 * Tells the sending tasks of one worker in one shuffle when to flush and when to stop. The window
 * bounds their bytes by time, and the heap limit bounds those for each peer. Tasks read it without
 * a lock; all other methods need the lock of the exchange.
 *
 * <p>Invariant: bytes that wait behind a barrier take no credit from a task that has yet to send
 * that barrier, so alignment cannot deadlock.
 */
final class SendAccount {
  private final Junction junction;
  private final SendWindow window;
  private final HotReceiver hotReceiver;
  private final HeapShares shares;
  private final int senderCount;

  /** Tasks whose next barrier is at least this one must stop. */
  private volatile long firstBlockedCheckpoint = Long.MAX_VALUE;

  /** Tasks whose next barrier is at least this one must not send at all. */
  private volatile long firstFullCheckpoint = Long.MAX_VALUE;

  private volatile int taskBufferBytes;
  private volatile int slowestTask;
  private long triggeredCheckpoint;

  SendAccount(
      Junction junction,
      SendWindow window,
      HotReceiver hotReceiver,
      HeapShares shares,
      int senderCount) {
    this.junction = junction;
    this.window = window;
    this.hotReceiver = hotReceiver;
    this.shares = shares;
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

  void recordTrigger(long checkpoint) {
    triggeredCheckpoint = checkpoint;
  }

  void recordCredit(CreditLedger.Request request, long nowNanos) {
    window.recordCredit(request, junction.getLedger().getSentByteCount(), nowNanos);
    hotReceiver.recordCredit(request, window.computeTransientNanos(request), nowNanos);
    slowestTask = request.slowestCredit.slowestTask();
  }

  void discardWindowGrowth(long nowNanos) {
    window.discardGrowth(junction.getLedger().getSentByteCount(), nowNanos);
  }

  /** Applies the junction's current byte counts, and returns whether a task may continue. */
  boolean updateLimits(long nowNanos) {
    CreditLedger ledger = junction.getLedger();
    long windowBytes = window.getWindowBytes();
    long peerBytes = shares.computePeerBytes(0);
    long hotBytes = hotReceiver.getLimitBytes(nowNanos);
    taskBufferBytes = (int) (Math.min(windowBytes / 8, peerBytes / 2) / senderCount);
    InFlightBytes bytes = ledger.getOutputBytes();
    if (bytes.getTotalUnrequestedByteCount() >= window.getRequestBytes()
        || bytes.findMaxUnrequestedByteCount() >= peerBytes / 2
        || ledger.getTaskBytes().getUnrequestedByteCount(hotReceiver.getTask()) >= hotBytes / 3) {
      // At once: a single request for a whole window would leave the path idle for a round trip.
      junction.requestCredit();
      junction.flushMessages();
    }

    long totalBytes = bytes.getTotalByteCount();
    long inFlightBytes = ledger.findMaxUnansweredByteCount();
    boolean isWindowFull =
        totalBytes >= windowBytes
            || ledger.getTaskBytes().getByteCount(hotReceiver.getTask()) >= hotBytes;
    long heldBytes = junction.getAligner().getHeldByteCount();
    long previous = firstBlockedCheckpoint;
    firstBlockedCheckpoint =
        Math.min(
            isWindowFull ? triggeredCheckpoint + 1 : Long.MAX_VALUE,
            findFirstCheckpoint(
                totalBytes >= window.getAlignmentBytes()
                    || inFlightBytes >= peerBytes
                    || ledger.measureWaitNanos(nowNanos) > window.getMaxWaitNanos(),
                heldBytes >= Math.min(windowBytes, peerBytes)));
    firstFullCheckpoint =
        findFirstCheckpoint(inFlightBytes >= 2 * peerBytes, heldBytes >= 2 * peerBytes);
    return firstBlockedCheckpoint > previous;
  }

  private long findFirstCheckpoint(boolean appliesToAll, boolean appliesBehindBarrier) {
    if (appliesToAll) return Long.MIN_VALUE;
    return appliesBehindBarrier ? junction.getAligner().getCheckpoint() + 1 : Long.MAX_VALUE;
  }
}
