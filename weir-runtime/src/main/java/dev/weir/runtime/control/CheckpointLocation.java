package dev.weir.runtime.control;

/**
 * A checkpoint manifest: {@code manifestObject} is relative to {@code jobPrefix} in the snapshot
 * store.
 */
public record CheckpointLocation(String jobPrefix, long checkpoint, String manifestObject) {}
