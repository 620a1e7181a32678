package dev.weir.runtime.worker;

import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.collection.ObjectTracker;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.CheckpointTimings;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.UpsertKeyColumns;
import dev.weir.runtime.publish.Chunk;
import dev.weir.runtime.publish.SpilledOutput;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.staging.TaskOutput;
import dev.weir.runtime.task.TaskEnvironment;
import dev.weir.runtime.task.TaskSnapshot;
import dev.weir.state.SnapshotBundle;
import dev.weir.state.SnapshotPart;
import dev.weir.state.StateHandle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores one worker's part of one checkpoint in the background. Runs in the attempt's event loop.
 * The small tables and roots of all tasks share one object with the staged output, because a
 * checkpoint's time is mostly that of its requests. Only what exceeds a bundle takes more objects,
 * and a large part of a stage that is complete while a later stage still waits for other workers.
 *
 * <p>Invariant: the acknowledgement is sent only when the snapshot and output of every local task
 * are durable.
 */
final class CheckpointUploader {
  /** Less than this fraction of an object is not worth a request of its own. */
  private static final int EARLY_UPLOADS_PER_OBJECT = 4;

  private record TaskPart(
      long taskKey, String stageName, TaskSnapshot.KeyedState state, SnapshotPart part) {}

  private record StoredBundle(List<StagedPart> output, List<StateHandle> handles) {}

  private final TaskEnvironment environment;
  private final EventLoop loop;
  private final Retrier retrier;
  private final ObjectTracker objects;
  private final long checkpoint;
  private final int taskCount;
  private final Consumer<Report> resultHandler;

  // Keyed by stage and then by task, so that the acknowledgement does not depend on timing.
  private final SortedMap<Long, TaskOutput> outputsByTask = new TreeMap<>();
  private final SortedMap<Long, SourceSnapshot> sourcesByTask = new TreeMap<>();
  private final SortedMap<Long, OperatorSnapshot> operatorsByTask = new TreeMap<>();
  private final SortedMap<Integer, List<StagedPart>> partsByObject = new TreeMap<>();
  private final Map<String, Long> advanceNanosBySource = new TreeMap<>();
  private final Set<String> referencedNames = new HashSet<>();
  private final List<TaskPart> unsentParts = new ArrayList<>();
  private List<StagedPart> spilledParts = List.of();

  /** The chunks for the last bundle, or null until all output is encoded. */
  private @Nullable List<Chunk> lastChunks;

  private long unsentBytes;
  private int snapshotCount;
  private int builtTaskCount;
  private int encodedTaskCount;
  private int objectCount;

  /** The objects that were begun before all output was encoded. */
  private int earlyObjectCount;

  private boolean hasSentLastBundle;
  private CheckpointTimings timings = CheckpointTimings.ZERO;
  private long lastSnapshotNanos = Long.MIN_VALUE;
  private @Nullable String haltMessage;
  private List<UpsertKeyColumns> keyColumns = List.of();

  /** Creates an uploader that passes its reports to {@code resultHandler}. */
  CheckpointUploader(
      TaskEnvironment environment,
      EventLoop loop,
      Retrier retrier,
      ObjectTracker objects,
      long checkpoint,
      int taskCount,
      Consumer<Report> resultHandler) {
    this.environment = environment;
    this.loop = loop;
    this.retrier = retrier;
    this.objects = objects;
    this.checkpoint = checkpoint;
    this.taskCount = taskCount;
    this.resultHandler = resultHandler;
  }

