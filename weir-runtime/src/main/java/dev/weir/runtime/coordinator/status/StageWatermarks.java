package dev.weir.runtime.coordinator.status;

import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.control.JobStatus.StageStatus;
import dev.weir.runtime.control.JobStatus.WatermarkStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds, for each stage, the slowest partition of all the sources that feed it. */
final class StageWatermarks {
  private static final long REPORTED_SKEW_MILLIS = Duration.ofMinutes(5).toMillis();

  private StageWatermarks() {}

  /** {@code stages} is in topological order. A stage whose input has ended is left out. */
  static List<WatermarkStatus> listWatermarks(
      List<StageStatus> stages, List<SourceSnapshot> sources) {
    Map<String, Set<String>> sourceNamesByStage = new HashMap<>();
    sources.forEach(source -> sourceNamesByStage.put(source.name(), Set.of(source.name())));
    List<WatermarkStatus> watermarks = new ArrayList<>();
    for (StageStatus stage : stages) {
      Set<String> names = new HashSet<>(sourceNamesByStage.getOrDefault(stage.name(), Set.of()));
      for (String input : stage.inputStages())
        names.addAll(sourceNamesByStage.getOrDefault(input, Set.of()));
      sourceNamesByStage.put(stage.name(), names);
      sources.stream()
          .filter(source -> names.contains(source.name()) && !source.isTable())
          .flatMap(
              source ->
                  source.partitions().stream()
                      .filter(partition -> !partition.position().isFinished())
                      .map(partition -> createStatus(stage, source, partition)))
          .reduce(StageWatermarks::mergeStatuses)
          .ifPresent(watermarks::add);
    }
    return watermarks;
  }

  /** Names a partition that is far behind another one which feeds the same stage. */
  static Optional<String> findLaggingPartition(List<WatermarkStatus> watermarks) {
    return watermarks.stream()
        .filter(
            status ->
                status.highestWatermark() != Long.MIN_VALUE
                    && status.watermark() < status.highestWatermark() - REPORTED_SKEW_MILLIS)
        .findFirst()
        .map(
            status ->
                "Partition %d of %s holds the job watermark back: %s."
                    .formatted(
                        status.partition(),
                        status.source(),
                        status.watermark() == Long.MIN_VALUE
                            ? "it has had too few records to start its clock"
                            : "its watermark is " + Instant.ofEpochMilli(status.watermark())));
  }

  private static WatermarkStatus createStatus(
      StageStatus stage, SourceSnapshot source, PartitionState partition) {
    return new WatermarkStatus(
        stage.name(),
        partition.watermark(),
        source.name(),
        partition.position().partition(),
        partition.watermark());
  }

  private static WatermarkStatus mergeStatuses(WatermarkStatus first, WatermarkStatus second) {
    WatermarkStatus slowest = second.watermark() < first.watermark() ? second : first;
    return new WatermarkStatus(
        slowest.stage(),
        slowest.watermark(),
        slowest.source(),
        slowest.partition(),
        Math.max(first.highestWatermark(), second.highestWatermark()));
  }
}
