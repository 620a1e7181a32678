package dev.weir.state;

import java.io.IOException;

/** The state at a barrier, frozen but not yet stored. */
@FunctionalInterface
public interface PendingSnapshot {
  /**
   * Stores the snapshot durably. It blocks, runs beside the task, and may be called again after an
   * exception.
   */
  StateHandle uploadSnapshot() throws IOException;
}
