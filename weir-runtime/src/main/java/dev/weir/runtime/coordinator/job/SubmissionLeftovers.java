package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the state that was copied for a first submission which was then cancelled or refused. The
 * passes repeat, because a worker may still be copying. Runs in the leader's event loop.
 *
 * <p>Invariant: it deletes only names that were listed before a write of the record showed no job
 * and no submission. No later submission, in any term, uses such a name.
 */
final class SubmissionLeftovers {
  private static final Logger LOG = LoggerFactory.getLogger(SubmissionLeftovers.class);
  private static final Duration MIN_PAUSE = Duration.ofSeconds(5);
  private static final Duration MAX_PAUSE = Duration.ofHours(1);

  private final JobContext job;
  private final ObjectStore objects;
  private long generation = -1;
  private long startNanos;
  private long dueNanos;
  private boolean isRunning;

  SubmissionLeftovers(JobContext job) {
    this.job = job;
    objects =
        job.leader().platform().objects().withPrefix(JobRecord.getPrefix(job.getRecord().id()));
  }

  void deleteIfDue() {
    JobRecord record = job.getRecord();
    if (isRunning || !isAbandoned(record)) return;
    long nowNanos = job.leader().getNanos();
    if (generation != record.spec().generation()) {
      generation = record.spec().generation();
      startNanos = nowNanos;
    } else if (nowNanos - dueNanos < 0) {
      return;
    }
    dueNanos =
        nowNanos + Math.clamp(nowNanos - startNanos, MIN_PAUSE.toNanos(), MAX_PAUSE.toNanos());
    isRunning = true;
    var _ =
        job.callSnapshotStore(this::listLeftovers)
            .thenCompose(
                names ->
                    names.isEmpty()
                        ? CompletableFuture.completedFuture(true)
                        : deleteObjects(names))
            .whenComplete(
                (_, failure) -> {
                  isRunning = false;
                  if (failure != null)
                    LOG.warn(
                        "Cannot delete the copied state of job {}: {}",
                        record.name(),
                        failure.getMessage());
                });
  }

  private static boolean isAbandoned(JobRecord record) {
    JobSpec spec = record.spec();
    return record.configuration() == null
        && spec.generation() > 0
        && !spec.isPending()
        && spec.action() != JobSpec.Action.DELETE;
  }

  /** An object of an attempt shows that this record is a backup of one that has run the job. */
  private List<String> listLeftovers() throws IOException {
    List<String> names =
        objects.listObjects("").stream()
            .map(ObjectInfo::name)
            .filter(name -> !name.startsWith(JobRecord.DEFINITION_PREFIX))
            .toList();
    return names.stream().anyMatch(name -> ObjectNames.parseEpoch(name).orElse(0) > 0)
        ? List.of()
        : names;
  }

  private CompletableFuture<Boolean> deleteObjects(List<String> names) {
    return job.store()
        .updateRecord(
            record -> {
              if (isAbandoned(record)) return record;
              throw RequestException.createRefusal("The job was submitted again");
            })
        .thenCompose(
            _ ->
                job.callSnapshotStore(
                    () -> {
                      objects.deleteObjects(names);
                      return true;
                    }));
  }
}
