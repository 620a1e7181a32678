package dev.weir.api.sink;

/**
 * The clock of an idle partition was raised to {@code clock}, before its record at {@code offset}.
 *
 * @param partition a key of {@link CommitRecord#offsets}
 */
public record ClockAdvance(String partition, long offset, long clock) {}
