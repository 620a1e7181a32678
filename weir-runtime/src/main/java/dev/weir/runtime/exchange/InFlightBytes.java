package dev.weir.runtime.exchange;

import java.util.Arrays;

/** The bytes that may not be processed yet, for each of some receivers. Not thread-safe. */
final class InFlightBytes {
  private final long[] byteCounts;

  /** The part of {@link #byteCounts} that no credit request covers yet. */
  private final long[] unrequestedByteCounts;

  private long totalByteCount;
  private long totalUnrequestedByteCount;

  InFlightBytes(int receiverCount) {
    byteCounts = new long[receiverCount];
    unrequestedByteCounts = new long[receiverCount];
  }

  void addBytes(int receiver, int byteCount) {
    byteCounts[receiver] += byteCount;
    unrequestedByteCounts[receiver] += byteCount;
    totalByteCount += byteCount;
    totalUnrequestedByteCount += byteCount;
  }

  long getByteCount(int receiver) {
    return byteCounts[receiver];
  }

  long getUnrequestedByteCount(int receiver) {
    return unrequestedByteCounts[receiver];
  }

  long getTotalByteCount() {
    return totalByteCount;
  }

  long getTotalUnrequestedByteCount() {
    return totalUnrequestedByteCount;
  }

  long[] copyByteCounts() {
    return byteCounts.clone();
  }

  /** Returns the unrequested bytes of the receiver that has most. */
  long findMaxUnrequestedByteCount() {
    long maximum = 0;
    for (long byteCount : unrequestedByteCounts) maximum = Math.max(maximum, byteCount);
    return maximum;
  }

  /** Returns each receiver's unrequested bytes, which stay in flight until {@link #removeBytes}. */
  long[] takeUnrequestedBytes() {
    long[] taken = unrequestedByteCounts.clone();
    Arrays.fill(unrequestedByteCounts, 0);
    totalUnrequestedByteCount = 0;
    return taken;
  }

  void removeBytes(long[] removedByteCounts) {
    for (int receiver = 0; receiver < byteCounts.length; receiver++) {
      byteCounts[receiver] -= removedByteCounts[receiver];
      totalByteCount -= removedByteCounts[receiver];
    }
  }
}
