package dev.weir.connectors.kafka.source;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Holds one partition's open batch, decompressed, under a lease. The task thread uses it during a
 * read. Between reads, another thread may call {@link #releaseMemory}.
 */
final class DecompressionBuffer {
  /** A batch whose records exceed {@link InputMemory#maxBatchBytes}. */
  static final class OversizedBatchException extends IOException {
    private static final long serialVersionUID = 1;
  }

  final MemoryBudget.Lease lease;

  private final InputMemory memory;
  private final Decompressor decompressor;
  private byte @Nullable [] output;
  private int capacityBytes = ArrayPool.MIN_POOLED_BYTES;
  private int lengthBytes;
  private int peakLengthBytes;
  private boolean isLoaded;

  DecompressionBuffer(InputMemory memory, MemoryBudget.Lease lease, Decompressor decompressor) {
    this.memory = memory;
    this.lease = lease;
    this.decompressor = decompressor;
  }

  /**
   * Returns the decompressed records of a batch, or null if the lease must wait. All calls up to
   * {@link #closeBatch} must pass the same batch.
   */
  byte @Nullable [] loadBatch(int compressionId, byte[] input, int index, int length)
      throws IOException {
    while (!isLoaded) {
      if (output == null) {
        if (!lease.requestGrant(capacityBytes)) return null;
        output = memory.arrays.acquireArray(capacityBytes);
      }
      long sizeBytes =
          decompressor.decompressRecords(
              compressionId, input, index, length, output, memory.maxBatchBytes);
      if (sizeBytes > memory.maxBatchBytes) throw new OversizedBatchException();
      lengthBytes = (int) sizeBytes;
      peakLengthBytes = Math.max(peakLengthBytes, lengthBytes);
      isLoaded = lengthBytes <= output.length;
      if (!isLoaded) {
        releaseMemory();
        capacityBytes = memory.arrays.computeLength(lengthBytes);
      }
    }
    return output;
  }

  int getLengthBytes() {
    return lengthBytes;
  }

  int getMaxBatchBytes() {
    return memory.maxBatchBytes;
  }

  void closeBatch() {
    isLoaded = false;
    if (lease.isContended()) releaseMemory();
  }

  void releaseMemory() {
    if (output != null) {
      memory.arrays.releaseArray(output);
      if (peakLengthBytes < capacityBytes / 4) {
        capacityBytes =
            memory.arrays.computeLength(Math.max(ArrayPool.MIN_POOLED_BYTES, 2 * peakLengthBytes));
      }
    }
    output = null;
    isLoaded = false;
    peakLengthBytes = 0;
    lease.release();
  }
}
