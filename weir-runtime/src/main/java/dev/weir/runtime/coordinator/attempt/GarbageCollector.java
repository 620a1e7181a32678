package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.GarbageFinder;
import dev.weir.runtime.collection.SavedChanges;
import dev.weir.runtime.collection.SweepSchedule;
import dev.weir.runtime.concurrent.Backoff;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a job's garbage in the background, one collection at a time. Runs in the leader's event
 * loop. A collection follows each publication, and usually sends only deletions. A <em>sweep</em>
 * also lists the job's objects.
 */
public final class GarbageCollector {
  private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Each retry lists the job's objects, and a part of a store may refuse deletions for hours. */
  private static final Duration MAX_BACKOFF = Duration.ofMinutes(1);

  private final JobContext job;
  private final GarbageFinder finder;
  private final SweepSchedule sweeps = new SweepSchedule();
  private final List<SavedChanges> unappliedChanges = new ArrayList<>();
  private CheckpointLog collectedLog = CheckpointLog.EMPTY;
  private boolean wasActive;
  private boolean needsSweep;
  private boolean isRunning;
  private int failureCount;
  private @Nullable String failureMessage;

  public GarbageCollector(JobContext job) {
    this.job = job;
    finder = new GarbageFinder(job.objects());
  }

  public void recordSave(SavedChanges saved) {
    unappliedChanges.add(saved);
  }

  /**
   * Starts a collection if a checkpoint was published or a savepoint deleted since the last one, or
   * if a sweep is due. A job that ends is swept once.
   */
  public void collectIfDue() {
    JobRecord record = job.getRecord();
    CheckpointLog log = record.getRetainedCheckpoints();
    if (isRunning || log.published() == null) return;
    boolean hasChanged =
        log.getPublishedNumber() != collectedLog.getPublishedNumber()
            || !log.savepoints().equals(collectedLog.savepoints());
    needsSweep |=
        record.needsAttempt()
            ? hasChanged && sweeps.takeDueSweep(record.epoch(), job.leader().getNanos())
            : hasChanged || wasActive;
    wasActive = record.needsAttempt();
    if (hasChanged || needsSweep) startCollection(log);
  }

  private void startCollection(CheckpointLog log) {
    List<SavedChanges> publishedChanges =
        unappliedChanges.stream()
            .takeWhile(saved -> saved.ref().checkpoint() <= log.getPublishedNumber())
            .toList();
    unappliedChanges.subList(0, publishedChanges.size()).clear();
    boolean isSweep = needsSweep;
    isRunning = true;
    job.leader()
        .loop()
        .runBlocking(
            () -> deleteGarbage(log, publishedChanges, isSweep),
            _ -> {
              collectedLog = log;
              failureMessage = null;
              failureCount = 0;
              needsSweep = false;
              isRunning = false;
            },
            failure -> {
              String message = Failure.classifyFailure("collect garbage", failure).message();
              if (failureMessage == null) LOG.warn("Job {}: {}", job.getRecord().name(), message);
              failureMessage = message;
              needsSweep = true; // The finder has forgotten the names that were not deleted.
              Duration delay = RETRY_DELAY.plus(Backoff.computeDelay(++failureCount, MAX_BACKOFF));
              job.leader().loop().scheduleEvent(delay, () -> isRunning = false);
            });
  }

  /** Returns whether the job is known to need no object of another job. */
  public boolean isIndependent() {
    return finder.isIndependent();
  }

  /** Returns why the latest collection failed, if it did. */
  public Optional<String> findFailure() {
    return Optional.ofNullable(failureMessage);
  }

  private int deleteGarbage(CheckpointLog log, List<SavedChanges> publishedChanges, boolean isSweep)
      throws IOException {
    publishedChanges.forEach(finder::applyChanges);
    if (isSweep) finder.listCandidates();
    List<String> garbage = finder.takeGarbage(log);
    job.leader().observeStep(ProtocolStep.GARBAGE_LISTED);
    if (!garbage.isEmpty()) job.objects().deleteObjects(garbage);
    return garbage.size();
  }
}
