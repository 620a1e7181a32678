package dev.weir.runtime.coordinator.read;

import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Tells workers and clients where the published state of each job is. It has no entry for a job
 * that nobody has read in this term. Runs in the leader's event loop.
 */
public final class ReadDirectory {
  private final Function<String, JobController> jobFinder;
  private final Map<String, JobReads> readsByJobName = new TreeMap<>();

  /** {@code jobFinder} returns the job with a name, or throws a {@link RequestException}. */
  public ReadDirectory(Function<String, JobController> jobFinder) {
    this.jobFinder = jobFinder;
  }

  /** Throws a {@link RequestException} if the job does not exist, or no worker can answer. */
  public ReadRoutes getRoutes(String jobName) {
    return getReads(jobName)
        .findRoutes()
        .orElseThrow(
            () ->
                new RequestException(
                    RequestException.Reason.OUTAGE, "No worker can answer reads yet"));
  }

  public void renewSubscription(WorkerSession worker, Report.SubscribeReads renewal) {
    try {
      JobReads reads = getReads(renewal.jobName());
      if (reads.getController().getContext().getRecord().checkpoints().published() == null) {
        throw RequestException.createRefusal(
            "The job %s has not published a checkpoint yet".formatted(renewal.jobName()));
      }
      reads.renewSubscription(worker, renewal);
    } catch (RequestException refusal) {
      worker.sendCommand(
          new Command.RefuseReads(
              renewal.jobName(),
              renewal.subscriptionId(),
              refusal.getReason() == RequestException.Reason.NOT_FOUND,
              String.valueOf(refusal.getMessage())));
    }
  }

  /** The name of a deleted job gets a new controller. */
  private JobReads getReads(String jobName) {
    JobController job = jobFinder.apply(jobName);
    return readsByJobName.compute(
        jobName,
        (_, reads) ->
            reads != null && reads.getController().equals(job) ? reads : new JobReads(job));
  }

  public void handleRecordChange(String jobName) {
    removeDeletedJobs();
    JobReads reads = readsByJobName.get(jobName);
    if (reads != null) reads.sendChanges();
  }

  public void handleTick() {
    removeDeletedJobs();
    readsByJobName.values().forEach(JobReads::handleTick);
  }

  private void removeDeletedJobs() {
    readsByJobName
        .values()
        .removeIf(reads -> reads.getController().getContext().getRecord().configuration() == null);
  }
}
