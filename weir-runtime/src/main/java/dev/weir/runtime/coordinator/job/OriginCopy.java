package dev.weir.runtime.coordinator.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.collection.VerificationMarks;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.StoreRequests;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.state.snapshot.SnapshotCopier;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Has all workers copy the tables of a job's origin, and then stores the job's first restore point.
 * Runs once, in the leader's event loop.
 *
 * <p>Invariant: a copy's name has the submission's generation and a digest of its source's name. So
 * the next leader keeps the finished copies, and a later submission uses none that {@link
 * SubmissionLeftovers} may delete.
 */
final class OriginCopy {
  /** Bounds the work that a lost worker wastes, and that continues after a cancel. */
  private static final long MAX_PART_BYTES = 128 << 20;

  private static final int MAX_PART_OBJECTS = 1000;
  private static final int MIN_PART_COUNT = 64;
  private static final int DIGEST_LENGTH = 32;

  /** {@code copyNames} has the finished copies, by the full names of their sources. */
  private record Plan(
      CheckpointManifest manifest, List<ObjectInfo> sources, Map<String, String> copyNames) {}

  private final JobContext job;
  private final StartPoint origin;
  private final CheckpointRef planRef;
  private final StoreRequests.Group requests;
  private final Scheduler scheduler;
  private final String jobPrefix;
  private final String copyPrefix;
  private final ObjectStore objects;
  private final SnapshotCopier copier;
  private final List<ObjectInfo> originObjects = new ArrayList<>();
  private long byteCount;
  private long copiedByteCount;

  /** The handles in the manifest {@code planRef} are those of {@code origin}. */
  OriginCopy(
      JobContext job, StartPoint origin, CheckpointRef planRef, StoreRequests.Group requests) {
    this.job = job;
    this.origin = origin;
    this.planRef = planRef;
    this.requests = requests;
    scheduler = job.leader().platform().scheduler();
    jobPrefix = JobRecord.getPrefix(job.getRecord().id());
    copyPrefix = createName("copy-g" + job.getRecord().spec().generation() + "-");
    ObjectStore store = new RetryingObjectStore(job.leader().platform().objects(), scheduler);
    objects = store.withPrefix(jobPrefix);
    copier =
        new SnapshotCopier(
            store,
            JobRecord.getPrefix(origin.jobId()),
            jobPrefix,
            createName(scheduler.createUniqueId() + "-"),
            originObjects::addAll);
  }

  private String createName(String suffix) {
    return ObjectNames.createName(
        ObjectNames.parseCheckpoint(planRef.manifestObject()).orElseThrow(),
        ObjectNames.parseEpoch(planRef.manifestObject()).orElseThrow(),
        suffix);
  }

  /** The future gives the restore point, whose tables nobody has read yet. */
  CompletableFuture<CheckpointRef> copyState() {
    return job.callSnapshotStore(this::readPlan)
        .thenCompose(
            plan ->
                copyTables(plan)
                    .thenCompose(_ -> job.callSnapshotStore(() -> storeRestorePoint(plan))));
  }

  String describeProgress() {
    return "Workers have copied %d of the %d MiB of the saved state."
        .formatted(copiedByteCount >> 20, byteCount >> 20);
  }

  /** Blocks. */
  private Plan readPlan() throws IOException {
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(objects, planRef.manifestObject());
    List<ObjectInfo> sources = copier.listTableObjects(manifest.streamHandles().toList());
    Map<String, ObjectInfo> copiesByPrefix = new HashMap<>();
    for (ObjectInfo object : objects.listObjects(ObjectNames.DATA_PREFIX)) {
      if (object.name().startsWith(copyPrefix))
        copiesByPrefix.put(object.name().substring(0, copyPrefix.length() + DIGEST_LENGTH), object);
    }
    Map<String, String> copyNames = new HashMap<>();
    for (ObjectInfo source : sources) {
      ObjectInfo copy = copiesByPrefix.get(computeCopyPrefix(source));
      if (copy != null && copy.byteCount() == source.byteCount())
        copyNames.put(source.name(), copy.name());
    }
    return new Plan(manifest, sources, copyNames);
  }

  private String computeCopyPrefix(ObjectInfo source) {
    return copyPrefix
        + ContentObjects.computeDigest(source.name().getBytes(UTF_8)).substring(0, DIGEST_LENGTH);
  }

  private CompletableFuture<Void> copyTables(Plan plan) {
    byteCount = countBytes(plan.sources());
    List<ObjectInfo> remaining =
        plan.sources().stream()
            .filter(source -> !plan.copyNames().containsKey(source.name()))
            .toList();
    copiedByteCount = byteCount - countBytes(remaining);
    return CompletableFuture.allOf(
        splitParts(remaining).stream()
            .map(part -> copyPart(part, plan.copyNames()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static long countBytes(List<ObjectInfo> sources) {
    return sources.stream().mapToLong(ObjectInfo::byteCount).sum();
  }

  private static List<List<ObjectInfo>> splitParts(List<ObjectInfo> sources) {
    long maxBytes = Math.min(MAX_PART_BYTES, countBytes(sources) / MIN_PART_COUNT);
    List<List<ObjectInfo>> parts = new ArrayList<>();
    long partBytes = 0;
    for (ObjectInfo source : sources) {
      if (parts.isEmpty() || partBytes >= maxBytes || parts.getLast().size() == MAX_PART_OBJECTS) {
        parts.add(new ArrayList<>());
        partBytes = 0;
      }
      parts.getLast().add(source);
      partBytes += source.byteCount();
    }
    return parts;
  }

  private CompletableFuture<Void> copyPart(List<ObjectInfo> part, Map<String, String> copyNames) {
    return requests
        .sendRequest(
            id ->
                new Command.CopyObjects(
                    id,
                    part,
                    part.stream().map(source -> jobPrefix + computeCopyPrefix(source)).toList()),
            Report.ObjectsCopied.class)
        .thenAccept(
            report -> {
              for (int index = 0; index < part.size(); index++)
                copyNames.put(
                    part.get(index).name(),
                    report.copyNames().get(index).substring(jobPrefix.length()));
              copiedByteCount += countBytes(part);
            });
  }

  /** Blocks. */
  private CheckpointRef storeRestorePoint(Plan plan) throws IOException {
    CheckpointManifest manifest =
        plan.manifest()
            .withHandles(
                copier.relocateSnapshots(
                    plan.manifest().streamHandles().toList(), plan.copyNames()));
    String name =
        objects.uploadObject(
            new UploadNames(createName("manifest-" + scheduler.createUniqueId())),
            CheckpointManifest.FORMAT.encodeDocument(manifest));
    new VerificationMarks(objects, scheduler).inheritMark(origin, originObjects, manifest, name);
    return manifest.createRef(name, planRef.triggerEpochMillis());
  }
}
