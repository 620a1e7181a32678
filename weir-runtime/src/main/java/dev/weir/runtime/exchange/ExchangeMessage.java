package dev.weir.runtime.exchange;

/** What the junctions and tasks of one shuffle send to each other. */
public sealed interface ExchangeMessage {
  /** Records for one task, in the layout of {@link BatchFormat}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Batch(int receiverTask, byte[] bytes, int offset, int length) implements ExchangeMessage {}

  /**
   * The merged progress of some senders. It follows all batches that it covers.
   *
   * @param barrier the checkpoint whose barrier this is, or {@link #NO_BARRIER}
   * @param lastWorkerIndex the sending worker whose barrier arrived last
   * @param frontier in an ordered shuffle, all records of input records with a lower {@link
   *     RecordPosition#sequence} were sent; otherwise 0
   */
  record Progress(long barrier, long watermark, Pace pace, int lastWorkerIndex, long frontier)
      implements ExchangeMessage {
    public static final long NO_BARRIER = 0;

    /** The frontier of a sender that has no more ordered records before its next barrier. */
    public static final long MAX_FRONTIER = Long.MAX_VALUE;

    public boolean isBarrier() {
      return barrier != NO_BARRIER;
    }
  }

  /** Asks for one {@link Credit} once the receiving tasks have processed all earlier batches. */
  record CreditRequest() implements ExchangeMessage {}

  /**
   * Answers the oldest unanswered {@link CreditRequest}.
   *
   * @param queueNanos the longest time for which the request was queued at a receiving task
   * @param slowestTask that task
   * @param bytesPerSecond its {@link DrainRate}
   * @param transientNanos the part of {@code queueNanos} that needs no back pressure ({@link
   *     TransientQueues})
   */
  record Credit(long queueNanos, int slowestTask, long bytesPerSecond, long transientNanos)
      implements ExchangeMessage {}

  /**
   * What some tasks tell the sources of ordered functions. It belongs to no shuffle.
   *
   * @param requestedFrontier the highest frontier that a source waits for
   * @param appliedFrontier the lowest frontier up to which a task has applied its records
   * @param windowSize how far the sources may be ahead of {@code appliedFrontier}
   * @param slowestStage with {@code slowestTask}, the task that has set {@code windowSize}
   */
  record OrderStatus(
      long requestedFrontier,
      long appliedFrontier,
      long windowSize,
      int slowestStage,
      int slowestTask)
      implements ExchangeMessage {
    static final OrderStatus INITIAL = new OrderStatus(0, 0, Long.MAX_VALUE, 0, 0);

    OrderStatus mergeStatus(OrderStatus other) {
      OrderStatus slowest = other.windowSize < windowSize ? other : this;
      return new OrderStatus(
          Math.max(requestedFrontier, other.requestedFrontier),
          Math.min(appliedFrontier, other.appliedFrontier),
          slowest.windowSize,
          slowest.slowestStage,
          slowest.slowestTask);
    }
  }
}
