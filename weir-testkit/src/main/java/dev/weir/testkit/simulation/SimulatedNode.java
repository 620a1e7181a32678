package dev.weir.testkit.simulation;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.read.ReadService;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A machine that runs one coordinator or one worker process at a time. */
final class SimulatedNode {
  private static final long MAX_CLOCK_SKEW_MILLIS = 3_600_000;

  final String name;
  final boolean isCoordinator;
  final @Nullable LocalDisk disk;

  /** The error of the wall clock of the next process. */
  long clockSkewMillis;

  /** The running process, or null between a crash and the restart. */
  @Nullable SimulatedProcess process;

  /** The coordinator of {@link #process}, once it has started. */
  @Nullable ClusterControl control;

  @Nullable OwningStateBackend stateBackend;
  @Nullable ReadService reads;

  /** Asks the process to stop, as a termination signal does. */
  Supplier<CompletableFuture<Void>> shutdownAction = CompletableFuture::new;

  SimulatedNode(String name, boolean isCoordinator, @Nullable LocalDisk disk, SeededRandom random) {
    clockSkewMillis = random.nextLong(-MAX_CLOCK_SKEW_MILLIS, MAX_CLOCK_SKEW_MILLIS);
    this.name = name;
    this.isCoordinator = isCoordinator;
    this.disk = disk;
  }

  /** Gives the next process another wall clock, as a restart of the machine may. */
  void changeClockSkew() {
    clockSkewMillis =
        new SplittableRandom(clockSkewMillis)
            .nextLong(-MAX_CLOCK_SKEW_MILLIS, MAX_CLOCK_SKEW_MILLIS);
  }

  @Override
  public String toString() {
    return name;
  }
}
