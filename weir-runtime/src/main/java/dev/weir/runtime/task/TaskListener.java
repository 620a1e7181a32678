package dev.weir.runtime.task;

import dev.weir.runtime.protocol.Failure;

/** Receives the events of tasks, on task threads. */
public interface TaskListener {
  void handleSnapshot(TaskSnapshot snapshot);

  /** The result of {@link SourceTask#isCaughtUp} or {@link SourceTask#isFinished} has changed. */
  void handleIntakeChange();

  /** The task has stopped. */
  void handleFailure(Failure failure);
}
