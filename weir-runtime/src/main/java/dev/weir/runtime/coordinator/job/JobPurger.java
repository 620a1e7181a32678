package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.collection.ObjectPurge;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the objects of a deleted job as other jobs release them. The first pass completes the
 * command, and the last frees the job's name. Runs in the leader's event loop.
 */
final class JobPurger {
  private static final Logger LOG = LoggerFactory.getLogger(JobPurger.class);
  private static final int RETRY_TICKS = Timeouts.countTicks(Duration.ofSeconds(10));

  /** The end of another cluster's job shows only in the snapshot store. */
  private static final int PERIOD_TICKS = Timeouts.countTicks(Duration.ofMinutes(10));

  private final JobContext job;
  private List<JobRecord.Share> purgedShares = List.of();
  private boolean isRunning;
  private int delayTickCount;

  JobPurger(JobContext job) {
    this.job = job;
  }

  void handleTick() {
    JobRecord record = job.getRecord();
    if (isRunning || (record.shares().equals(purgedShares) && delayTickCount-- > 0)) return;
    isRunning = true;
    purgedShares = record.shares();
    Platform platform = job.leader().platform();
    var _ =
        job.callSnapshotStore(() -> ObjectPurge.purgeObjects(platform, record))
            .thenCompose(
                isComplete ->
                    job.store()
                        .updateRecord(
                            current ->
                                (isComplete
                                        ? current.withNewId(platform.scheduler().createUniqueId())
                                        : current)
                                    .withOutcome(JobSpec.Outcome.APPLIED)))
            .whenComplete(
                (_, failure) -> {
                  isRunning = false;
                  delayTickCount = failure == null ? PERIOD_TICKS : RETRY_TICKS;
                  if (failure != null)
                    LOG.warn(
                        "Cannot delete the objects of job {}: {}",
                        record.name(),
                        failure.getMessage());
                });
  }
}
