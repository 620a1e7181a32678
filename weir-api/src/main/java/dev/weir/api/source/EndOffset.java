package dev.weir.api.source;

/**
 * Where one partition ended when a reader last learned it.
 *
 * @param offset the offset after the last readable record, or {@link #UNKNOWN_OFFSET}
 * @param ageMillis the time since the reader learned it, by a monotonic clock. If unreadable
 *     records follow {@code offset}, it is the time since the reader learned of the first.
 * @param awaitsTransaction whether the reader has reached {@code offset}, and an open transaction
 *     holds the following records back
 */
public record EndOffset(int partition, long offset, long ageMillis, boolean awaitsTransaction) {
  /** The offset of a partition whose end the reader has not learned yet. */
  public static final long UNKNOWN_OFFSET = -1;

  /** For this long, a reader that has caught up may report the age 0 for the end that it knows. */
  public static final long MAX_CURRENT_AGE_MILLIS = 6_000;

  /** Creates an end that awaits no transaction. */
  public EndOffset(int partition, long offset, long ageMillis) {
    this(partition, offset, ageMillis, false);
  }
}
