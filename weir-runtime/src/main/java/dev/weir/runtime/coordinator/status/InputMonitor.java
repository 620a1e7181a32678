package dev.weir.runtime.coordinator.status;

import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.control.JobStatus.StageStatus;
import dev.weir.runtime.control.JobStatus.WatermarkStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares the saved checkpoints of one attempt, to find silent input and lagging partitions. */
final class InputMonitor {
  private static final Duration REPORTED_SILENCE = Duration.ofMinutes(1);

  private final SteadyMessage laggingPartition = new SteadyMessage();
  private @Nullable CheckpointManifest latest;
  private @Nullable CheckpointManifest previous;
  private long latestEpochMillis;
  private long progressEpochMillis;
  private boolean isCaughtUp;

  void recordSample(
      CheckpointManifest saved, List<StageStatus> stages, boolean isCaughtUp, long epochMillis) {
    this.isCaughtUp = isCaughtUp;
    if (latest == null || latest.checkpoint() != saved.checkpoint()) {
      if (latest == null || sumOffsets(saved) != sumOffsets(latest))
        progressEpochMillis = epochMillis;
      latestEpochMillis = epochMillis;
      previous = latest;
      latest = saved;
    }
    // Partitions drift apart while the job reads a backlog, but the slowest one then advances.
    laggingPartition.recordSample(
        StageWatermarks.findLaggingPartition(
            StageWatermarks.listWatermarks(stages, saved.sources()).stream()
                .filter(status -> isCaughtUp || isUnread(status, saved))
                .toList()));
  }

  /** Names a partition that has held the watermark back for some seconds. */
  Optional<String> findLaggingPartition() {
    return laggingPartition.findMessage();
  }

  Optional<String> findSilence() {
    return isCaughtUp && latestEpochMillis - progressEpochMillis >= REPORTED_SILENCE.toMillis()
        ? Optional.of(
            "No input has arrived since %s."
                .formatted(
                    Instant.ofEpochMilli(progressEpochMillis).truncatedTo(ChronoUnit.SECONDS)))
        : Optional.empty();
  }

  private boolean isUnread(WatermarkStatus status, CheckpointManifest saved) {
    return previous != null && getOffset(previous, status) == getOffset(saved, status);
  }

  private static long getOffset(CheckpointManifest manifest, WatermarkStatus status) {
    return manifest.sources().stream()
        .filter(source -> source.name().equals(status.source()))
        .findFirst()
        .orElseThrow()
        .partitions()
        .get(status.partition())
        .position()
        .offset();
  }

  private static long sumOffsets(CheckpointManifest manifest) {
    return manifest.streamPositions().mapToLong(PartitionPosition::offset).sum();
  }
}
