package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.runtime.spill.SpillQueue;
import dev.weir.runtime.spill.SpillStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one checkpoint that a task produced far beyond its credit, and the watermarks and
 * the barrier that must not overtake them. A call that emits cannot wait for credit instead: the
 * receiver may need the same thread, or a checkpoint that the sender has not acknowledged yet.
 */
final class ShuffleBacklog {
  /** A batch without its channel's counters. */
  @SuppressWarnings("ArrayRecordComponent")
  record QueuedBatch(int receiverTask, byte[] bytes) {}

  /** The arguments of {@link ShuffleWriter#sendProgress}. */
  record QueuedProgress(ExchangeMessage.Progress progress, boolean isUrgent) {}

  private final SpillQueue laterBatches;
  private final Deque<QueuedProgress> progresses = new ArrayDeque<>();
  private @Nullable QueuedBatch firstBatch;

  ShuffleBacklog(SpillStore spills, long checkpoint) {
    laterBatches = new SpillQueue(spills, checkpoint, "batches");
  }

  void addBatch(int receiverTask, byte[] bytes, int length) {
    if (progresses.stream().anyMatch(ShuffleBacklog::isBarrier))
      throw new IllegalStateException("A blocked task emitted a record after its barrier");
    ByteArrayOutput entry = new ByteArrayOutput(Integer.BYTES + length);
    entry.writeInt(receiverTask);
    entry.writeBytes(bytes, 0, length);
    laterBatches.appendEntry(entry.getArray(), 0, entry.getLength());
  }

  /** Queues {@code progress}. It replaces the previous one, unless that has a barrier. */
  void addProgress(ExchangeMessage.Progress progress, boolean isUrgent) {
    boolean wasUrgent =
        !progresses.isEmpty()
            && !isBarrier(progresses.getLast())
            && progresses.removeLast().isUrgent();
    progresses.add(new QueuedProgress(progress, isUrgent || wasUrgent));
  }

  /** Returns the first batch, or null if only {@link #getProgresses} remain. */
  @Nullable QueuedBatch peekBatch() {
    if (firstBatch == null && !laterBatches.isEmpty()) {
      ByteBuffer entry = laterBatches.removeEntry();
      firstBatch = new QueuedBatch(entry.getInt(), new byte[entry.remaining()]);
      entry.get(firstBatch.bytes());
    }
    return firstBatch;
  }

  /** Removes the result of {@link #peekBatch}. */
  void removeBatch() {
    firstBatch = null;
  }

  Iterable<QueuedProgress> getProgresses() {
    return progresses;
  }

  private static boolean isBarrier(QueuedProgress queued) {
    return queued.progress().barrier() != ExchangeMessage.Progress.NO_BARRIER;
  }
}
