package dev.weir.runtime.coordinator.read;

import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Chooses the worker that answers for each task's keys: one that has local copies, if any does. */
final class ReadOwners {
  /** The workers of a new leader connect within this time of each other. */
  private static final Duration CONNECTION_TIME = Duration.ofMillis(500);

  private ReadOwners() {}

  /**
   * Returns the owner of each task, or nothing while no choice is possible. A job without an
   * attempt keeps those of {@code previous} that still answer.
   */
  static List<WorkerSession> assignOwners(JobController job, List<WorkerSession> previous) {
    Optional<AttemptController> attempt = job.getAttempt();
    if (attempt.isPresent()) {
      List<WorkerSession> workers = attempt.get().getWorkers();
      return attempt.get().getPlacement().taskOwners().stream().map(workers::get).toList();
    }
    JobContext context = job.getContext();
    List<WorkerSession> workers = context.leader().workers().listResponsive();
    if (workers.isEmpty()
        || (previous.isEmpty() && context.leader().workers().hasGrownWithin(CONNECTION_TIME)))
      return List.of();
    Set<WorkerSession> responsive = new HashSet<>(workers);
    int taskCount =
        previous.isEmpty() ? context.getConfiguration().settings().parallelism() : previous.size();
    List<WorkerSession> owners = new ArrayList<>();
    for (int task = 0; task < taskCount; task++) {
      boolean keepsOwner = !previous.isEmpty() && responsive.contains(previous.get(task));
      owners.add(
          keepsOwner
              ? previous.get(task)
              : findCachingWorker(
                      workers, context.getRecord().id(), KeyGroups.getRange(task, taskCount))
                  .orElse(workers.get(task % workers.size())));
    }
    return owners;
  }

  private static Optional<WorkerSession> findCachingWorker(
      List<WorkerSession> workers, String jobId, KeyGroupRange range) {
    return workers.stream()
        .filter(
            worker ->
                worker.listCachedRanges(jobId).stream()
                    .anyMatch(cached -> cached.keyGroups().containsGroup(range.start())))
        .findFirst();
  }

  static ReadRoutes describeRoutes(List<WorkerSession> owners) {
    List<WorkerSession> workers = owners.stream().distinct().toList();
    return new ReadRoutes(
        workers.stream().map(WorkerSession::getReadUrl).toList(),
        owners.stream().map(workers::indexOf).toList());
  }
}
