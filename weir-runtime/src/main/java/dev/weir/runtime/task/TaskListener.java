package dev.weir.runtime.task;

import dev.weir.runtime.protocol.Failure;

/** Receives the events of tasks, on task threads. */
public interface TaskListener {
  void handleSnapshot(TaskSnapshot snapshot);

  /** A source task has caught up, fallen behind or finished. */
  void handleIntakeChange();

  /** The task is not ready for the erasure that it prepares. Precedes its snapshot. */
  void handleErasureDelay();

  /** The task has stopped. */
  void handleFailure(Failure failure);
}
