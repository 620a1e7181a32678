package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.spill.SpillQueue;
import dev.weir.runtime.spill.SpillStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The batches of one checkpoint that a task produced far beyond its credit, and the watermarks and
 * the barrier that must not overtake them. A call that emits cannot wait for credit instead: the
 * receiver may need the same thread, or a checkpoint that the sender has not acknowledged yet.
 */
final class ShuffleBacklog {
  private final SpillQueue batches;
  private final Deque<Progress> progresses = new ArrayDeque<>();

  ShuffleBacklog(SpillStore spills, long checkpoint) {
    batches = new SpillQueue(spills, checkpoint, "batches");
  }

  void addBatch(Batch batch) {
    if (progresses.stream().anyMatch(Progress::isBarrier))
      throw new IllegalStateException("A blocked task emitted a record after its barrier");
    ByteArrayOutput entry = new ByteArrayOutput(Integer.BYTES + batch.length());
    entry.writeInt(batch.receiverTask());
    entry.writeBytes(batch.bytes(), batch.offset(), batch.length());
    batches.appendEntry(entry.getArray(), 0, entry.getLength());
  }

  /** Queues {@code progress}. It replaces the previous one, unless that has a barrier. */
  void addProgress(Progress progress) {
    if (!progresses.isEmpty() && !progresses.getLast().isBarrier()) progresses.removeLast();
    progresses.add(progress);
  }

  boolean hasBatches() {
    return !batches.isEmpty();
  }

  Batch removeBatch() {
    ByteBuffer entry = batches.removeEntry();
    int receiverTask = entry.getInt();
    byte[] bytes = new byte[entry.remaining()];
    entry.get(bytes);
    return new Batch(receiverTask, bytes, 0, bytes.length);
  }

  Iterable<Progress> getProgresses() {
    return progresses;
  }
}
