package dev.weir.runtime.platform;

import java.util.concurrent.Executor;

/** Runs the actions of one task, which submits one at a time. Thread-safe. */
@FunctionalInterface
public interface TaskExecutor extends Executor {
  /**
   * Declares that the task is cancelled. If its action does not end soon, the pool replaces that
   * thread.
   */
  default void cancelAction() {}
}
