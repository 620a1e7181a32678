package dev.weir.runtime.platform;

import java.util.concurrent.Executor;

/** Runs the actions of one task, which submits one at a time. Thread-safe. */
@FunctionalInterface
public interface TaskExecutor extends Executor {
  /**
   * Declares that the task is cancelled. An action that does not end soon is interrupted, and no
   * longer holds a thread that other tasks share.
   */
  default void cancelAction() {}
}
