package dev.weir.connectors.kafka.source;

import dev.weir.api.internal.HeapBudget;
import dev.weir.connectors.kafka.NativeCodecs;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all Kafka readers of a process share. Each stage of a batch has its own budget of
 * {@code maxBatchBytes}, and waits only for a later stage, so the stages cannot deadlock.
 */
final class InputMemory {
  static final InputMemory PROCESS =
      new InputMemory(Math.clamp(HeapBudget.KAFKA_INPUT.getLimitBytes(), 12 << 20, 1 << 30));

  /** The largest batch that can be read, as stored and decompressed. */
  final int maxBatchBytes;

  /** The totals of the {@link ReceiveBufferPool}s. */
  final AtomicLong directReceiveBytes = new AtomicLong();

  final AtomicLong heapReceiveBytes = new AtomicLong();
  final MemoryBudget queueBudget;
  final MemoryBudget decompressionBudget;
  final ArrayPool arrays;
  final NativeCodecs codecs;

  InputMemory(int maxBatchBytes) {
    this(maxBatchBytes, NativeCodecs.PROCESS);
  }

  InputMemory(int maxBatchBytes, NativeCodecs codecs) {
    this.codecs = codecs;
    this.maxBatchBytes = maxBatchBytes;
    queueBudget = new MemoryBudget(maxBatchBytes);
    decompressionBudget = new MemoryBudget(maxBatchBytes);
    arrays = new ArrayPool(maxBatchBytes);
  }
}
