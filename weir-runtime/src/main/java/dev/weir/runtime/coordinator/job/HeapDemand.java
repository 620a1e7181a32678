package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * The heap that one job needs. In each method, {@code availableBytes} gives a worker's heap for it.
 *
 * @param taskBytes the size of one task of each stage together
 */
record HeapDemand(JobSettings settings, long taskBytes) {
  long computeShareBytes(int workerCount) {
    return Math.ceilDiv(settings.parallelism(), workerCount) * taskBytes;
  }

  /** Returns the largest subset of {@code candidates} in which each can hold an equal share. */
  List<WorkerSession> filterWorkers(
      List<WorkerSession> candidates, ToLongFunction<WorkerSession> availableBytes) {
    List<WorkerSession> sufficient =
        candidates.stream()
            .filter(
                worker ->
                    availableBytes.applyAsLong(worker) >= computeShareBytes(candidates.size()))
            .toList();
    return sufficient.size() == candidates.size()
        ? candidates
        : filterWorkers(sufficient, availableBytes);
  }

  boolean canRunOn(List<WorkerSession> candidates, ToLongFunction<WorkerSession> availableBytes) {
    return filterWorkers(candidates, availableBytes).size() >= settings.minWorkerCount();
  }

  /** Adds as many quarantined or impaired workers as the heap requires, but no drained one. */
  List<WorkerSession> listUsable(
      WorkerRegistry workers, ToLongFunction<WorkerSession> availableBytes) {
    List<WorkerSession> required = workers.listUsable(settings.minWorkerCount());
    List<WorkerSession> usable = required;
    for (int count = required.size() + 1;
        !canRunOn(usable, availableBytes) && count <= workers.listResponsive().size();
        count++)
      usable =
          workers.listUsable(count).stream()
              .filter(worker -> !worker.isDraining() || required.contains(worker))
              .toList();
    return usable;
  }

  /** Returns why the usable workers lack heap, if they satisfy {@code --min-workers}. */
  Optional<String> findShortage(
      WorkerRegistry workers, ToLongFunction<WorkerSession> availableBytes) {
    List<WorkerSession> usable = listUsable(workers, availableBytes);
    if (usable.size() < settings.minWorkerCount() || canRunOn(usable, availableBytes))
      return Optional.empty();
    WorkerSession smallest = Collections.min(usable, Comparator.comparingLong(availableBytes));
    return Optional.of(
        "at parallelism %d, its tasks need at least %d MiB on each of %d workers, and worker %s has %d MiB for them. Add workers, raise their heap, or lower --parallelism."
            .formatted(
                settings.parallelism(),
                Math.ceilDiv(computeShareBytes(usable.size()), 1 << 20),
                usable.size(),
                smallest.getName(),
                availableBytes.applyAsLong(smallest) >> 20));
  }
}
