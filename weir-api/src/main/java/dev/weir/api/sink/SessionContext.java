package dev.weir.api.sink;

import java.io.IOException;
import java.util.List;

/** The identity of a {@link SinkSession}. */
public interface SessionContext {
  String getJobId();

  /**
   * Returns the epoch. It is higher after each recovery; several sessions may open in turn in one
   * epoch. A session may continue into the epoch that follows a planned restart.
   */
  long getEpoch();

  List<OutputSchema<?>> getStreams();

  /**
   * Returns whether the job may have called {@link SinkTransaction#commitTransaction} for {@code
   * checkpoint} before, in any epoch. If not, a sink needs no proof that its rows are absent.
   */
  default boolean mayBeCommitted(long checkpoint) {
    return true;
  }

  /**
   * Reads the job's epoch from the metadata store, and throws {@link FencedException} if it is no
   * longer {@link #getEpoch}.
   */
  void checkEpoch() throws IOException;
}
