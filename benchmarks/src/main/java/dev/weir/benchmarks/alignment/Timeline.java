package dev.weir.benchmarks.alignment;

import dev.weir.benchmarks.alignment.BenchmarkCluster.WorkerUsage;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.CheckpointStatus;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The samples of one run, and the figures that follow from them. */
final class Timeline {
  static final int SERIES_LENGTH = 10;

  private record Sample(long epochMillis, JobStatus job, List<WorkerUsage> workers, double load) {
    long countRecords() {
      return job.stages().isEmpty() ? 0 : job.stages().getFirst().recordCount();
    }

    long findMaximum(ToLongFunction<WorkerUsage> getter) {
      return workers.stream().mapToLong(getter).max().orElseThrow();
    }
  }

  private final List<Sample> samples = new ArrayList<>();
  private final SortedMap<Long, CheckpointStatus> checkpointsByNumber = new TreeMap<>();

  /** Records a sample, and prints the checkpoints that are new in it. */
  void addSample(JobStatus job, List<WorkerUsage> workers) {
    double load = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
    samples.add(new Sample(System.currentTimeMillis(), job, workers, load));
    for (CheckpointStatus checkpoint : job.checkpoints()) {
      if (checkpointsByNumber.put(checkpoint.checkpoint(), checkpoint) != null) continue;
      System.out.printf(
          "checkpoint %d at %.1f s: saved in %d ms (start %d, alignment %d, pause %d, upload %d, save %d), %d rows, slowest: %s%n",
          checkpoint.checkpoint(),
          (checkpoint.triggerEpochMillis() - samples.getFirst().epochMillis()) / 1e3,
          checkpoint.triggerToSaveMillis(),
          checkpoint.startDelayMillis(),
          checkpoint.alignmentMillis(),
          checkpoint.pauseMillis(),
          checkpoint.uploadMillis(),
          checkpoint.saveMillis(),
          checkpoint.rowCount(),
          checkpoint.slowestChannel());
    }
  }

  /**
   * Returns the figures. A checkpoint is queued if its predecessor took longer than {@code
   * interval}. Memory is that of the largest worker, and CPU that of the busiest in the second
   * half.
   */
  Map<String, Object> summarizeRun(Duration interval) {
    List<CheckpointStatus> checkpoints = List.copyOf(checkpointsByNumber.values());
    Sample last = samples.getLast();
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put(
        "machine_load",
        Math.round(samples.stream().mapToDouble(Sample::load).sum() / samples.size()));
    figures.put("checkpoints", checkpoints.size());
    figures.put(
        "queued_checkpoints",
        checkpoints.stream()
            .filter(each -> each.triggerToSaveMillis() > interval.toMillis())
            .count());
    figures.put(
        "last_trigger_age_ms", last.epochMillis() - checkpoints.getLast().triggerEpochMillis());
    figures.put(
        "recoveries",
        last.job().recoveries().stream().map(JobStatus.RecoveryStatus::cause).toList());
    figures.put("trigger_to_save_ms", describePhase(CheckpointStatus::triggerToSaveMillis));
    figures.put("start_delay_ms", describePhase(CheckpointStatus::startDelayMillis));
    figures.put("alignment_ms", describePhase(CheckpointStatus::alignmentMillis));
    figures.put("pause_ms", describePhase(CheckpointStatus::pauseMillis));
    figures.put("upload_ms", describePhase(CheckpointStatus::uploadMillis));
    figures.put("save_ms", describePhase(CheckpointStatus::saveMillis));
    figures.put("publish_ms", describePhase(CheckpointStatus::publishMillis));
    figures.put(
        "slowest_channel",
        checkpoints.stream()
            .max(Comparator.comparingLong(CheckpointStatus::alignmentMillis))
            .orElseThrow()
            .slowestChannel());
    List<Sample> series =
        IntStream.rangeClosed(0, SERIES_LENGTH)
            .mapToObj(index -> samples.get((samples.size() - 1) * index / SERIES_LENGTH))
            .toList();
    figures.put(
        "intake_per_second",
        IntStream.range(0, SERIES_LENGTH)
            .mapToObj(
                index ->
                    computeRate(series.get(index), series.get(index + 1), Sample::countRecords))
            .toList());
    List<Sample> ends = series.subList(1, series.size());
    figures.put(
        "resident_mib",
        ends.stream().map(sample -> sample.findMaximum(WorkerUsage::residentMebibytes)).toList());
    figures.put(
        "live_heap_mib",
        ends.stream().map(sample -> sample.findMaximum(WorkerUsage::heapMebibytes)).toList());
    figures.put(
        "worker_cpu_percent",
        IntStream.range(0, last.workers().size())
                .mapToLong(
                    index ->
                        computeRate(
                            series.get(SERIES_LENGTH / 2),
                            last,
                            sample -> sample.workers().get(index).cpuMillis()))
                .max()
                .orElseThrow()
            / 10.0);
    return figures;
  }

  private static long computeRate(Sample start, Sample end, ToLongFunction<Sample> counter) {
    return (counter.applyAsLong(end) - counter.applyAsLong(start))
        * 1000
        / Math.max(1, end.epochMillis() - start.epochMillis());
  }

  /** Percentiles are by nearest rank, so p99 is the maximum of up to 99 checkpoints. */
  private Map<String, Long> describePhase(ToLongFunction<CheckpointStatus> getter) {
    long[] sorted = checkpointsByNumber.values().stream().mapToLong(getter).sorted().toArray();
    Map<String, Long> percentiles = new LinkedHashMap<>();
    percentiles.put("p50", sorted[sorted.length / 2]);
    percentiles.put("p99", sorted[Math.ceilDiv(sorted.length * 99, 100) - 1]);
    percentiles.put("max", sorted[sorted.length - 1]);
    return percentiles;
  }
}