  void addSnapshot(TaskSnapshot snapshot) {
    if (snapshot.checkpoint() != checkpoint) {
      throw new IllegalStateException(
          "A task took snapshot %d during checkpoint %d"
              .formatted(snapshot.checkpoint(), checkpoint));
    }
    long taskKey = ((long) snapshot.stage() << 32) | snapshot.task();
    String stageName = environment.plan().getStageName(snapshot.stage());
    snapshotCount++;
    timings = timings.mergeWith(snapshot.timings());
    // A task's own upload time is its copy of the frozen rows.
    lastSnapshotNanos =
        Math.max(
            lastSnapshotNanos,
            environment.platform().scheduler().getNanos()
                - TimeUnit.MILLISECONDS.toNanos(snapshot.timings().uploadMillis()));
    switch (snapshot.state()) {
      case TaskSnapshot.SourceState source -> {
        sourcesByTask.put(taskKey, new SourceSnapshot(stageName, source.partitions()));
        if (source.watermarkAdvanceNanos() != null)
          advanceNanosBySource.merge(stageName, source.watermarkAdvanceNanos(), Math::max);
        if (haltMessage == null) haltMessage = source.haltMessage();
        builtTaskCount++;
        if (sourcesByTask.size() == countStageTasks() * environment.plan().listSources().size())
          reportInjectedBarrier();
      }
      case TaskSnapshot.KeyedState keyed ->
          runUpload(
              "store the state of " + stageName,
              () ->
                  retrier.callUntilSuccess(
                      "write to the snapshot store", keyed.snapshot()::uploadLargeTables),
              part -> addStatePart(new TaskPart(taskKey, stageName, keyed, part)));
    }
    runUpload(
        "encode the output of " + stageName,
        snapshot.output()::get,
        output -> {
          outputsByTask.put(taskKey, output);
          if (++encodedTaskCount == taskCount) handleOutputEncoded();
        });
  }

  private int countStageTasks() {
    return taskCount / environment.plan().getStageCount();
  }

  /** The leader's check for added partitions then overlaps the alignment and the upload. */
  private void reportInjectedBarrier() {
    long nowNanos = environment.platform().scheduler().getNanos();
    Map<String, Long> ageNanosBySource = new TreeMap<>(advanceNanosBySource);
    ageNanosBySource.replaceAll((_, advanceNanos) -> nowNanos - advanceNanos);
    resultHandler.accept(
        new Report.BarrierInjected(environment.layout().attempt(), checkpoint, ageNanosBySource));
  }

  private void addStatePart(TaskPart part) {
    makeRoom(part.part().bytes().length);
    unsentParts.add(part);
    unsentBytes += part.part().bytes().length;
    builtTaskCount++;
  }

  private void handleOutputEncoded() {
    earlyObjectCount = objectCount;
    TaskOutput output = TaskOutput.concatenateOutputs(List.copyOf(outputsByTask.values()));
    outputsByTask.clear();
    keyColumns = output.keyColumns();
    SpilledOutput spilled = environment.stagedOutput().removeSpilledOutput(checkpoint);
    spilledParts = spilled.listParts();
    List<Chunk> chunks = spilled.takePool();
    chunks.addAll(output.chunks());
    List<List<Chunk>> groups = environment.stagedOutput().groupChunks(chunks);
    lastChunks = uploadSeparateGroups(groups);
  }

  /**
   * Output of several objects is stored at once, and keeps no table's bundle large. Returns the
   * chunks that remain for a bundle.
   */
  private List<Chunk> uploadSeparateGroups(List<List<Chunk>> groups) {
    if (groups.size() == 1) return groups.getFirst();
    groups.forEach(group -> uploadBundle(group, List.of()));
    return List.of();
  }

  /** Stores the stages that are complete, if they are large and no other has a snapshot yet. */
  private void uploadCompleteStages() {
    if (snapshotCount % countStageTasks() != 0
        || Math.min(builtTaskCount, encodedTaskCount) < snapshotCount) return;
    StagedOutput stagedOutput = environment.stagedOutput();
    List<Chunk> chunks =
        TaskOutput.concatenateOutputs(List.copyOf(outputsByTask.values())).chunks();
    if (Chunk.countBytes(chunks) + createBundle(unsentParts).countBytes()
        <= stagedOutput.getObjectBytes() / EARLY_UPLOADS_PER_OBJECT) return;
    outputsByTask.clear();
    uploadUnsentPartsWith(uploadSeparateGroups(stagedOutput.groupChunks(chunks)));
  }

  private void uploadUnsentPartsWith(List<Chunk> chunks) {
    makeRoom(Chunk.countBytes(chunks));
    uploadUnsentParts(chunks);
  }

  /** Stores the unsent parts if {@code byteCount} more would not fit into their bundle. */
  private void makeRoom(long byteCount) {
    if (unsentBytes > 0 && unsentBytes + byteCount > SnapshotBundle.MAX_BYTES)
      uploadUnsentParts(List.of());
  }

