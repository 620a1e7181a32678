package dev.weir.runtime.operator;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.graph.Partitioning;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.runtime.spill.RecordBuffers;

/**
 * Estimates the encoded size of the records that a buffer retains as objects, from a sample. The
 * larger the records are, the more of them it encodes.
 */
public final class RecordSizeSampler<T> {
  private static final int STRIDE_BITS = 6;

  private final Partitioning<?, T> partitioning;
  private final BufferBudget budget;
  private ByteArrayOutput output = new ByteArrayOutput(0);
  private int strideSeed;
  private int stride = 1;
  private int remainingCount = 1;
  private long byteCount;

  public RecordSizeSampler(Partitioning<?, T> partitioning, BufferBudget budget) {
    this.partitioning = partitioning;
    this.budget = budget;
  }

  /** Counts {@code record}, and returns whether {@link #getByteCount} has changed. */
  boolean addRecord(T record) {
    if (--remainingCount > 0) return false;
    writeRecord(partitioning, record);
    byteCount += (long) stride * output.getLength();
    // The strides vary, so that large records at regular positions are sampled too.
    strideSeed += 0x9E37_79B9;
    int maxStride = budget.getBlockBytes() / (output.getLength() + 1);
    stride = 1 + Math.min(strideSeed >>> (Integer.SIZE - STRIDE_BITS), maxStride);
    remainingCount = stride;
    output = RecordBuffers.recycleBuffer(output);
    return true;
  }

  long getByteCount() {
    return byteCount;
  }

  /** A record codec may leave out the key, which a record retains all the same. */
  private <K> void writeRecord(Partitioning<K, T> typed, T record) {
    typed.keyCodec().writeValue(typed.keySelector().apply(record), output);
    typed.recordCodec().writeValue(record, output);
  }

  void resetCount() {
    byteCount = 0;
  }
}
