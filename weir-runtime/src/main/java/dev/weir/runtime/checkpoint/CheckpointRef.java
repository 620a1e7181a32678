package dev.weir.runtime.checkpoint;

import org.jspecify.annotations.Nullable;

/**
 * A saved checkpoint.
 *
 * @param checkpointId as in {@link CheckpointManifest}
 * @param manifestObject relative to the job's prefix
 */
public record CheckpointRef(
    long checkpoint,
    @Nullable String checkpointId,
    String manifestObject,
    long triggerEpochMillis) {

  public CheckpointRef withTriggerTime(long epochMillis) {
    return new CheckpointRef(checkpoint, checkpointId, manifestObject, epochMillis);
  }
}
