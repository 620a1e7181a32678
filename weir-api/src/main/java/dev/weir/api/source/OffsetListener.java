package dev.weir.api.source;

import java.io.IOException;
import java.util.Map;

/**
 * Passes a source's progress to outside monitors. Calls may be omitted, and those of different
 * workers may overlap. A failure is reported, and does not affect the job.
 */
@FunctionalInterface
public interface OffsetListener {
  /** Takes each partition's next unread offset in a checkpoint that is published. May block. */
  void acceptPublishedOffsets(Map<Integer, Long> offsetsByPartition) throws IOException;
}
