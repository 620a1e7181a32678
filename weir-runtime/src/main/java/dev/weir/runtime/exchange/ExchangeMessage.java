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
   */
  record Progress(long barrier, long watermark, Pace pace, int lastWorkerIndex)
      implements ExchangeMessage {
    public static final long NO_BARRIER = 0;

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
   */
  record Credit(long queueNanos, int slowestTask) implements ExchangeMessage {}
}
