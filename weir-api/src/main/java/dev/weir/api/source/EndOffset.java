package dev.weir.api.source;

/**
 * Where one partition ended when a reader last learned it.
 *
 * @param offset the offset after the last readable record
 * @param ageMillis the time since the reader learned it, by a monotonic clock
 */
public record EndOffset(int partition, long offset, long ageMillis) {}
