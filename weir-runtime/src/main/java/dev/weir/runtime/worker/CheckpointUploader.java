package dev.weir.runtime.worker;

import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.CheckpointTimings;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.publish.Chunk;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.task.TaskEnvironment;
import dev.weir.runtime.task.TaskOutput;
import dev.weir.runtime.task.TaskSnapshot;
import dev.weir.state.SnapshotBundle;
import dev.weir.state.SnapshotPart;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores one worker's part of one checkpoint in the background. Runs in the attempt's event loop.
 *
 * <p>Invariant: the acknowledgement is sent only when the snapshot and output of every local task
 * are durable.
 */
final class CheckpointUploader {
  private record TaskPart(long taskKey, long watermark, SnapshotPart part) {}

  private final TaskEnvironment environment;
  private final EventLoop loop;
  private final Retrier retrier;
  private final ObjectStore objects;
  private final long checkpoint;
  private final int taskCount;
  private final Consumer<Report> resultHandler;

  // Keyed by stage and then by task, so that the acknowledgement does not depend on timing.
  private final SortedMap<Long, TaskOutput> outputsByTask = new TreeMap<>();
  private final SortedMap<Long, SourceSnapshot> sourcesByTask = new TreeMap<>();
  private final SortedMap<Long, OperatorSnapshot> operatorsByTask = new TreeMap<>();
  private final SortedMap<Integer, List<StagedPart>> partsByObject = new TreeMap<>();
  private final Map<Integer, List<TaskPart>> statePartsByStage = new HashMap<>();
  private List<StagedPart> spilledParts = List.of();
  private int encodedTaskCount;
  private OptionalInt outputObjectCount = OptionalInt.empty();
  private CheckpointTimings timings = CheckpointTimings.ZERO;
  private long lastSnapshotNanos = Long.MIN_VALUE;
  private @Nullable String haltMessage;

  /** Creates an uploader that passes an acknowledgement or a failure to {@code resultHandler}. */
  CheckpointUploader(
      TaskEnvironment environment,
      EventLoop loop,
      Retrier retrier,
      ObjectStore objects,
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
        if (haltMessage == null) haltMessage = source.haltMessage();
      }
      case TaskSnapshot.KeyedState keyed ->
          runStateUpload(
              stageName,
              keyed.snapshot()::uploadLargeTables,
              part ->
                  addStatePart(snapshot.stage(), new TaskPart(taskKey, keyed.watermark(), part)));
    }
    runUpload(
        "encode the output of " + stageName,
        snapshot.output()::get,
        output -> {
          outputsByTask.put(taskKey, output);
          if (++encodedTaskCount == taskCount) uploadOutput();
        });
  }

  /** Each stage has its own bundles, so that they are stored while later stages still align. */
  private void addStatePart(int stage, TaskPart part) {
    List<TaskPart> parts = statePartsByStage.computeIfAbsent(stage, _ -> new ArrayList<>());
    parts.add(part);
    if (parts.size() < taskCount / environment.plan().getStageCount()) return;
    statePartsByStage.remove(stage);
    parts.sort(Comparator.comparingLong(TaskPart::taskKey));
    int start = 0;
    for (SnapshotBundle bundle :
        SnapshotBundle.groupParts(parts.stream().map(TaskPart::part).toList())) {
      uploadBundle(stage, bundle, List.copyOf(parts.subList(start, start + bundle.parts().size())));
      start += bundle.parts().size();
    }
  }

  private void uploadBundle(int stage, SnapshotBundle bundle, List<TaskPart> parts) {
    String stageName = environment.plan().getStageName(stage);

    UploadNames names =
        new UploadNames(createName(stageName + "." + (int) parts.getFirst().taskKey() + "-bundle"));
    runStateUpload(
        stageName,
        () -> bundle.uploadBundle(objects, names),
        handles -> {
          for (int index = 0; index < parts.size(); index++) {
            TaskPart part = parts.get(index);
            operatorsByTask.put(
                part.taskKey(),
                new OperatorSnapshot(stageName, part.watermark(), List.of(handles.get(index))));
          }
        });
  }

  private <T> void runStateUpload(
      String stageName, Retrier.IoCall<T> upload, Consumer<T> recorder) {
    runUpload(
        "store the state of " + stageName,
        () -> retrier.callUntilSuccess("write to the snapshot store", upload),
        recorder);
  }

  private String createName(String suffix) {
    return ObjectNames.createName(
        checkpoint,
        environment.deployment().attempt().epoch(),
        suffix + "-" + environment.platform().scheduler().createNonce());
  }

  private void uploadOutput() {
    StagedOutput stagedOutput = environment.stagedOutput();
    TaskOutput output = TaskOutput.concatenateOutputs(List.copyOf(outputsByTask.values()));
    outputsByTask.clear();
    spilledParts = output.spilledParts();
    List<List<Chunk>> groups = stagedOutput.groupChunks(output.chunks());
    outputObjectCount = OptionalInt.of(groups.size());
    for (int index = 0; index < groups.size(); index++) {
      int objectIndex = index;
      String name = createName("output-" + environment.deployment().workerIndex() + "-" + index);
      runUpload(
          "store staged output",
          () -> stagedOutput.uploadObject(name, groups.get(objectIndex)),
          parts -> partsByObject.put(objectIndex, parts));
    }
  }

  private <T> void runUpload(String action, Callable<T> upload, Consumer<T> recorder) {
    loop.runBlocking(
        upload,
        result -> {
          recorder.accept(result);
          acknowledgeIfComplete();
        },
        thrown ->
            resultHandler.accept(
                new Report.Failed(
                    environment.deployment().attempt(), Failure.classifyFailure(action, thrown))));
  }

  private void acknowledgeIfComplete() {
    if (!outputObjectCount.equals(OptionalInt.of(partsByObject.size()))
        || sourcesByTask.size() + operatorsByTask.size() < taskCount) return;
    environment.platform().observer().observeStep(ProtocolStep.SNAPSHOTS_UPLOADED);
    long uploadMillis =
        TimeUnit.NANOSECONDS.toMillis(
            environment.platform().scheduler().getNanos() - lastSnapshotNanos);
    resultHandler.accept(
        new Report.Acknowledged(
            environment.deployment().attempt(),
            checkpoint,
            List.copyOf(sourcesByTask.values()),
            List.copyOf(operatorsByTask.values()),
            Stream.concat(
                    spilledParts.stream(), partsByObject.values().stream().flatMap(List::stream))
                .toList(),
            timings.mergeWith(new CheckpointTimings(0, 0, 0, uploadMillis, "")),
            haltMessage));
  }
}
