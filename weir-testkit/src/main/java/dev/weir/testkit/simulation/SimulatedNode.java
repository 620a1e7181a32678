package dev.weir.testkit.simulation;

import dev.weir.runtime.control.ClusterControl;
import org.jspecify.annotations.Nullable;

/** A machine that runs one coordinator or one worker process at a time. */
final class SimulatedNode {
  final String name;
  final boolean isCoordinator;
  final @Nullable LocalDisk disk;

  /** The running process, or null between a crash and the restart. */
  @Nullable SimulatedProcess process;

  /** The coordinator of {@link #process}, once it has started. */
  @Nullable ClusterControl control;

  @Nullable OwningStateBackend stateBackend;

  /** Asks the process to stop, as a termination signal does. */
  Runnable shutdownAction = () -> {};

  SimulatedNode(String name, boolean isCoordinator, @Nullable LocalDisk disk) {
    this.name = name;
    this.isCoordinator = isCoordinator;
    this.disk = disk;
  }

  @Override
  public String toString() {
    return name;
  }
}
