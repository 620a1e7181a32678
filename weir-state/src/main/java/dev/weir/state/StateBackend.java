package dev.weir.state;

import dev.weir.state.read.SnapshotViews;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens the stores of one worker, which share its memory budget and local disk cache. Thread-safe.
 */
public interface StateBackend extends AutoCloseable {
  /** Restores a store, far enough to process records. Blocks. */
  KeyedStore openStore(StoreSpec spec) throws IOException;

  /**
   * Restores a store, and takes the ownership of {@code rows}. They must be from this backend, for
   * the same key groups, and of the restored snapshot or of one that has led to it within one
   * epoch. Only the changes since then are read, if the snapshot still has them apart.
   */
  default KeyedStore openStore(StoreSpec spec, @Nullable DetachedRows rows) throws IOException {
    if (rows != null) rows.close();
    return openStore(spec);
  }

  /** Makes a later {@link #openStore} of similar state faster, with bounded work. Blocks. */
  default void rehearseRestore(StoreSpec spec) throws IOException {}

  /**
   * Copies the tables that {@link #openStore} of {@code spec} reads to the local disk, and then the
   * latest history up to {@code maxHistoryBytes}, as far as they fit. Tables that are local already
   * cost no request. Blocks.
   */
  default WarmedTables warmTables(StoreSpec spec, long maxHistoryBytes) throws IOException {
    return () -> {};
  }

  /**
   * Has the next snapshot of each store verify the tables that it has in these objects. It uploads
   * the local copy of a lost table, and fails if there is none.
   */
  default void reportSuspectObjects(List<String> names) {}

  /** Returns how many suspect tables the snapshots of {@code jobId} have found intact. */
  default long getVerifiedTableCount(String jobId) {
    return 0;
  }

  /** Limits the caches on the heap to {@code fraction} of their usual size. */
  default void scaleHeapCaches(double fraction) {}

  default StateUsage measureUsage() {
    return StateUsage.NONE;
  }

  /** Deletes the local files of a job that no longer runs. Blocks. */
  void deleteLocalFiles(String jobId);

  /** Deletes the local files of all jobs but {@code jobIds} that no open store uses. Blocks. */
  default void retainLocalFiles(List<String> jobIds) {}

  @Override
  void close();

  /** Returns the means to read the stored snapshots of a job, whose store is {@code objects}. */
  default SnapshotViews createViews(String jobId, ObjectStore objects) {
    throw new UnsupportedOperationException(getClass().getName() + " cannot serve reads");
  }
}
