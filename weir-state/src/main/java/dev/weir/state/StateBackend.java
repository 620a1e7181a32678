package dev.weir.state;

import java.io.IOException;

/**
 * Opens the stores of one worker, which share its memory budget and local disk cache. Thread-safe.
 */
public interface StateBackend extends AutoCloseable {
  /** Restores a store, far enough to process records. Blocks. */
  KeyedStore openStore(StoreSpec spec) throws IOException;

  /** Makes a later {@link #openStore} of similar state faster, with bounded work. Blocks. */
  default void rehearseRestore(StoreSpec spec) throws IOException {}

  /** Deletes the local files of a job that no longer runs. Blocks. */
  void deleteLocalFiles(String jobId);

  @Override
  void close();
}
