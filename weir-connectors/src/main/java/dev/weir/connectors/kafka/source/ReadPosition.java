package dev.weir.connectors.kafka.source;

/** A {@link KafkaPosition} that one thread advances. It never passes the end offset. */
final class ReadPosition {
  private final KafkaPosition start;
  private long offset;
  private int leaderEpoch;
  private GapPolicy gapPolicy = GapPolicy.NO_GAPS;

  ReadPosition(KafkaPosition start) {
    this.start = start;
    this.offset = start.offset();
    this.leaderEpoch = start.leaderEpoch();
  }

  /** Moves forward only. {@code newLeaderEpoch} is that of the batch with {@code newOffset - 1}. */
  void advanceOffset(long newOffset, int newLeaderEpoch) {
    if (newOffset > offset && !isFinished()) {
      offset = Math.min(newOffset, start.endOffset());
      leaderEpoch = newLeaderEpoch;
    }
  }

  /** Must precede the first fetch. */
  void setGapPolicy(GapPolicy newGapPolicy) {
    gapPolicy = newGapPolicy;
  }

  boolean allowsGap() {
    return gapPolicy.allowsGap(start.partition());
  }

  boolean isOfTable() {
    return !gapPolicy.equals(GapPolicy.NO_GAPS);
  }

  void rewindTo(KafkaPosition position) {
    offset = position.offset();
    leaderEpoch = position.leaderEpoch();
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
    return leaderEpoch;
  }

  long getEndOffset() {
    return start.endOffset();
  }

  boolean isFinished() {
    return offset >= start.endOffset();
  }

  KafkaPosition toPosition() {
    return start.withOffset(offset, leaderEpoch);
  }
}
