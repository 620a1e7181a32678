package dev.weir.state;

import java.io.IOException;
import java.util.Set;

/**
 * The state at a barrier, frozen but not yet stored. Each of the two uploads blocks, runs beside
 * the task, and may be repeated or follow the other, but no calls may overlap. The first to
 * complete decides the handle.
 */
@FunctionalInterface
public interface PendingSnapshot {
  /** Stores the snapshot durably, in objects of its own. */
  StateHandle uploadSnapshot() throws IOException;

  /** Stores the large tables, and returns the rest for a {@link SnapshotBundle}. */
  default SnapshotPart uploadLargeTables() throws IOException {
    StateHandle handle = uploadSnapshot();
    return new SnapshotPart(new byte[0], (_, _) -> handle);
  }

  /** Returns {@link Snapshots#listReferencedObjects} of the completed snapshot, without I/O. */
  default Set<String> listReferencedObjects() {
    throw new UnsupportedOperationException("This store does not list its objects");
  }
}
