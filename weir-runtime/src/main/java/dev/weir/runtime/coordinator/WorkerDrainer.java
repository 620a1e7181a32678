package dev.weir.runtime.coordinator;

import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Timeouts;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Moves all tasks off a worker on request. Runs in the leader's event loop. */
final class WorkerDrainer {
  private final LeaderContext context;
  private final JobRegistry jobs;
  private final long startNanos;

  WorkerDrainer(LeaderContext context, JobRegistry jobs) {
    this.context = context;
    this.jobs = jobs;
    startNanos = context.getNanos();
  }

  /** Refuses only when the workers have had time to connect to this leader. */
  CompletableFuture<Void> drainWorker(String name) {
    try {
      return startDrain(name);
    } catch (RequestException refusal) {
      if (context.getMillisSince(startNanos) >= Timeouts.RECONNECTION.toMillis()) throw refusal;
      CompletableFuture<Void> delay = new CompletableFuture<>();
      context.loop().scheduleEvent(Timeouts.TICK, () -> delay.complete(null));
      return delay.thenCompose(_ -> drainWorker(name));
    }
  }

  private CompletableFuture<Void> startDrain(String name) {
    List<WorkerSession> workers = context.workers().listResponsive();
    WorkerSession worker =
        workers.stream()
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new RequestException(
                        RequestException.Reason.NOT_FOUND, "There is no worker " + name));
    List<WorkerSession> remaining =
        workers.stream().filter(other -> other.isPreferred() && !other.equals(worker)).toList();
    for (JobController job : jobs.listJobs()) {
      if (job.isActive()
          && remaining.size() < job.getContext().getConfiguration().settings().minWorkerCount())
        throw refuseDrain(remaining.size(), job, "");
      if (job.isActive() && job.canRunOn(workers) && !job.canRunOn(remaining))
        throw refuseDrain(
            remaining.size(),
            job,
            ": their heap cannot hold its reservation. Add a worker with a larger heap.");
    }
    worker.markDraining();
    CompletableFuture<Void> result = new CompletableFuture<>();
    completeWhenDrained(worker, result);
    return result;
  }

  private static RequestException refuseDrain(
      int remainingCount, JobController job, String suffix) {
    return RequestException.createRefusal(
        "Only %d workers would remain, too few for the job %s%s"
            .formatted(remainingCount, job.getContext().getRecord().name(), suffix));
  }

  /**
   * Also waits until the worker knows of the drain, because the next leader learns it from there.
   */
  private void completeWhenDrained(WorkerSession worker, CompletableFuture<Void> result) {
    boolean isAcknowledged =
        worker.getHeartbeat().isDraining() || !context.workers().listResponsive().contains(worker);
    if (isAcknowledged && jobs.countTasks(worker) == 0) {
      result.complete(null);
    } else {
      context.loop().scheduleEvent(Timeouts.TICK, () -> completeWhenDrained(worker, result));
    }
  }
}
