package dev.weir.benchmarks.meter;

import static dev.weir.benchmarks.meter.FailureBenchmark.JOB_NAME;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.http.ApiJson;
import dev.weir.runtime.control.JobState;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.lag.LagMonitor;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs months of event time at a very short checkpoint interval, and reports which resources grow
 * once the retention has passed. Each meter has one reading in each window. The dirty records are
 * the late readings, and the duplicates that read the whole history.
 */
@Command(
    name = "soak",
    description = "Run months of event time through faults and changes, and report what grows.")
final class SoakBenchmark extends PacedScenario {
  private static final Instant START = Instant.parse("2025-01-01T00:00:00Z");
  private static final long ROUNDS_PER_DAY = Duration.ofDays(1).dividedBy(WINDOW);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);
  private static final double MAX_FLAT_RATIO = 1.1;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "Of event time; each is 96 readings of each meter. Default: ${DEFAULT-VALUE}.")
  int dayCount = 100;

  @Option(names = "--retention-days", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int retentionDayCount = 35;

  @Option(
      names = "--operation-days",
      paramLabel = "N",
      description = "The days from one fault or change to the next. Default: ${DEFAULT-VALUE}.")
  int operationIntervalDays = 2;

  @Option(
      names = "--steady-days",
      paramLabel = "N",
      description =
          "The last days have no fault or change, so that a leak in a task or a leader's term shows. Default: ${DEFAULT-VALUE}.")
  int steadyDayCount = 25;

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      description = "Default: ${DEFAULT-VALUE}.")
  String checkpointInterval = "10ms";

  SoakBenchmark() {
    meterCount = 500;
    rate = 1_800;
    partitionCount = 2;
    workerCount = 2;
    coreCount = 4;
    dirtyFraction = 0.02;
    skew = 0.01;
  }

  @Override
  Testbed createTestbed(CoreLayout cores) throws IOException, InterruptedException {
    if (dayCount < retentionDayCount + 4 || operationIntervalDays < 1 || workerCount < 2)
      throw new ConfigurationException(
          "Expected --days=%d >= --retention-days=%d + 4, --operation-days=%d >= 1 and --workers=%d >= 2"
              .formatted(dayCount, retentionDayCount, operationIntervalDays, workerCount));
    return super.createTestbed(cores);
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    KafkaLocation input = resolveTopic(kafka, testbed.getRunName() + "-readings");
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    List<String> sharedFlags =
        List.of("--input=" + input, "--output=" + output, "--retention=" + retentionDayCount + "d");
    List<String> jobFlags = new ArrayList<>(sharedFlags);
    jobFlags.addAll(
        addEngineFlags(
            "--parallelism=" + workerCount, "--checkpoint-interval=" + checkpointInterval));
    List<String> flags = new ArrayList<>(clusterFlags);
    flags.addAll(List.of("--coordinators=2", "--worker-memory=1g", "--worker-cores=2"));
    report.addValue("scenario", "soak").addValue("meters", meterCount).addValue("days", dayCount);
    try (EngineCluster cluster = new EngineCluster(testbed, workerCount, flags)) {
      LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
      cluster.submitJob(jobFlags);
      cluster.waitUntil(
          JOB_NAME, job -> job.state() == JobState.RUNNING && !job.checkpoints().isEmpty());
      reportGrowth(applyLoad(testbed, cluster, input, output, report), report);
    }
    testbed.verifyOutput(sharedFlags, secondChecker);
  }

  /** Returns the sample of each day, once the whole load is published. */
  private List<Map<String, Long>> applyLoad(
      Testbed testbed,
      EngineCluster cluster,
      KafkaLocation input,
      KafkaLocation output,
      Report report)
      throws Exception {
    Workload workload =
        new Workload(
            new Fleet(meterCount, partitionCount, seed, skew),
            new Schedule(START, WINDOW),
            dirtyFraction,
            /* lateFraction= */ 0,
            Duration.ZERO);
    Duration duration = Duration.ofSeconds(dayCount * ROUNDS_PER_DAY * meterCount).dividedBy(rate);
    ResourceSampler sampler = new ResourceSampler(testbed, cluster);
    SoakOperations operations = new SoakOperations(cluster);
    List<Map<String, Long>> samples = new ArrayList<>();
    long commitCount = 0;
    OutputReader reader = OutputReader.openOutput(output.toString(), null);
    try (OutputReader.CommitFollower follower = reader.followCommits();
        LagMonitor monitor = new LagMonitor(input, reader)) {
      FutureTask<Long> load = startLoad(workload, 0, duration, input);
      for (int day = 1; day <= dayCount; day++) {
        double endSeconds = (double) duration.toSeconds() * day / dayCount;
        while (takeLagSample(monitor).seconds() < endSeconds)
          commitCount += follower.pollCommits().size();
        Map<String, Long> sample = sampler.takeSample(day);
        samples.add(sample);
        System.out.printf("day=%d commits=%d %s%n", day, commitCount, ApiJson.formatJson(sample));
        operations.deleteSavepoints();
        if (day % operationIntervalDays == 0 && day < dayCount - steadyDayCount)
          operations.runNextOperation();
      }
      report.addValue("events", load.get());
      while (takeLagSample(monitor).lagSeconds() > 0) commitCount += follower.pollCommits().size();
      report.addValue("wall_seconds", monitor.getElapsedSeconds());
    }
    operations.checkSurvivors();
    report.addValue("checkpoints", commitCount).addValue("operations", operations.getCounts());
    return samples;
  }

  private static LagMonitor.Sample takeLagSample(LagMonitor monitor) throws IOException {
    LagMonitor.Sample sample = monitor.takeSample();
    if (sample.lagSeconds() > CATCH_UP_TIMEOUT.toSeconds())
      throw new IOException("The lag exceeds %d s".formatted(CATCH_UP_TIMEOUT.toSeconds()));
    return sample;
  }

  /** Reports each figure's median in the four quarters of the days after the retention. */
  private void reportGrowth(List<Map<String, Long>> samples, Report report) {
    List<Map<String, Long>> aged = samples.subList(retentionDayCount, samples.size());
    Map<String, List<Long>> mediansByName = new LinkedHashMap<>();
    List<String> growingNames = new ArrayList<>();
    for (String name : samples.getLast().keySet()) {
      List<Long> medians = new ArrayList<>();
      for (int quarter = 0; quarter < 4; quarter++) {
        long[] values =
            aged.subList(aged.size() * quarter / 4, aged.size() * (quarter + 1) / 4).stream()
                .mapToLong(sample -> Objects.requireNonNull(sample.get(name), name))
                .toArray();
        medians.add(ResourceSampler.computeMedian(values));
      }
      mediansByName.put(name, medians);
      if (medians.getLast() > medians.getFirst() * MAX_FLAT_RATIO) growingNames.add(name);
    }
    report.addValue("quarter_medians", mediansByName).addValue("growing", growingNames);
  }
}
