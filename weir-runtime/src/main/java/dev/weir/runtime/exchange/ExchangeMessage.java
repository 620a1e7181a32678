package dev.weir.runtime.exchange;

/** What tasks send to each other. */
public sealed interface ExchangeMessage {
  /**
   * Records that precede the barrier of {@code checkpoint} and follow that of its predecessor.
   *
   * @param sentByteCount the channel's bytes up to the end of this batch
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Batch(
      Channel channel,
      long checkpoint,
      long sentByteCount,
      boolean requestsCredit,
      byte[] bytes,
      int offset,
      int length)
      implements ExchangeMessage {}

  /**
   * The receiver has processed the first {@code processedByteCount} bytes of the channel.
   *
   * @param wasHeld whether alignment delayed the batch, so that its delay says nothing about the
   *     drain rate
   * @param residenceNanos the time for which the receiver queued and processed the batch; the rest
   *     of its delay is the round trip
   */
  record Credit(Channel channel, long processedByteCount, boolean wasHeld, long residenceNanos)
      implements ExchangeMessage {
    /** Returns a credit of no bytes, which tells the sender that the receiver has a long queue. */
    static Credit createCongestionSignal(Channel channel) {
      return new Credit(channel, 0, false, 0);
    }

    boolean isCongestionSignal() {
      return processedByteCount == 0;
    }
  }

  /**
   * The merged progress of some senders. It follows all batches that it covers.
   *
   * @param barrier the checkpoint whose barrier this is, or {@link #NO_BARRIER}
   * @param paceWatermark the lowest watermark of a partition that has a backlog, or {@link
   *     Long#MAX_VALUE}
   * @param lastInputIndex the input of the merger whose message completed this one
   */
  record Progress(
      int receiverStage, long barrier, long watermark, long paceWatermark, int lastInputIndex)
      implements ExchangeMessage {
    public static final long NO_BARRIER = 0;
  }
}
