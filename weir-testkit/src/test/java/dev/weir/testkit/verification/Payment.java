package dev.weir.testkit.verification;

/**
 * One input record of the {@link LedgerJob}.
 *
 * @param logIndex identifies the source and partition; see {@link #getLogIndex}
 */
record Payment(int logIndex, long account, long time, long amount) {
  static final int MAX_PARTITION_COUNT = 16;

  static int getLogIndex(int sourceIndex, int partition) {
    return sourceIndex * MAX_PARTITION_COUNT + partition;
  }
}
