package dev.weir.runtime.coordinator.status;

import dev.weir.runtime.control.JobStatus.CapacityStatus;
import dev.weir.runtime.control.JobStatus.StageStatus;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.AttemptMetrics;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Averages the processor load of one attempt's workers, and derives the workers that it needs. */
final class CapacityEstimate {
  /** Leaves half of the processors for a catch-up, a window's close and lost workers. */
  private static final double TARGET_LOAD = 0.5;

  private static final int MIN_SAMPLE_COUNT = Timeouts.countTicks(Duration.ofSeconds(10));
  private static final int AVERAGED_SAMPLE_COUNT = Timeouts.countTicks(Duration.ofMinutes(1));

  /**
   * One worker at one moment, in fractions of its task threads or processors.
   *
   * @param jobTaskLoad what this job's tasks use
   * @param taskLoad what the tasks of all jobs use
   * @param processLoad what the process uses, with uploads, publications and garbage collection
   * @param busiestTaskLoad the share of time in which this job's busiest task ran
   */
  record Sample(double jobTaskLoad, double taskLoad, double processLoad, double busiestTaskLoad) {
    static Sample fromWorker(WorkerSession worker, AttemptId attempt) {
      double jobThreadCount = 0;
      double threadCount = 0;
      double busiestTaskLoad = 0;
      for (AttemptMetrics metrics : worker.getHeartbeat().attempts()) {
        for (StageStatus stage : metrics.stages()) {
          threadCount += stage.busyThreadCount();
          if (!metrics.attempt().equals(attempt)) continue;
          jobThreadCount += stage.busyThreadCount();
          busiestTaskLoad = Math.max(busiestTaskLoad, stage.busyFraction());
        }
      }
      int coreCount = worker.describeStatus(0).coreCount();
      return new Sample(
          jobThreadCount / coreCount,
          threadCount / coreCount,
          worker.getHeartbeat().processorTime().usedShare(),
          busiestTaskLoad);
    }

    double computeTotalLoad() {
      return Math.min(1, Math.max(taskLoad, processLoad));
    }

    double computeJobLoad() {
      return taskLoad == 0 ? 0 : computeTotalLoad() * jobTaskLoad / taskLoad;
    }
  }

  private double[] totalLoads = {};
  private double[] busiestTaskLoads = {};
  private double jobLoadSum;
  private int sampleCount;

  /** {@code samples} has the same workers in each call. */
  void recordSamples(List<Sample> samples) {
    if (sampleCount == 0) {
      totalLoads = new double[samples.size()];
      busiestTaskLoads = new double[samples.size()];
    }
    sampleCount = Math.min(sampleCount + 1, AVERAGED_SAMPLE_COUNT);
    jobLoadSum = addSample(jobLoadSum, samples.stream().mapToDouble(Sample::computeJobLoad).sum());
    for (int index = 0; index < samples.size(); index++) {
      totalLoads[index] = addSample(totalLoads[index], samples.get(index).computeTotalLoad());
      busiestTaskLoads[index] =
          addSample(busiestTaskLoads[index], samples.get(index).busiestTaskLoad());
    }
  }

  Optional<CapacityStatus> findEstimate(int parallelism) {
    if (sampleCount < MIN_SAMPLE_COUNT) return Optional.empty();
    double highestLoad = 0;
    for (int index = 0; index < totalLoads.length; index++)
      highestLoad = Math.max(highestLoad, Math.max(totalLoads[index], busiestTaskLoads[index]));
    return Optional.of(
        new CapacityStatus(
            1 - highestLoad,
            Math.clamp((long) Math.ceil(jobLoadSum / TARGET_LOAD), 1, parallelism)));
  }

  private double addSample(double average, double sample) {
    return average + (sample - average) / sampleCount;
  }
}
