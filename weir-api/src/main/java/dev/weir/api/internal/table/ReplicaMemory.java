package dev.weir.api.internal.table;

import dev.weir.api.JobHaltedException;
import dev.weir.api.internal.HeapBudget;

/** Accounts for the heap of one {@link BroadcastReplica}. Only its writer calls it. */
final class ReplicaMemory {
  /** The launcher's object alignment. Each encoded byte may decode to an object of its own. */
  private static final int OBJECT_BYTES = 64;

  /** A map node, a key and an array. */
  private static final int ENTRY_BYTES = 3 * OBJECT_BYTES;

  /** The heap is measured whenever the table has allocated this fraction of it. */
  private static final int CHECK_INTERVAL_DIVISOR = 64;

  /** A table above this fraction of the heap must leave the same fraction free. */
  private static final int MIN_FREE_DIVISOR = 8;

  private final String tableName;
  private final long maxHeapBytes = Runtime.getRuntime().maxMemory();
  private final long maxDecodedBytes = HeapBudget.DECODED_BROADCAST_ROWS.getLimitBytes();
  private long tableBytes;
  private long decodedBytes;
  private long uncheckedBytes;

  ReplicaMemory(String tableName) {
    this.tableName = tableName;
  }

  /** Returns whether an entry of {@code encodedLength} bytes may be held as decoded objects. */
  boolean canHoldDecoded(int encodedLength) {
    return decodedBytes + estimateBytes(encodedLength, true) <= maxDecodedBytes;
  }

  void addEntry(int encodedLength, boolean isDecoded) {
    if (isDecoded) decodedBytes += estimateBytes(encodedLength, true);
    long byteCount = estimateBytes(encodedLength, false);
    tableBytes += byteCount;
    recordAllocation(byteCount);
  }

  void removeEntry(int encodedLength, boolean isDecoded) {
    if (isDecoded) decodedBytes -= estimateBytes(encodedLength, true);
    tableBytes -= estimateBytes(encodedLength, false);
  }

  /** Records the map node of an entry in a new version. */
  void recordEntryCopy() {
    recordAllocation(OBJECT_BYTES);
  }

  private static long estimateBytes(int encodedLength, boolean isDecoded) {
    return ENTRY_BYTES + (long) encodedLength * (isDecoded ? OBJECT_BYTES : 1);
  }

  /** Only the heap after a full collection can halt the job, since an estimate may be too high. */
  private void recordAllocation(long byteCount) {
    uncheckedBytes += byteCount;
    if (uncheckedBytes < maxHeapBytes / CHECK_INTERVAL_DIVISOR) return;
    uncheckedBytes = 0;
    long minFreeBytes = maxHeapBytes / MIN_FREE_DIVISOR;
    if (tableBytes < minFreeBytes || measureFreeBytes() >= minFreeBytes) return;
    System.gc();
    if (measureFreeBytes() >= minFreeBytes) return;
    throw new JobHaltedException(
        "The broadcast table %s does not fit into the heap of %d MiB, which is full after about %d MiB of its rows. Raise -Xmx in WEIR_JAVA_OPTIONS and resume, or resume with a job that reads a keyed table with a new name."
            .formatted(tableName, maxHeapBytes >> 20, tableBytes >> 20));
  }

  private long measureFreeBytes() {
    Runtime runtime = Runtime.getRuntime();
    return maxHeapBytes - runtime.totalMemory() + runtime.freeMemory();
  }
}
