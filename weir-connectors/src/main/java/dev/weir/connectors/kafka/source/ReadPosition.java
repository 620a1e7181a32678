package dev.weir.connectors.kafka.source;

/** A {@link KafkaPosition} that one thread advances. It never passes the end offset. */
final class ReadPosition {
  private final KafkaPosition start;
  private long offset;
  private BatchId lastBatch;
  private GapPolicy gapPolicy = GapPolicy.NO_GAPS;

  ReadPosition(KafkaPosition start) {
    this.start = start;
    this.offset = start.offset();
    this.lastBatch = start.lastBatch();
  }

  /** Moves forward only. {@code newLastBatch} is the batch with {@code newOffset - 1}. */
  void advanceOffset(long newOffset, BatchId newLastBatch) {
    if (newOffset > offset && !isFinished()) {
      offset = Math.min(newOffset, start.endOffset());
      lastBatch = newLastBatch;
    }
  }

  /** Must precede the first fetch. */
  void setGapPolicy(GapPolicy newGapPolicy) {
    gapPolicy = newGapPolicy;
  }

  boolean mayBeCompacted() {
    return !gapPolicy.equals(GapPolicy.NO_GAPS);
  }

  boolean allowsGap(long firstOffset) {
    return gapPolicy.allowsGap(start.partition(), firstOffset);
  }

  void rewindTo(KafkaPosition position) {
    offset = position.offset();
    lastBatch = position.lastBatch();
  }

  String getTopicName() {
    return start.topic().topicName();
  }

  int getPartition() {
    return start.partition();
  }

  long getOffset() {
    return offset;
  }

  int getLeaderEpoch() {
    return lastBatch.leaderEpoch();
  }

  BatchId getLastBatch() {
    return lastBatch;
  }

  long getEndOffset() {
    return start.endOffset();
  }

  boolean isFinished() {
    return offset >= start.endOffset();
  }

  KafkaPosition toPosition() {
    return start.withOffset(offset, lastBatch);
  }
}
