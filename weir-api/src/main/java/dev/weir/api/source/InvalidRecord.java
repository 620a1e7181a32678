package dev.weir.api.source;

/** An input record that could not be decoded; {@code detail} gives the cause. */
public record InvalidRecord(int partition, long offset, String detail) {}