  private void uploadUnsentParts(List<Chunk> chunks) {
    uploadBundle(chunks, List.copyOf(unsentParts));
    unsentParts.clear();
    unsentBytes = 0;
  }

  private static SnapshotBundle createBundle(List<TaskPart> parts) {
    return new SnapshotBundle(parts.stream().map(TaskPart::part).toList());
  }

  private void uploadBundle(List<Chunk> chunks, List<TaskPart> parts) {
    int objectIndex = objectCount++;
    String suffix = "bundle-" + environment.layout().workerIndex() + "-" + objectIndex;
    String name = environment.namer().createName(checkpoint, suffix);
    runUpload(
        "store state and staged output",
        () -> storeBundle(name, chunks, createBundle(parts)),
        stored -> {
          partsByObject.put(objectIndex, stored.output());
          for (int index = 0; index < parts.size(); index++)
            recordHandle(parts.get(index), stored.handles().get(index));
        });
  }

  /** Stores {@code chunks} and then {@code bundle} as one object, unless both are empty. Blocks. */
  private StoredBundle storeBundle(String firstName, List<Chunk> chunks, SnapshotBundle bundle)
      throws IOException {
    List<StateHandle> handles = new ArrayList<>();
    StagedOutput.ObjectWriter writer =
        outputBytes -> {
          byte[] content = bundle.encodeBundle(outputBytes);
          String name =
              content.length == 0 ? "" : retrier.uploadObject(objects, firstName, content);
          handles.addAll(bundle.completeSnapshots(name, outputBytes.length));
          return name;
        };
    if (!chunks.isEmpty())
      return new StoredBundle(
          environment.stagedOutput().uploadObject(firstName, writer, chunks), handles);
    writer.writeObject(new byte[0]);
    return new StoredBundle(List.of(), handles);
  }

  private void recordHandle(TaskPart part, StateHandle handle) {
    operatorsByTask.put(
        part.taskKey(),
        new OperatorSnapshot(
            part.stageName(),
            part.state().watermark(),
            List.of(handle),
            part.state().latestInputTime(),
            part.state().pendingKeys(),
            part.state().heldRecords()));
    referencedNames.addAll(part.state().snapshot().listReferencedObjects());
  }

  private <T> void runUpload(String action, Callable<T> upload, Consumer<T> recorder) {
    loop.runBlocking(
        upload,
        result -> {
          recorder.accept(result);
          advanceUpload();
        },
        thrown ->
            resultHandler.accept(
                new Report.Failed(
                    environment.layout().attempt(), Failure.classifyFailure(action, thrown))));
  }

  private void advanceUpload() {
    if (snapshotCount < taskCount) uploadCompleteStages();
    if (lastChunks == null || builtTaskCount < taskCount) return;
    if (!hasSentLastBundle) {
      hasSentLastBundle = true;
      uploadUnsentPartsWith(lastChunks);
    } else if (partsByObject.size() == objectCount) {
      sendAcknowledgement();
    }
  }

  /** A task's rows in an early object follow those in the spill pool, which a later one holds. */
  private List<StagedPart> listOutputParts() {
    List<StagedPart> parts = new ArrayList<>(spilledParts);
    partsByObject.tailMap(earlyObjectCount).values().forEach(parts::addAll);
    partsByObject.headMap(earlyObjectCount).values().forEach(parts::addAll);
    return parts;
  }

  private void sendAcknowledgement() {
    environment.platform().observer().observeStep(ProtocolStep.SNAPSHOTS_UPLOADED);
    long nowNanos = environment.platform().scheduler().getNanos();
    long uploadMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastSnapshotNanos);
    resultHandler.accept(
        new Report.Acknowledged(
            environment.layout().attempt(),
            checkpoint,
            List.copyOf(sourcesByTask.values()),
            List.copyOf(operatorsByTask.values()),
            listOutputParts(),
            keyColumns,
            objects.takeChanges(referencedNames),
            objects.takeRequestCounts(),
            timings.mergeWith(new CheckpointTimings(0, 0, 0, uploadMillis, "")),
            haltMessage));
  }
}
