package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.OrderStatus;
import dev.weir.runtime.exchange.FrameCodec.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Merges the {@link OrderStatus} of all tasks of an attempt on each worker. A status travels along
 * the routes of the shuffles, and each hop merges what it has received. Its methods need the lock
 * of the exchange.
 */
final class OrderFeedback {
  /** The statuses that one hop merges, and the result that it has passed on. */
  private static final class Level {
    final List<OrderStatus> inputs;
    OrderStatus sent = OrderStatus.INITIAL;
    boolean hasChanged;

    Level(int inputCount) {
      inputs = new ArrayList<>(Collections.nCopies(inputCount, OrderStatus.INITIAL));
    }

    void setInput(int index, OrderStatus status) {
      inputs.set(index, status);
      hasChanged = true;
    }
  }

  /** The input of the first level that holds the request of the local sources. */
  private static final int REQUEST_INPUT = 0;

  private final int workerIndex;
  private final Outboxes outboxes;
  private final Runnable changeListener;
  private final int[][] receivers;
  private final int[][] senders;
  private final List<Level> levels = new ArrayList<>();
  private volatile OrderStatus status = OrderStatus.INITIAL;

  OrderFeedback(Routes routes, int workerIndex, Outboxes outboxes, Runnable changeListener) {
    this.workerIndex = workerIndex;
    this.outboxes = outboxes;
    this.changeListener = changeListener;
    receivers = new int[routes.countHops()][];
    senders = new int[routes.countHops()][];
    Arrays.setAll(receivers, hop -> routes.listReceivers(hop, workerIndex));
    Arrays.setAll(senders, hop -> routes.listSenders(hop, workerIndex));
    levels.add(new Level(1));
    levels.getFirst().inputs.set(REQUEST_INPUT, createRequest(0));
    for (int[] workers : senders) levels.add(new Level(workers.length));
  }

  private static OrderStatus createRequest(long frontier) {
    return new OrderStatus(frontier, Long.MAX_VALUE, Long.MAX_VALUE, 0, 0);
  }

  /** Needs no lock. */
  OrderStatus getStatus() {
    return status;
  }

  /** Returns the index for {@link #recordTaskStatus}. */
  int registerTask() {
    levels.getFirst().inputs.add(OrderStatus.INITIAL);
    return levels.getFirst().inputs.size() - 1;
  }

  void recordTaskStatus(int index, OrderStatus taskStatus) {
    levels.getFirst().setInput(index, taskStatus);
  }

  void requestFrontier(long frontier) {
    Level first = levels.getFirst();
    if (frontier > first.inputs.get(REQUEST_INPUT).requestedFrontier())
      first.setInput(REQUEST_INPUT, createRequest(frontier));
  }

  void receiveStatus(int hop, int peerIndex, OrderStatus peerStatus) {
    Level level = levels.get(hop + 1);
    level.setInput(Arrays.binarySearch(senders[hop], peerIndex), peerStatus);
    if (hop + 1 == receivers.length && mergeInputs(level)) {
      status = level.sent;
      changeListener.run();
    }
  }

  boolean isFlushDue() {
    for (Level level : levels) {
      if (level.hasChanged) return true;
    }
    return false;
  }

  void flushStatus() {
    for (int hop = 0; hop < receivers.length; hop++) {
      Level level = levels.get(hop);
      if (!mergeInputs(level)) continue;
      for (int peerIndex : receivers[hop]) {
        if (peerIndex == workerIndex) {
          receiveStatus(hop, peerIndex, level.sent);
        } else {
          outboxes.addMessage(peerIndex, new Envelope(0, hop, level.sent));
        }
      }
    }
  }

  /** Returns whether a frontier has advanced. A new window size alone waits for that. */
  private static boolean mergeInputs(Level level) {
    if (!level.hasChanged) return false;
    level.hasChanged = false;
    OrderStatus merged = level.inputs.stream().reduce(OrderStatus::mergeStatus).orElseThrow();
    if (merged.requestedFrontier() == level.sent.requestedFrontier()
        && merged.appliedFrontier() == level.sent.appliedFrontier()) return false;
    level.sent = merged;
    return true;
  }
}
