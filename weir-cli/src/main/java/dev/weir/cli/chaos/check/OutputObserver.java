package dev.weir.cli.chaos.check;

import java.io.IOException;

/** Reads a sink as a consumer does. Not thread-safe. */
public interface OutputObserver extends AutoCloseable {
  /** Returns all that is visible now. It may reuse the rows that an earlier call has read. */
  VisibleOutput pollOutput() throws IOException;

  /** Like {@link #pollOutput}, but reads to the end of an output that no longer grows. */
  default VisibleOutput readToEnd() throws IOException {
    return pollOutput();
  }

  /** Returns whether each result of {@link #pollOutput} must hold only whole checkpoints. */
  default boolean seesWholeCheckpoints() {
    return true;
  }

  /** Returns whether the sink has a commit interval, and so may skip checkpoints. */
  default boolean mayCombineCheckpoints() {
    return false;
  }

  @Override
  default void close() {}
}
