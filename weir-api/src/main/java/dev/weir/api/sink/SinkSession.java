package dev.weir.api.sink;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** The exclusive right to publish. One thread uses it at a time. */
public interface SinkSession extends AutoCloseable {
  /**
   * Returns the last commit record at the time of opening, with all earlier transactions settled.
   */
  Optional<CommitRecord> getLastCommit();

  /**
   * Returns whether the server may have exposed the last commit record without all of its rows,
   * which a server with atomic commits never does. If the engine still has those rows, it passes
   * that checkpoint to {@link #beginTransaction} again, and the sink must add only what is missing.
   */
  default boolean isLastCommitPartial() {
    return false;
  }

  /**
   * Begins the transaction that publishes {@code commit}. It must commit only if no other session
   * has committed since this one opened. The checkpoint may not be saved yet, so nothing of it may
   * become visible here. Shards are written only after the save.
   *
   * @param rowCounts the number of rows of each shard that has chunks. If the server may lose
   *     accepted rows, the commit must fail unless all of them are there.
   */
  SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
      throws IOException;

  /** Releases the session. An open transaction never becomes visible. */
  @Override
  void close();
}
