package dev.weir.runtime.exchange;

import dev.weir.runtime.spill.BufferBudget;
import java.util.Arrays;

/**
 * The job's heap limits on this worker and its peers. They differ by heap and by the number of
 * jobs, so each frame carries that of its sender. Not thread-safe.
 */
final class ReceiverLimits {
  /** The limit of the smallest supported heap. */
  private static final long ASSUMED_BYTES = 12 << 20;

  /** Marks a peer to which no batch was sent, and from which no frame has come. */
  private static final long UNUSED = Long.MAX_VALUE;

  private final BufferBudget budget;
  private final long[] limitBytesByPeer;
  private long minPeerBytes = UNUSED;

  ReceiverLimits(BufferBudget budget, int workerCount) {
    this.budget = budget;
    limitBytesByPeer = new long[workerCount];
    Arrays.fill(limitBytesByPeer, UNUSED);
  }

  long getOwnBytes() {
    return budget.getLimitBytes();
  }

  long getMinBytes() {
    return Math.min(minPeerBytes, getOwnBytes());
  }

  /** The assumed limit lasts at most until the credit for the peer's first batches. */
  void recordBatch(int peerIndex) {
    if (limitBytesByPeer[peerIndex] == UNUSED) recordLimit(peerIndex, ASSUMED_BYTES);
  }

  void recordLimit(int peerIndex, long limitBytes) {
    if (limitBytesByPeer[peerIndex] == limitBytes) return;
    limitBytesByPeer[peerIndex] = limitBytes;
    minPeerBytes = Arrays.stream(limitBytesByPeer).min().orElseThrow();
  }
}
