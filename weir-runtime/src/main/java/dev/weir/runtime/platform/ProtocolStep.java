package dev.weir.runtime.platform;

/** The points of the protocol at which fault tests stop a process. */
public enum ProtocolStep {
  /** Coordinator: a new epoch is durable, and no worker knows it yet. */
  EPOCH_RAISED,
  /** Coordinator: the trigger was sent. */
  CHECKPOINT_TRIGGERED,
  /** Coordinator: all workers have acknowledged, and nothing is stored yet. */
  CHECKPOINT_ACKNOWLEDGED,
  /** Coordinator: the manifest is stored, and the metadata does not name it yet. */
  MANIFEST_STORED,
  /** Coordinator: the checkpoint is saved, and not yet published. */
  CHECKPOINT_SAVED,
  /** Coordinator: the sink has committed, and the metadata does not say so yet. */
  PUBLICATION_REPORTED,
  /** Coordinator: garbage is listed, and not yet deleted. */
  GARBAGE_LISTED,
  /** Coordinator: the warm-up of a planned switch has ended, and no worker knows it yet. */
  SWITCH_DECIDED,
  /**
   * Coordinator: the tasks were told to stop for a planned switch, and the epoch is the old one.
   */
  ATTEMPT_RETIRED,
  /** Worker: the state of its future tasks is loaded, and the coordinator does not know it yet. */
  WARMED_UP,
  /** Worker: its tasks have stopped for a planned switch. */
  TASKS_RETIRED,
  /** Worker: a task is about to restore. */
  TASK_RESTORING,
  /** Worker: a source task is about to send a barrier. */
  BARRIER_INJECTED,
  /** Worker: a keyed task has aligned and frozen its state, which is not uploaded yet. */
  SNAPSHOT_FROZEN,
  /** Worker: all snapshots are uploaded, and not yet acknowledged. */
  SNAPSHOTS_UPLOADED,
  /** Worker: the publisher is about to open a sink session. */
  SESSION_OPENING,
  /** Worker: a sink transaction has begun. */
  TRANSACTION_BEGUN,
  /** Worker: all rows are written, and not yet committed. */
  ROWS_WRITTEN,
  /** Worker: the sink has committed, and the coordinator does not know it yet. */
  TRANSACTION_COMMITTED;

  /** Returns whether the step occurs only in a planned switch. */
  public boolean isPartOfSwitch() {
    return this == SWITCH_DECIDED
        || this == ATTEMPT_RETIRED
        || this == WARMED_UP
        || this == TASKS_RETIRED;
  }
}
