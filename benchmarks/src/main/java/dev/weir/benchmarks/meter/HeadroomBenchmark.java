package dev.weir.benchmarks.meter;

import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.servers.KafkaCluster;
import dev.weir.tools.DurationConverter;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.lag.LagMonitor;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.LoadGenerator;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Imitates a large cluster on one machine: enough workers for the two-hop exchange, replicated
 * topics behind delayed links, and processes that run only part of the time.
 */
@Command(
    name = "headroom",
    description =
        "Measure the lag of many slowed workers when steady, at a close and through a silent worker, and then the rate at which they drain a backlog.")
final class HeadroomBenchmark extends PacedScenario {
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
      description = "Left out of the figures. Default: 30s.")
  Duration warmup = Duration.ofSeconds(30);

  @Option(
      names = "--phase",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The length of each of the three live phases. Default: 30s.")
  Duration phase = Duration.ofSeconds(30);

  @Option(
      names = "--backlog",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The input that the stopped job misses; 0s omits the drain. Default: 2m.")
  Duration backlog = Duration.ofMinutes(2);

  @Option(names = "--slow-workers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int slowWorkerCount = 8;

  @Option(
      names = "--worker-pause",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Each pause of a slow worker. Default: 150ms.")
  Duration workerPause = Duration.ofMillis(150);

  @Option(
      names = "--worker-gap",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The mean time between those pauses. Default: twice --worker-pause.")
  @Nullable Duration workerGap;

  @Option(
      names = "--broker-pause",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Each pause of one broker; they fill a third of its time. Default: 150ms.")
  Duration brokerPause = Duration.ofMillis(150);

  @Option(
      names = "--link-delay",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Delays each direction of all connections to brokers. Default: 1ms.")
  Duration linkDelay = Duration.ofMillis(1);

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      description = "Default: ${DEFAULT-VALUE}.")
  String checkpointInterval = "1s";

  private long slowBrokerPid;

  HeadroomBenchmark() {
    workerCount = 20;
    partitionCount = 80;
    brokerCount = 4;
    coreCount = 20;
    rate = 300_000;
    meterCount = 4_500_000;
    skew = 0.01;
    dirtyFraction = 0.02;
  }

  @Override
  String startKafka(Testbed testbed) throws IOException, InterruptedException {
    KafkaCluster kafka = DelayedKafka.startBrokers(testbed, brokerCount, linkDelay);
    slowBrokerPid = kafka.getBroker(kafka.getBrokerCount() - 1).getPid();
    return kafka.getBootstrapServers();
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    KafkaLocation input = resolveTopic(kafka, testbed.getRunName() + "-readings");
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    Path launcher =
        checkoutDirectory == null ? Testbed.LAUNCHER : checkoutDirectory.resolve("bin/weir");
    Workload workload =
        new Workload(
            new Fleet(meterCount, partitionCount, seed, skew),
            new Schedule(Instant.parse(Schedule.DEFAULT_START), ROUND_STEP),
            dirtyFraction,
            0,
            Duration.ofDays(30));
    report
        .addValue("scenario", "headroom")
        .addValue("rate", rate)
        .addValue("workers", workerCount)
        .addValue("slow_workers", slowWorkerCount);
    List<String> flags = new ArrayList<>(clusterFlags);
    flags.addAll(
        List.of("--snapshots=" + testbed.startMinio(), "--worker-memory=2g", "--worker-cores=2"));
    LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
    try (EngineCluster cluster =
            new EngineCluster(testbed, launcher, testbed.getEngineDirectory(), workerCount, flags);
        ProcessThrottle throttle = new ProcessThrottle()) {
      cluster.submitJob(
          addEngineFlags(
              "--input=" + input,
              "--output=" + output,
              "--parallelism=" + partitionCount,
              "--checkpoint-interval=" + checkpointInterval));
      cluster.waitUntil(
          JOB_NAME, job -> job.state() == JobState.RUNNING && !job.checkpoints().isEmpty());
      for (int index = 1; index <= slowWorkerCount; index++)
        throttle.addProcess(
            cluster.findPid("worker-" + index),
            workerPause,
            Objects.requireNonNullElse(workerGap, workerPause.multipliedBy(2)));
      throttle.addProcess(slowBrokerPid, brokerPause);
      Run run = new Run(cluster, workload, input, output, report);
      long silentPid = cluster.findPid("worker-" + workerCount);
      long nextRound = measureLivePhases(run, () -> throttle.sendSignal("STOP", silentPid));
      if (!backlog.isZero()) measureDrain(run, nextRound);
      JobStatus job = cluster.getClient().getJob(JOB_NAME);
      job.recoveries().forEach(System.out::println);
      report.addValue(
          "recoveries", job.recoveries().stream().filter(each -> !each.isPlanned()).count());
    }
    testbed.verifyOutput(
        launcher, List.of("--input=" + input, "--output=" + output), secondChecker);
  }

  private record Run(
      EngineCluster cluster,
      Workload workload,
      KafkaLocation input,
      KafkaLocation output,
      Report report) {
    LagMonitor openMonitor() throws IOException {
      return new LagMonitor(input, OutputReader.openOutput(output.toString(), null));
    }
  }

  /** Returns the first round that is not written. */
  private long measureLivePhases(Run run, Runnable silenceWorker) throws Exception {
    Duration duration = warmup.plus(phase.multipliedBy(3));
    Schedule schedule = run.workload().schedule();
    long firstRound = findFirstRound(schedule, warmup.plus(phase));
    double closeSeconds = listCloseSeconds(schedule, firstRound, duration).getFirst();
    double faultSeconds = closeSeconds + phase.toSeconds();
    List<LagMonitor.Sample> samples = new ArrayList<>();
    long startMillis = System.currentTimeMillis();
    double startCpuSeconds = run.cluster().sampleCpuSeconds();
    try (LagMonitor monitor = run.openMonitor()) {
      FutureTask<Long> load = startLoad(run.workload(), firstRound, duration, run.input());
      while (!load.isDone() && monitor.getElapsedSeconds() < faultSeconds)
        samples.add(takeSample(monitor));
      silenceWorker.run();
      while (!load.isDone()) samples.add(takeSample(monitor));
      double generatorDelaySeconds =
          monitor.getElapsedSeconds() - (double) countRounds(duration) * meterCount / rate;
      do samples.add(takeSample(monitor));
      while (samples.getLast().lagSeconds() > 0);
      run.report()
          .addValue("generator_delay_seconds", generatorDelaySeconds)
          .addValue(
              "events_per_cpu_second",
              Math.round(load.get() / (run.cluster().sampleCpuSeconds() - startCpuSeconds)));
    }
    printCheckpoints(run, startMillis);
    addLag(run.report(), "steady", samples, (double) warmup.toSeconds(), closeSeconds - 1);
    addLag(run.report(), "close", samples, closeSeconds - 1, faultSeconds);
    addLag(run.report(), "silent", samples, faultSeconds, Double.POSITIVE_INFINITY);
    return firstRound + countRounds(duration);
  }

  /** The time runs from the resume to the commit that covers the backlog, under live input. */
  private void measureDrain(Run run, long firstRound) throws Exception {
    run.cluster().getClient().stopJob(JOB_NAME);
    long recordCount =
        new LoadGenerator(run.workload(), firstRound, countRounds(backlog), 0)
            .writeLoad(LoadTarget.openTarget(run.input().toString(), null, null), 0, 1, 4);
    run.cluster().resumeJob(JOB_NAME);
    long startMillis = System.currentTimeMillis();
    try (LagMonitor monitor = run.openMonitor()) {
      FutureTask<Long> load =
          startLoad(run.workload(), firstRound + countRounds(backlog), phase, run.input());
      LagMonitor.Sample sample = takeSample(monitor);
      while (sample.lagSeconds() >= sample.seconds()) sample = takeSample(monitor);
      run.report()
          .addValue("drain_seconds", sample.seconds())
          .addValue("drain_events_per_second", Math.round(recordCount / sample.seconds()));
      while (!load.isDone() || sample.lagSeconds() > 0) sample = takeSample(monitor);
      Objects.requireNonNull(load.get());
    }
    printCheckpoints(run, startMillis);
  }

  private static LagMonitor.Sample takeSample(LagMonitor monitor) throws IOException {
    LagMonitor.Sample sample = monitor.takeSample();
    if (sample.lagSeconds() > MAX_LAG.toSeconds())
      throw new IOException("The lag exceeds %d s".formatted(MAX_LAG.toSeconds()));
    return sample;
  }

  private static void addLag(
      Report report,
      String name,
      List<LagMonitor.Sample> samples,
      double fromSeconds,
      double toSeconds) {
    LagMonitor.Summary summary =
        LagMonitor.Summary.fromSamples(
            samples.stream()
                .filter(sample -> sample.seconds() >= fromSeconds && sample.seconds() < toSeconds)
                .toList());
    report.addValue(name + "_lag_p50", summary.p50()).addValue(name + "_lag_max", summary.max());
  }

  private static void printCheckpoints(Run run, long startMillis)
      throws IOException, InterruptedException {
    run.cluster().getClient().getJob(JOB_NAME).checkpoints().stream()
        .filter(checkpoint -> checkpoint.triggerEpochMillis() >= startMillis)
        .forEach(checkpoint -> Report.printCheckpoint(checkpoint, startMillis));
  }
}
