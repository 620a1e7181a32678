package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.CreditRequest;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds a relay's messages for one worker while that worker's heap is at risk. A worker's heap is
 * then divided among one row and one column of the grid, instead of among all workers, so the burst
 * of one key fits into its sender's share (journal/backfill-credit.md). Not thread-safe.
 *
 * <p>Invariant: a message waits only for the credit of a request that has left, so it cannot
 * deadlock.
 */
final class RelayQueue {
  static final int HOP = 1;

  /** A credit request behind {@code byteCount} bytes, of this queue or of the relay's junction. */
  private record Request(long byteCount, boolean isOwn) {}

  private final HeapShares shares;
  private final Consumer<ExchangeMessage> output;
  private final Deque<ExchangeMessage> heldMessages = new ArrayDeque<>(2);
  private final Queue<Request> requests = new ArrayDeque<>();
  private long requestedByteCount;
  private long unrequestedByteCount;

  RelayQueue(HeapShares shares, Consumer<ExchangeMessage> output) {
    this.shares = shares;
    this.output = output;
  }

  void addMessage(ExchangeMessage message) {
    if (heldMessages.isEmpty() && canSend(message)) {
      sendMessage(message);
    } else {
      BarrierAligner.holdMessage(heldMessages, message);
    }
  }

  /**
   * Returns whether the credit is for the relay's junction. Sends nothing, because the output may
   * be the caller.
   */
  boolean recordCredit() {
    Request request = requests.remove();
    requestedByteCount -= request.byteCount();
    return !request.isOwn();
  }

  void sendHeldMessages() {
    while (!heldMessages.isEmpty() && canSend(heldMessages.getFirst()))
      sendMessage(heldMessages.remove());
  }

  private boolean canSend(ExchangeMessage message) {
    return !(message instanceof Batch) || requestedByteCount < computeRequestBytes();
  }

  /** Half of the share is for the requested bytes, and half for those that follow them. */
  private long computeRequestBytes() {
    return shares.computePeerBytes(HOP) / 2;
  }

  private void sendMessage(ExchangeMessage message) {
    if (message instanceof CreditRequest) addRequest(false);
    if (message instanceof Progress progress && progress.isBarrier()) unrequestedByteCount = 0;
    output.accept(message);
    if (!(message instanceof Batch batch)) return;
    unrequestedByteCount += batch.length();
    if (unrequestedByteCount < computeRequestBytes()) return;
    addRequest(true);
    output.accept(new CreditRequest());
  }

  private void addRequest(boolean isOwn) {
    requests.add(new Request(unrequestedByteCount, isOwn));
    requestedByteCount += unrequestedByteCount;
    unrequestedByteCount = 0;
  }
}
