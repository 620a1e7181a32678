package dev.weir.testkit.simulation;

import dev.weir.runtime.platform.MachineProbe;
import java.time.Duration;

/** The probes of a simulated machine. Its tasks take no virtual time, so it is never busy. */
record SimulatedMachineProbe(SimulatedProcess process) implements MachineProbe {
  static final int LINK_BYTES = 4000;

  private static final Duration STEP = Duration.ofMillis(10);
  private static final int STEP_COUNT = 10;

  /** Each step waits until the process runs. */
  @Override
  public void probeProcessor() {
    for (int step = 0; step < STEP_COUNT; step++) process.sleepFor(STEP);
  }

  @Override
  public void probeDisk() {
    process.sleepFor(STEP.multipliedBy((long) STEP_COUNT * process.getDiskSlowdown()));
  }

  @Override
  public void probeDirectory() {
    process.accessDisk();
  }

  @Override
  public int getLinkProbeByteCount() {
    return LINK_BYTES;
  }

  @Override
  public long getUsedHeapBytes() {
    return 0;
  }

  @Override
  public long measurePausedNanos() {
    return process.getPausedNanos();
  }

  @Override
  public long getProcessorNanos() {
    return 0;
  }
}
