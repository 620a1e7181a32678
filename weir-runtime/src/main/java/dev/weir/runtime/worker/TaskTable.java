package dev.weir.runtime.worker;

import dev.weir.api.source.EndOffset;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.exchange.Channel;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.AttemptMetrics;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.runtime.task.Task;
import dev.weir.runtime.task.TaskMeter;
import dev.weir.runtime.task.source.SourceTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The tasks of one attempt on one worker. Once all are restored, any thread may use it. */
final class TaskTable {
  private final ExecutionPlan plan;
  private final List<Integer> localTasks;
  private final AtomicReferenceArray<@Nullable Task> tasks;
  private final int parallelism;
  private final String instanceId;
  private final Map<Integer, TaskMeter.Sample> previousSamples = new HashMap<>();
  private final Map<Integer, RateWindow> rateWindows = new HashMap<>();
  private final List<Task> restoredTasks = new CopyOnWriteArrayList<>();
  private final List<SourceTask<?>> sourceTasks = new CopyOnWriteArrayList<>();

  TaskTable(ExecutionPlan plan, Placement placement, int workerIndex) {
    this.plan = plan;
    localTasks = placement.listTasks(workerIndex);
    parallelism = placement.getParallelism();
    instanceId = placement.workers().get(workerIndex).instanceId();
    tasks = new AtomicReferenceArray<>(plan.getStageCount() * parallelism);
  }

  List<Integer> getLocalTasks() {
    return localTasks;
  }

  int getExpectedCount() {
    return plan.getStageCount() * localTasks.size();
  }

  void addTask(int stage, int taskIndex, Task task) {
    tasks.set(stage * parallelism + taskIndex, task);
    restoredTasks.add(task);
    if (task instanceof SourceTask<?> source) sourceTasks.add(source);
  }

  boolean isComplete() {
    return restoredTasks.size() == getExpectedCount();
  }

  Task getTask(int stage, int taskIndex) {
    return Objects.requireNonNull(
        tasks.get(stage * parallelism + taskIndex), "The task does not run on this worker");
  }

  List<Task> getTasks() {
    return restoredTasks;
  }

  List<SourceTask<?>> getSourceTasks() {
    return sourceTasks;
  }

  /** Measures each stage since the previous call, and its rate over a {@link RateWindow}. */
  AttemptMetrics measureTasks(
      AttemptId attempt,
      long nowNanos,
      @Nullable String outage,
      @Nullable String warning,
      boolean awaitsCheckpoint,
      long storedObjectCount,
      Map<String, Long> deliveryNanosBySink) {
    List<JobStatus.StageStatus> stages = new ArrayList<>();
    String blockedChannel = "";
    List<AttemptMetrics.CreditWait> creditWaits = new ArrayList<>();
    for (int stage = 0; stage < plan.getStageCount() && isComplete(); stage++) {
      List<String> inputStages =
          plan.getUpstreamStages().get(stage).stream().map(plan::getStageName).toList();
      JobStatus.StageStatus merged =
          new JobStatus.StageStatus(
              plan.getStageName(stage),
              inputStages,
              0,
              0,
              0,
              localTasks.getFirst(),
              "",
              0,
              0,
              Map.of());
      for (int taskIndex : localTasks) {
        TaskMeter meter = getTask(stage, taskIndex).getMeter();
        TaskMeter.Sample sample = meter.takeSample(nowNanos);
        TaskMeter.Sample previous =
            Objects.requireNonNullElse(
                previousSamples.put(stage * parallelism + taskIndex, sample), sample);
        double elapsedNanos = Math.max(1, nowNanos - previous.nanos());
        double blockedFraction =
            Math.clamp((sample.blockedNanos() - previous.blockedNanos()) / elapsedNanos, 0, 1);
        double busyFraction =
            Math.clamp((sample.busyNanos() - previous.busyNanos()) / elapsedNanos, 0, 1);
        Channel channel = sample.lastBlockedChannel();
        if (channel != null && blockedFraction > Math.max(0.5, merged.backPressuredFraction()))
          blockedChannel = describeChannel(channel);
        if (channel != null && blockedFraction > 0)
          creditWaits.add(
              new AttemptMetrics.CreditWait(
                  channel.receiverStage(), channel.receiverTask(), blockedFraction));
        merged =
            merged.mergeWith(
                new JobStatus.StageStatus(
                    merged.name(),
                    inputStages,
                    sample.recordCount(),
                    rateWindows
                        .computeIfAbsent(stage * parallelism + taskIndex, _ -> new RateWindow())
                        .measureRate(nowNanos, sample.recordCount()),
                    busyFraction,
                    taskIndex,
                    meter.getHotKey(),
                    busyFraction,
                    blockedFraction,
                    meter.getEventCounts()));
      }
      stages.add(merged);
    }
    long checkpointProgress =
        storedObjectCount + restoredTasks.stream().mapToLong(Task::getCheckpointProgress).sum();
    return new AttemptMetrics(
        attempt,
        stages,
        outage,
        warning,
        blockedChannel,
        creditWaits,
        awaitsCheckpoint,
        checkpointProgress,
        deliveryNanosBySink,
        sampleInput(nowNanos));
  }

  private AttemptMetrics.InputSample sampleInput(long nowNanos) {
    Map<String, List<EndOffset>> endOffsets = new TreeMap<>();
    for (SourceTask<?> task : sourceTasks)
      endOffsets
          .computeIfAbsent(task.getSourceName(), _ -> new ArrayList<>())
          .addAll(task.listEndOffsets());
    return new AttemptMetrics.InputSample(
        instanceId, TimeUnit.NANOSECONDS.toMillis(nowNanos), endOffsets);
  }

  private String describeChannel(Channel channel) {
    return "%s[%d] to %s[%d]"
        .formatted(
            plan.getStageName(channel.senderStage()),
            channel.senderTask(),
            plan.getStageName(channel.receiverStage()),
            channel.receiverTask());
  }
}
