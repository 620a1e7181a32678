package dev.weir.api.source;

/**
 * Where one partition ended when a reader last learned it.
 *
 * @param offset the offset after the last readable record, or {@link #UNKNOWN_OFFSET}
 * @param ageMillis the time since the reader learned it, by a monotonic clock
 */
public record EndOffset(int partition, long offset, long ageMillis) {
  /** The offset of a partition whose end the reader has not learned yet. */
  public static final long UNKNOWN_OFFSET = -1;
}
