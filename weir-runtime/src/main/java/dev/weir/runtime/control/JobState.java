package dev.weir.runtime.control;

/** The state of a job as an operator sees it. */
public enum JobState {
  /** Too few workers are available, or the submission is being checked. */
  WAITING,
  /** Tasks are restoring their state. */
  RESTORING,
  RUNNING,
  /** Stopped with a savepoint. */
  STOPPED,
  CANCELLED,
  /** Stopped by a fault that a restart cannot cure. */
  HALTED,
  /** Bounded input is fully published. */
  FINISHED;

  public boolean isActive() {
    return this == WAITING || this == RESTORING || this == RUNNING;
  }
}
