package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.ColdStartLog;
import dev.weir.runtime.checkpoint.ColdStartLog.StartCheckpoint;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.coordinator.attempt.GarbageCollector;
import dev.weir.runtime.coordinator.context.JobContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Keeps a job's {@link ColdStartLog}. Runs in the leader's event loop. */
record ColdStarts(JobContext job, GarbageCollector collector) {
  private static final Duration RETENTION = Duration.ofDays(3);

  /** Each may hold a whole state. A further cold start replaces the latest one. */
  private static final int MAX_RETAINED_COUNT = 3;

  /** {@code next} is {@code previous} with the epoch of a new attempt. */
  JobRecord recordAttempt(JobRecord previous, JobRecord next) {
    ColdStartLog log = previous.coldStarts();
    long term = job.leader().term();
    boolean isRemembered =
        previous.epoch() == 0
            || log.attemptTerm() == term
            || job.leader().workers().listResponsive().stream()
                .anyMatch(worker -> worker.hasRunSince(log.attemptTerm()));
    // A copy of a self-contained directory has its own snapshot store.
    String startId =
        log.startId() != null && (isRemembered || job.leader().settings().isSelfContained())
            ? log.startId()
            : job.leader().platform().scheduler().createNonce();
    return next.withColdStarts(
        isRemembered
            ? new ColdStartLog(term, startId, log.firstCheckpoint(), log.startCheckpoints())
            : new ColdStartLog(
                term, startId, next.checkpoints().nextCheckpoint(), addStartCheckpoint(previous)));
  }

  private List<StartCheckpoint> addStartCheckpoint(JobRecord record) {
    List<StartCheckpoint> retained = new ArrayList<>(record.coldStarts().startCheckpoints());
    record
        .checkpoints()
        .findLastCheckpoint()
        .filter(_ -> !job.leader().settings().isSelfContained())
        .filter(_ -> !record.spec().isPending(JobSpec.Action.ERASE))
        .filter(last -> retained.stream().noneMatch(start -> start.checkpoint().equals(last)))
        .ifPresent(
            last -> {
              if (retained.size() == MAX_RETAINED_COUNT) retained.removeLast();
              retained.add(new StartCheckpoint(last, getEpochMillis()));
            });
    return retained;
  }

  /** A damaged checkpoint must not hold up the collector. */
  void releaseIfDue() {
    JobRecord record = job.getRecord();
    List<StartCheckpoint> released =
        record.coldStarts().startCheckpoints().stream()
            .filter(
                start ->
                    collector.hasSavepointDamage()
                        || Math.abs(getEpochMillis() - start.startEpochMillis())
                            >= RETENTION.toMillis())
            .toList();
    if (released.isEmpty() || job.store().hasPendingChanges()) return;
    var _ =
        job.store()
            .updateRecord(
                current ->
                    current.withColdStarts(
                        current
                            .coldStarts()
                            .withStartCheckpoints(
                                current.coldStarts().startCheckpoints().stream()
                                    .filter(start -> !released.contains(start))
                                    .toList())));
  }

  private long getEpochMillis() {
    return job.leader().platform().scheduler().getEpochMillis();
  }
}
