package dev.weir.benchmarks.state;

import dev.weir.api.codec.BinaryOutput;

/** A deterministic sequence of accesses to one store. */
interface Workload {
  void writeKey(long recordIndex, BinaryOutput output);

  /** Processes a record whose key is selected. */
  void processRecord(long recordIndex);

  /** Fires the timers that are due after {@code recordCount} records. */
  void fireTimers(long recordCount);

  /** Does the work that precedes a snapshot. */
  void prepareCheckpoint();

  /** Returns a checksum of all values that were read, which every correct store agrees on. */
  long getChecksum();
}
