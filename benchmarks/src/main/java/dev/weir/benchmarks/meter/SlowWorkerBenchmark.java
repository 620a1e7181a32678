package dev.weir.benchmarks.meter;

import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import dev.weir.tools.DurationConverter;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.lag.LagMonitor;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Pauses workers of a warm cluster under a paced load, as a host does that withholds CPU time. */
@Command(
    name = "slow",
    description = "Measure the lag and count the moves after some workers have become slow.")
final class SlowWorkerBenchmark extends PacedScenario {
  private static final String JOB_NAME = "meter";
  private static final Duration MAX_LAG = Duration.ofMinutes(5);

  @Option(
      names = "--checkout",
      paramLabel = "DIR",
      description = "Run the engine of this built checkout. Default: this one.")
  @Nullable Path checkoutDirectory;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The load before the first pause. Default: 30s.")
  Duration warmup = Duration.ofSeconds(30);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The load after the first pause. Default: 30s.")
  Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--slow-workers",
      paramLabel = "N",
      split = ",",
      description = "The numbers of the slow workers. Default: 2.")
  List<Integer> slowWorkerNumbers = List.of(2);

  @Option(
      names = "--worker-pause",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Each pause of a slow worker. Default: 660ms.")
  Duration workerPause = Duration.ofMillis(660);

  @Option(
      names = "--worker-gap",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The mean time between those pauses. Default: 40ms.")
  Duration workerGap = Duration.ofMillis(40);

  @Option(
      names = "--varying-pause",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Instead, pause every worker this long at a time, for a share of 5 to 60%% that changes every 10 s.")
  @Nullable Duration varyingPause;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      description = "Default: ${DEFAULT-VALUE}.")
  String workerMemory = "3g";

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      description = "Default: ${DEFAULT-VALUE}.")
  String checkpointInterval = "2s";

  SlowWorkerBenchmark() {
    coreCount = 4;
    rate = 400_000;
    skew = 0.01;
    dirtyFraction = 0.02;
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    KafkaLocation input = resolveTopic(kafka, testbed.getRunName() + "-readings");
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    Path launcher =
        checkoutDirectory == null ? Testbed.LAUNCHER : checkoutDirectory.resolve("bin/weir");
    report.addValue("scenario", "slow").addValue("rate", rate).addValue("workers", workerCount);
    List<String> flags = new ArrayList<>(clusterFlags);
    flags.addAll(
        List.of(
            "--snapshots=" + testbed.startMinio(),
            "--worker-memory=" + workerMemory,
            "--worker-cores=1"));
    LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
    try (EngineCluster cluster =
        new EngineCluster(testbed, launcher, testbed.getEngineDirectory(), workerCount, flags)) {
      List<Integer> cores = testbed.getCores().engine();
      for (int index = 0; index < workerCount && workerCount <= cores.size(); index++)
        CoreLayout.pinProcess(cluster.findPid("worker-" + (index + 1)), List.of(cores.get(index)));
      cluster.submitJob(
          addEngineFlags(
              "--input=" + input,
              "--output=" + output,
              "--parallelism=" + 4 * workerCount,
              "--checkpoint-interval=" + checkpointInterval));
      cluster.waitUntil(
          JOB_NAME, job -> job.state() == JobState.RUNNING && !job.checkpoints().isEmpty());
      measureLag(cluster, input, output, report);
    }
    testbed.verifyOutput(
        launcher, List.of("--input=" + input, "--output=" + output), secondChecker);
  }

  private void measureLag(
      EngineCluster cluster, KafkaLocation input, KafkaLocation output, Report report)
      throws Exception {
    Workload workload =
        new Workload(
            new Fleet(meterCount, partitionCount, seed, skew),
            new Schedule(Instant.parse(Schedule.DEFAULT_START), ROUND_STEP),
            dirtyFraction,
            0,
            Duration.ofDays(30));
    Duration loadDuration = warmup.plus(duration);
    List<LagMonitor.Sample> steadySamples = new ArrayList<>();
    List<LagMonitor.Sample> slowSamples = new ArrayList<>();
    long faultMillis;
    try (LagMonitor monitor =
            new LagMonitor(input, OutputReader.openOutput(output.toString(), null));
        ProcessThrottle throttle = new ProcessThrottle()) {
      FutureTask<Long> load = startLoad(workload, 0, loadDuration, input);
      while (monitor.getElapsedSeconds() < warmup.toSeconds())
        steadySamples.add(monitor.takeSample());
      faultMillis = System.currentTimeMillis();
      startPauses(cluster, throttle);
      while (!load.isDone()) slowSamples.add(monitor.takeSample());
      Objects.requireNonNull(load.get());
      report.addValue(
          "generator_delay_seconds",
          monitor.getElapsedSeconds() - (double) countRounds(loadDuration) * meterCount / rate);
      do {
        slowSamples.add(monitor.takeSample());
        if (slowSamples.getLast().lagSeconds() > MAX_LAG.toSeconds())
          throw new IOException("The lag exceeds %d s".formatted(MAX_LAG.toSeconds()));
      } while (slowSamples.getLast().lagSeconds() > 0);
    }
    JobStatus job = cluster.getClient().getJob(JOB_NAME);
    job.checkpoints().forEach(checkpoint -> Report.printCheckpoint(checkpoint, faultMillis));
    for (RecoveryStatus recovery : job.recoveries())
      System.out.printf(
          Locale.ROOT, "t=%.1f %s%n", (recovery.epochMillis() - faultMillis) / 1e3, recovery);
    long plannedCount = job.recoveries().stream().filter(RecoveryStatus::isPlanned).count();
    List<LagMonitor.Sample> warmSamples =
        steadySamples.subList(2 * steadySamples.size() / 3, steadySamples.size());
    report
        .addValue("recoveries", job.recoveries().size() - plannedCount)
        .addValue("planned_restarts", plannedCount)
        .addValue("steady_lag_max", LagMonitor.Summary.fromSamples(warmSamples).max())
        .addValue("slow_lag_p50", LagMonitor.Summary.fromSamples(slowSamples).p50())
        .addValue("slow_lag_max", LagMonitor.Summary.fromSamples(slowSamples).max());
  }

  private void startPauses(EngineCluster cluster, ProcessThrottle throttle) throws IOException {
    if (varyingPause == null) {
      for (int number : slowWorkerNumbers)
        throttle.addProcess(cluster.findPid("worker-" + number), workerPause, workerGap);
    } else {
      for (int number = 1; number <= workerCount; number++)
        throttle.addVaryingProcess(cluster.findPid("worker-" + number), varyingPause);
    }
  }
}
