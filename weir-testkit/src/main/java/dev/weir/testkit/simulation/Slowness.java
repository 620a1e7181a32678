package dev.weir.testkit.simulation;

/** What is 20 times slower on a slow machine. */
public enum Slowness {
  /** The process runs for 5% of the time, with pauses below the timeout, and its tasks are late. */
  PROCESSOR,
  /** Probes of the disk are slow, and each blocking action is late. */
  DISK,
  /** What the process sends is queued behind a small bandwidth. */
  LINK;

  static final int FACTOR = 20;
}
