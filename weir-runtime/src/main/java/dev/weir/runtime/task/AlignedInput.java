package dev.weir.runtime.task;

import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Orders a keyed task's input for barrier alignment.
 *
 * <p>Invariant: all batches of checkpoint {@code n} leave before its barrier, and no batch of
 * {@code n + 1} does. The exchange delivers the merged barrier after the former; this class holds
 * the latter back.
 */
final class AlignedInput {
  /** Below the shortest flush period, so that the batches of the next flush find the congestion. */
  private static final long CONGESTION_NANOS = Duration.ofMillis(400).toNanos();

  private record Entry(ExchangeMessage message, long readyNanos, boolean wasHeld) {}

  private final Deque<Entry> ready = new ArrayDeque<>();
  private final Deque<Batch> held = new ArrayDeque<>();
  private final long congestionNanos;
  private long checkpoint;
  private boolean wasHeld;
  private long readyNanos;

  AlignedInput(long firstCheckpoint, Duration extraQueueTime) {
    congestionNanos = CONGESTION_NANOS + 2 * extraQueueTime.toNanos();
    checkpoint = firstCheckpoint;
  }

  void addMessage(ExchangeMessage message, long nowNanos) {
    if (!(message instanceof Batch batch) || batch.checkpoint() == checkpoint) {
      ready.addLast(new Entry(message, nowNanos, false));
    } else if (batch.checkpoint() == checkpoint + 1) {
      held.addLast(batch);
    } else {
      throw new IllegalStateException(
          "A batch of checkpoint %d arrived before barrier %d"
              .formatted(batch.checkpoint(), checkpoint));
    }
  }

  @Nullable ExchangeMessage pollMessage() {
    Entry entry = ready.pollFirst();
    if (entry == null) return null;
    wasHeld = entry.wasHeld();
    readyNanos = entry.readyNanos();
    return entry.message();
  }

  /**
   * Returns whether the next message has waited for long. Time spent in alignment does not count.
   */
  boolean isCongested(long nowNanos) {
    return !ready.isEmpty() && nowNanos - ready.getFirst().readyNanos() > congestionNanos;
  }

  /** Returns whether alignment delayed the last polled message. */
  boolean wasHeld() {
    return wasHeld;
  }

  /** Returns when the last polled message arrived, or was released. */
  long getReadyNanos() {
    return readyNanos;
  }

  /** Releases the held batches, ahead of the watermarks that followed the barrier. */
  void passBarrier(long nowNanos) {
    checkpoint++;
    while (!held.isEmpty()) ready.addFirst(new Entry(held.removeLast(), nowNanos, true));
  }
}
