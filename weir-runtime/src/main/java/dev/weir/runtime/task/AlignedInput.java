package dev.weir.runtime.task;

import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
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
  private final Deque<ExchangeMessage> ready = new ArrayDeque<>();
  private final Deque<Batch> held = new ArrayDeque<>();
  private long checkpoint;
  private int releasedCount;
  private boolean wasHeld;

  AlignedInput(long firstCheckpoint) {
    checkpoint = firstCheckpoint;
  }

  void addMessage(ExchangeMessage message) {
    if (!(message instanceof Batch batch) || batch.checkpoint() == checkpoint) {
      ready.addLast(message);
    } else if (batch.checkpoint() == checkpoint + 1) {
      held.addLast(batch);
    } else {
      throw new IllegalStateException(
          "A batch of checkpoint %d arrived before barrier %d"
              .formatted(batch.checkpoint(), checkpoint));
    }
  }

  @Nullable ExchangeMessage pollMessage() {
    wasHeld = releasedCount > 0;
    if (wasHeld) releasedCount--;
    return ready.pollFirst();
  }

  /** Returns whether alignment delayed the last polled message. */
  boolean wasHeld() {
    return wasHeld;
  }

  /** Releases the held batches, ahead of the watermarks that followed the barrier. */
  void passBarrier() {
    checkpoint++;
    releasedCount = held.size();
    while (!held.isEmpty()) ready.addFirst(held.removeLast());
  }
}
