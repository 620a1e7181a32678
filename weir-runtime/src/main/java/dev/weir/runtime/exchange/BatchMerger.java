package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Concatenates the small batches for each receiving task, and keeps their order. In a wide job a
 * sending task has about one record for each receiver.
 */
final class BatchMerger {
  /** From this size on, a copy costs more than a separate batch. */
  private static final int LARGE_BATCH_BYTES = 4 << 10;

  private final Consumer<Batch> output;
  private final @Nullable Parts[] partsByTask;
  private final BitSet waitingTasks = new BitSet();

  private static final class Parts {
    final List<Batch> batches = new ArrayList<>(4);
    int byteCount;
  }

  BatchMerger(int parallelism, Consumer<Batch> output) {
    this.output = output;
    partsByTask = new Parts[parallelism];
  }

  void addBatch(Batch batch) {
    int task = batch.receiverTask();
    if (batch.length() >= LARGE_BATCH_BYTES) {
      flushTask(task);
      output.accept(batch);
      return;
    }
    Parts parts = partsByTask[task];
    if (parts == null) {
      parts = new Parts();
      partsByTask[task] = parts;
      waitingTasks.set(task);
    }
    parts.batches.add(batch);
    parts.byteCount += batch.length();
    if (parts.byteCount >= LARGE_BATCH_BYTES) flushTask(task);
  }

  void flushBatches() {
    for (int task = waitingTasks.nextSetBit(0); task >= 0; task = waitingTasks.nextSetBit(task))
      flushTask(task);
  }

  private void flushTask(int task) {
    Parts parts = partsByTask[task];
    if (parts == null) return;
    partsByTask[task] = null;
    waitingTasks.clear(task);
    if (parts.batches.size() == 1) {
      output.accept(parts.batches.getFirst());
      return;
    }
    byte[] bytes = new byte[parts.byteCount];
    int length = 0;
    for (Batch batch : parts.batches) {
      System.arraycopy(batch.bytes(), batch.offset(), bytes, length, batch.length());
      length += batch.length();
    }
    output.accept(new Batch(task, bytes, 0, length));
  }
}
