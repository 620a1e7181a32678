package dev.weir.runtime.platform;

import java.io.IOException;

/** Equal work for each machine, by which a slow one is told from a busy one. Thread-safe. */
public interface MachineProbe {
  /** Blocks until the process has been granted a fixed amount of processor time. */
  void probeProcessor();

  /** Blocks until a fixed number of bytes is on the local disk. */
  void probeDisk() throws IOException;

  /** Blocks while the local disk hangs. A worker continues with one that fails at once. */
  void probeDirectory();

  /** Returns how many bytes a probe of the link sends. */
  int getLinkProbeByteCount();

  /** Returns the processor time of the process, divided by the number of its processors. */
  long getProcessorNanos();

  /** Returns the total time for which the host has kept the process from running. */
  long measurePausedNanos();

  /** Returns the used heap, with garbage. */
  long getUsedHeapBytes();
}
