package dev.weir.state;

import java.io.IOException;

/**
 * The small tables and the root of one snapshot. They are valid at any offset of any object that is
 * named for the snapshot's checkpoint.
 *
 * @param bytes empty if there is nothing to store
 */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotPart(byte[] bytes, Completion completion) {
  /** The last step of a snapshot. */
  @FunctionalInterface
  public interface Completion {
    /**
     * Makes the store use the snapshot, whose part is durable at {@code offset} of {@code
     * objectName}. Fails only if the store is closed.
     */
    StateHandle completeSnapshot(String objectName, int offset) throws IOException;
  }
}
