package dev.weir.runtime.exchange;

/**
 * Divides the bytes that the smallest heap can receive in one shuffle among its senders, because
 * all of them may send at once. On a grid, half is for the bytes that it relays.
 */
record HeapShares(ReceiverLimits limits, Routes routes, int shuffleCount) {
  private static final int WINDOWS_PER_HEAP_LIMIT = 4;

  /** The heap has room for the windows of this many shuffles. More shuffles divide that room. */
  private static final int MAX_FULL_WINDOW_COUNT = 2;

  private static final long MAX_WORKER_BYTES = 128 << 20;
  private static final long MIN_PEER_BYTES = 16 << 10;
  private static final long MAX_PEER_BYTES = 16 << 20;

  /** Returns the bytes that a worker may have in flight to one other in {@code hop}. */
  long computePeerBytes(int hop) {
    return Math.clamp(
        Math.min(MAX_WORKER_BYTES, limits.getMinBytes() / WINDOWS_PER_HEAP_LIMIT)
            * MAX_FULL_WINDOW_COUNT
            / Math.max(MAX_FULL_WINDOW_COUNT, shuffleCount)
            / routes.countHops()
            / routes.countMaxSenders(hop),
        MIN_PEER_BYTES,
        MAX_PEER_BYTES);
  }
}
