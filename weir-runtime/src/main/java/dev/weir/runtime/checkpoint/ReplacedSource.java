package dev.weir.runtime.checkpoint;

import dev.weir.api.source.PartitionPosition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The start positions of an unread source that a version has removed or relocated.
 *
 * @param location the source's description of its location, or null if that is unknown
 * @param clockJumpDecisions those of the last version that had the source at that location
 */
public record ReplacedSource(
    String name,
    @Nullable String location,
    List<PartitionPosition> positions,
    Map<String, Boolean> clockJumpDecisions) {}
