package dev.weir.runtime.checkpoint;

/** A saved checkpoint. {@code manifestObject} is relative to the job's prefix. */
public record CheckpointRef(long checkpoint, String manifestObject, long triggerEpochMillis) {}
