package dev.weir.runtime.exchange;

/**
 * Where the record that a task is processing came from. One mutable instance serves all operators
 * of the task.
 */
public final class RecordPosition {
  /** The partition and offset of a record that derives from no single input record. */
  public static final int NONE = -1;

  public int partition = NONE;
  public long offset = NONE;
  public long watermark = Long.MIN_VALUE;

  /**
   * The position in the total order in which ordered functions apply records. It increases within a
   * partition, and an emitted record inherits it.
   */
  public long sequence;

  /** What the task's next progress tells ordered functions. */
  public long frontier = ExchangeMessage.Progress.MAX_FRONTIER;

  /** True in a source task; a shuffle does not transfer {@link #expiryLimit}. */
  public boolean hasExpiryLimit;

  public long expiryLimit = Long.MIN_VALUE;

  /** True in a read-only checkpoint callback, whose barrier was sent already. */
  public boolean isBehindBarrier;

  /**
   * True in {@link dev.weir.api.KeyedFunction#processSavedKey}, and in a checkpoint callback that
   * only the scan has requested.
   */
  public boolean isInSavedKey;

  /** The number of checkpoint callbacks that the task has begun. */
  public long callbackCount;

  /** Throws if a record that is emitted now could not reach another task before its barrier. */
  public void checkBeforeBarrier() {
    if (isBehindBarrier)
      throw new IllegalStateException(
          "A read-only checkpoint callback must not emit to a shuffle, a combiner, a summation or an asynchronous call");
  }

  /** Numbers the next input record, unless the source feeds no ordered function. */
  public void advanceSequence() {
    if (frontier != ExchangeMessage.Progress.MAX_FRONTIER) sequence++;
  }

  /** Returns a new position with the fields that describe the current record. */
  public RecordPosition copyRecordFields() {
    RecordPosition copy = new RecordPosition();
    copy.restoreRecordFields(this);
    return copy;
  }

  public void restoreRecordFields(RecordPosition other) {
    moveTo(other.partition, other.offset, other.watermark);
    sequence = other.sequence;
    hasExpiryLimit = other.hasExpiryLimit;
    expiryLimit = other.expiryLimit;
    isInSavedKey = other.isInSavedKey;
  }

  public void moveTo(int newPartition, long newOffset, long newWatermark) {
    partition = newPartition;
    offset = newOffset;
    watermark = newWatermark;
  }
}
