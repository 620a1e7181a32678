package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Failure;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a job's objects that no checkpoint can reference any more.
 *
 * <p>Invariant: it deletes only objects that are named for a checkpoint up to the published one of
 * some durable record, and that neither it nor a savepoint references. By {@link ObjectNames} that
 * holds however old the record is. It also holds for a copy of the record, which may save other
 * checkpoints, but cannot publish them in the same output.
 */
final class GarbageCollector {
  private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);

  private final JobContext job;
  private final CollectionSchedule schedule;
  private CheckpointLog collectedLog = CheckpointLog.EMPTY;
  private boolean isRunning;
  private @Nullable String failureMessage;

  GarbageCollector(JobContext job) {
    this.job = job;
    schedule = new CollectionSchedule(job.leader().getNanos());
  }

  /**
   * Starts a collection if a checkpoint was published or a savepoint deleted since the last one.
   */
  void collectIfDue() {
    CheckpointLog log = job.getRecord().checkpoints();
    boolean hasChanged =
        log.getPublishedNumber() != collectedLog.getPublishedNumber()
            || !log.savepoints().equals(collectedLog.savepoints());
    long nowNanos = job.leader().getNanos();
    if (isRunning
        || !hasChanged
        || log.published() == null
        || !schedule.isDue(log.getPublishedNumber(), nowNanos)) return;
    schedule.recordStart(log.getPublishedNumber(), nowNanos);
    isRunning = true;
    job.leader()
        .loop()
        .runBlocking(
            () -> deleteGarbage(log),
            _ -> {
              collectedLog = log;
              failureMessage = null;
              finishCollection();
            },
            failure -> {
              String message = Failure.classifyFailure("collect garbage", failure).message();
              if (failureMessage == null) LOG.warn("Job {}: {}", job.getRecord().name(), message);
              failureMessage = message;
              finishCollection();
            });
  }

  /** Returns why the latest collection failed, if it did. */
  Optional<String> findFailure() {
    return Optional.ofNullable(failureMessage);
  }

  private void finishCollection() {
    isRunning = false;
    schedule.recordEnd(job.leader().getNanos());
  }

  private int deleteGarbage(CheckpointLog log) throws IOException {
    Set<String> referencedNames = new HashSet<>();
    for (CheckpointRef ref : log.listRetained()) {
      referencedNames.add(ref.manifestObject());
      for (StateHandle handle : readManifest(ref).streamHandles().toList())
        referencedNames.addAll(Snapshots.listReferencedObjects(job.objects(), handle));
    }

    List<String> garbage =
        job.objects().listObjects(ObjectNames.DATA_PREFIX).stream()
            .map(ObjectInfo::name)
            .filter(
                name ->
                    ObjectNames.parseCheckpoint(name).orElse(Long.MAX_VALUE)
                            <= log.getPublishedNumber()
                        && !UploadNames.containsAnyTry(referencedNames, name))
            .toList();
    job.leader().observeStep(ProtocolStep.GARBAGE_LISTED);
    if (!garbage.isEmpty()) job.objects().deleteObjects(garbage);
    return garbage.size();
  }

  private CheckpointManifest readManifest(CheckpointRef ref) throws IOException {
    return CheckpointManifest.FORMAT.readDocument(job.objects(), ref.manifestObject());
  }
}
