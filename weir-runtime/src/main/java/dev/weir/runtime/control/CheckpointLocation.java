package dev.weir.runtime.control;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A checkpoint manifest: {@code manifestObject} is relative to {@code jobPrefix} in the snapshot
 * store.
 *
 * @param unpublishedManifests the manifests of the saved checkpoints that are not published yet
 * @param savepointManifests by checkpoint
 */
public record CheckpointLocation(
    String jobPrefix,
    long checkpoint,
    String manifestObject,
    List<String> unpublishedManifests,
    Map<Long, String> savepointManifests) {
  public CheckpointLocation {
    unpublishedManifests = Objects.requireNonNullElse(unpublishedManifests, List.of());
    savepointManifests = Objects.requireNonNullElse(savepointManifests, Map.of());
  }
}
