package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.GarbageFinder;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.collection.SavedChanges;
import dev.weir.runtime.collection.ShareMarkers;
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
 * also lists the job's objects, and tells the workers which referenced ones it has not found.
 */
public final class GarbageCollector {
  private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Each retry lists the job's objects, and a part of a store may refuse deletions for hours. */
  private static final Duration MAX_BACKOFF = Duration.ofMinutes(1);

  private final JobContext job;
  private final GarbageFinder finder;
  private final ShareMarkers markers;
  private final SweepSchedule sweeps = new SweepSchedule();
  private final List<SavedChanges> unappliedChanges = new ArrayList<>();

  private CheckpointLog collectedLog = CheckpointLog.EMPTY;
  private boolean wasActive;
  private boolean needsSweep;
  private boolean isRunning;
  private int failureCount;
  private boolean isSavepointCheckScheduled;
  private int savepointCheckCount;
  private @Nullable String failureMessage;

  /** Only the running collection uses it. */
  private List<CheckpointRef> unrecordedShares = List.of();

  public GarbageCollector(JobContext job) {
    this.job = job;
    finder =
        new GarbageFinder(
            job.objects(), job.leader().platform().scheduler().getReadAheadExecutor());
    markers = new ShareMarkers(job.leader().platform(), job.getRecord().id());
  }

  public void recordSave(SavedChanges saved) {
    unappliedChanges.add(saved);
  }

  /**
   * Starts a collection if a checkpoint was published or a savepoint deleted since the last one, or
   * if a sweep is due. A job that ends is swept once.
   *
   * @param isOutputChecked whether an attempt runs, and no output is ahead of the record. Its
   *     sweeps then need no publication, for which a full store may have no room.
   */
  public void collectIfDue(boolean isOutputChecked) {
    JobRecord record =
        job.getRecord()
            .withCheckpoints(
                job.getRecord().checkpoints().withRetained(job.retained().listUnrecorded()));
    CheckpointLog log = record.getRetainedCheckpoints();
    if (isRunning || (log.published() == null && !isOutputChecked)) return;
    boolean hasChanged =
        log.getPublishedNumber() != collectedLog.getPublishedNumber()
            || log.getCompletedNumber() != collectedLog.getCompletedNumber()
            || !log.savepoints().equals(collectedLog.savepoints());
    needsSweep |=
        record.needsAttempt()
            ? (hasChanged || isOutputChecked)
                && sweeps.takeDueSweep(record.epoch(), job.leader().getNanos())
            : hasChanged || wasActive;
    wasActive = record.needsAttempt();
    if (hasChanged || needsSweep) startCollection(record, isOutputChecked);
  }

  private void startCollection(JobRecord record, boolean isOutputChecked) {
    CheckpointLog log = record.getRetainedCheckpoints();
    List<SavedChanges> publishedChanges =
        unappliedChanges.stream()
            .takeWhile(saved -> saved.ref().checkpoint() <= log.getPublishedNumber())
            .toList();
    unappliedChanges.subList(0, publishedChanges.size()).clear();
    boolean isSweep = needsSweep;
    boolean readsMarkers = isSweep || !log.savepoints().containsAll(collectedLog.savepoints());
    needsSweep = false;
    isRunning = true;
    job.leader()
        .loop()
        .runBlocking(
            () -> deleteGarbage(record, publishedChanges, isSweep, readsMarkers, isOutputChecked),
            unlistedNames -> {
              job.reportSuspects(unlistedNames);
              scheduleSavepointCheck();
              collectedLog = log;
              failureMessage = null;
              failureCount = 0;
              isRunning = false;
            },
            failure -> {
              String message = Failure.classifyFailure("collect garbage", failure).message();
              if (failureMessage == null) LOG.warn("Job {}: {}", job.getRecord().name(), message);
              failureMessage = message;
              needsSweep = true; // The finder has forgotten the names that were not deleted.
              Duration delay = computeRetryDelay(++failureCount);
              job.leader().loop().scheduleEvent(delay, () -> isRunning = false);
            });
  }

  /** Returns whether the job is known to need no object of another job. */
  public boolean isIndependent() {
    return finder.isIndependent();
  }

  /** Returns the shared imports that the job or its savepoints read, once that is known. */
  public Optional<List<String>> findImportIds() {
    return finder.findImportIds();
  }

  public boolean hasSavepointDamage() {
    return finder.findSavepointDamage().isPresent();
  }

  /** Returns why the latest collection failed or was incomplete, if so. */
  public Optional<String> findFailure() {
    return Optional.ofNullable(failureMessage).or(finder::findSavepointDamage);
  }

  /** Returns {@link #findFailure} with its consequence. */
  public Optional<String> findWarning() {
    return Optional.ofNullable(failureMessage)
        .map("The snapshot store is growing. "::concat)
        .or(finder::findSavepointDamage);
  }

  /**
   * Repeats the sweep while a savepoint is damaged, because the report may be false or repaired.
   */
  private void scheduleSavepointCheck() {
    if (finder.findSavepointDamage().isEmpty()) {
      savepointCheckCount = 0;
    } else if (!isSavepointCheckScheduled) {
      isSavepointCheckScheduled = true;
      job.leader()
          .loop()
          .scheduleEvent(
              computeRetryDelay(++savepointCheckCount),
              () -> {
                isSavepointCheckScheduled = false;
                needsSweep = true;
              });
    }
  }

  private static Duration computeRetryDelay(int count) {
    return RETRY_DELAY.plus(Backoff.computeDelay(count, MAX_BACKOFF));
  }

  /** Returns the referenced names that a sweep has not found. */
  private List<String> deleteGarbage(
      JobRecord record,
      List<SavedChanges> publishedChanges,
      boolean isSweep,
      boolean readsMarkers,
      boolean isOutputChecked)
      throws IOException {
    CheckpointLog log = record.getRetainedCheckpoints();
    publishedChanges.forEach(finder::applyChanges);
    ObjectAudit audit = isSweep ? new ObjectAudit(job.objects()) : null;
    List<String> unlistedNames = audit == null ? List.of() : finder.listCandidates(audit);
    if (audit != null && !record.needsAttempt()) {
      Optional<String> laterManifest = ObjectAudit.findLaterManifest(audit.listNames(), record);
      if (laterManifest.isPresent()) throw new IOException(laterManifest.get());
    }
    if (readsMarkers) unrecordedShares = markers.listUnrecordedShares(log, audit);
    List<String> garbage = new ArrayList<>();
    if (log.published() != null)
      garbage.addAll(finder.takeGarbage(log.withRetained(unrecordedShares), audit));
    if (isSweep && isOutputChecked) garbage.addAll(finder.takeLeftovers(record, unrecordedShares));
    job.leader().observeStep(ProtocolStep.GARBAGE_LISTED);
    if (!garbage.isEmpty()) job.objects().deleteObjects(garbage);
    // This follows the deletion, because a full store refuses the write.
    if (audit != null) markers.storeMissingMarkers(record.shares(), audit);
    return unlistedNames;
  }
}
