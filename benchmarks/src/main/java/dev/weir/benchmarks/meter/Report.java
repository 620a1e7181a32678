package dev.weir.benchmarks.meter;

import dev.weir.cli.http.ApiJson;
import dev.weir.runtime.control.JobStatus.CheckpointStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The figures of one run, in the order in which they are added. */
final class Report {
  private final Map<String, Object> values = new LinkedHashMap<>();

  Report addValue(String name, Object value) {
    values.put(
        name, value instanceof Double number ? (Object) (Math.round(number * 1e4) / 1e4) : value);
    return this;
  }

  Report addThroughput(long eventCount, double wallSeconds, double cpuSeconds) {
    return addValue("events", eventCount)
        .addValue("wall_seconds", wallSeconds)
        .addValue("cpu_seconds", cpuSeconds)
        .addValue("events_per_second", Math.round(eventCount / wallSeconds))
        .addValue("events_per_cpu_second", Math.round(eventCount / cpuSeconds));
  }

  /** Adds the median and the maximum of each phase and size. */
  Report addCheckpoints(List<CheckpointStatus> checkpoints) {
    addValue("checkpoints", checkpoints.size());
    if (checkpoints.isEmpty()) return this;
    addDistribution("start_delay_ms", checkpoints, CheckpointStatus::startDelayMillis);
    addDistribution("alignment_ms", checkpoints, CheckpointStatus::alignmentMillis);
    addDistribution("pause_ms", checkpoints, CheckpointStatus::pauseMillis);
    addDistribution("upload_ms", checkpoints, CheckpointStatus::uploadMillis);
    addDistribution("trigger_to_save_ms", checkpoints, CheckpointStatus::triggerToSaveMillis);
    addDistribution("publish_ms", checkpoints, CheckpointStatus::publishMillis);
    addDistribution("uploaded_bytes", checkpoints, CheckpointStatus::uploadedByteCount);
    addDistribution("changed_bytes", checkpoints, CheckpointStatus::changedByteCount);
    return addValue("state_bytes", checkpoints.getLast().stateByteCount());
  }

  static void printCheckpoint(CheckpointStatus checkpoint, long startEpochMillis) {
    System.out.printf(
        Locale.ROOT,
        "trigger=%.1f checkpoint=%d start=%d alignment=%d pause=%d upload=%d save=%d publish=%d mb=%d rows=%d%n",
        (checkpoint.triggerEpochMillis() - startEpochMillis) / 1e3,
        checkpoint.checkpoint(),
        checkpoint.startDelayMillis(),
        checkpoint.alignmentMillis(),
        checkpoint.pauseMillis(),
        checkpoint.uploadMillis(),
        checkpoint.triggerToSaveMillis(),
        checkpoint.publishMillis(),
        checkpoint.uploadedByteCount() / 1_000_000,
        checkpoint.rowCount());
  }

  String formatJson() {
    return ApiJson.formatJson(values);
  }

  private void addDistribution(
      String name, List<CheckpointStatus> checkpoints, ToLongFunction<CheckpointStatus> getter) {
    long[] sorted = checkpoints.stream().mapToLong(getter).sorted().toArray();
    addValue(name + "_p50", sorted[sorted.length / 2])
        .addValue(name + "_max", sorted[sorted.length - 1]);
  }
}
