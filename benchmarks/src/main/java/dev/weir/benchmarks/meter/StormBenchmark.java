package dev.weir.benchmarks.meter;

import dev.weir.benchmarks.meter.FaultInjector.Fault;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.tools.DurationConverter;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.lag.LagMonitor;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.History;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Storm;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures lag through a backfill storm that begins when a worker and its disk are lost. By
 * default, the one survivor then has the tasks, the meters and the load of one production worker.
 */
@Command(
    name = "storm",
    description = "Lose a worker and its disk, while returning meters double a live load.")
final class StormBenchmark extends PacedScenario {
  private static final String JOB_NAME = FailureBenchmark.JOB_NAME;
  private static final String LOST_WORKER_NAME = "worker-1";
  private static final Duration WARMUP = Duration.ofSeconds(30);
  private static final Duration MAX_LAG = Duration.ofMinutes(5);

  /** The lag in this time after the fault includes its detection and the restore. */
  private static final double RECOVERY_SECONDS = 5;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The length of the storm. Default: 5m.")
  Duration duration = Duration.ofMinutes(5);

  @Option(
      names = "--aged-windows",
      paramLabel = "N",
      description = "The imported windows of each meter. Default: ${DEFAULT-VALUE}.")
  int agedWindowCount = 320;

  @Option(
      names = "--store-latency",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Added to each request to MinIO. Default: 20ms.")
  Duration storeLatency = Duration.ofMillis(20);

  @Option(
      names = "--checkout",
      paramLabel = "DIR",
      description = "Run the engine of this built checkout. Default: this one.")
  @Nullable Path checkoutDirectory;

  StormBenchmark() {
    meterCount = 234_375;
    rate = 15_625;
    partitionCount = 4;
    workerCount = 2;
    coreCount = 4;
    dirtyFraction = 0.02;
    skew = 0.01;
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    KafkaLocation input = resolveTopic(kafka, testbed.getRunName() + "-readings");
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    History history =
        new History(
            new Fleet(meterCount, partitionCount, seed, skew),
            new Schedule(Instant.parse(Schedule.DEFAULT_START), WINDOW),
            agedWindowCount);
    List<String> jobFlags =
        new ArrayList<>(addEngineFlags("--input=" + input, "--output=" + output));
    if (engineFlags.isEmpty())
      jobFlags.addAll(List.of("--parallelism=4", "--checkpoint-interval=1s"));
    report.addValue("scenario", "storm").addValue("meters", meterCount).addValue("rate", rate);
    String snapshots = testbed.startMinio();
    FailureBenchmark.importHistory(testbed, getLauncher(), snapshots, history, jobFlags, report);
    jobFlags.add("--from-import=" + FailureBenchmark.IMPORT_NAME);
    testbed.delayMinio(storeLatency);
    try (EngineCluster cluster = startCluster(testbed, snapshots)) {
      LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
      cluster.submitJob(jobFlags);
      cluster.waitUntil(
          JOB_NAME, job -> job.state() == JobState.RUNNING && !job.checkpoints().isEmpty());
      FailureBenchmark.awaitLocalCopies(cluster, report);
      Storm storm = new Storm(countRounds(WARMUP), countRounds(duration), Storm.NONE.span());
      Workload workload =
          Workload.continueHistory(history, dirtyFraction, /* lateFraction= */ 0.001);
      try (LagMonitor monitor =
          new LagMonitor(input, OutputReader.openOutput(output.toString(), null))) {
        measureLoad(
            testbed,
            cluster,
            monitor,
            startLoad(workload.withStorm(storm), 0, WARMUP.plus(duration), input),
            report);
      }
    }
    testbed.verifyOutput(
        List.of("--input=" + input, "--output=" + output, "--history=" + history), secondChecker);
  }

  private EngineCluster startCluster(Testbed testbed, String snapshots)
      throws IOException, InterruptedException {
    List<String> flags = new ArrayList<>(clusterFlags);
    flags.addAll(
        List.of(
            "--snapshots=" + snapshots,
            "--worker-memory=4g",
            "--worker-cores=2",
            "--fault-trigger=" + testbed.getRunDirectory().resolve("fault")));
    return new EngineCluster(
        testbed, getLauncher(), testbed.getEngineDirectory(), workerCount, flags);
  }

  private Path getLauncher() {
    return checkoutDirectory == null ? Testbed.LAUNCHER : checkoutDirectory.resolve("bin/weir");
  }

  private void measureLoad(
      Testbed testbed,
      EngineCluster cluster,
      LagMonitor monitor,
      FutureTask<Long> load,
      Report report)
      throws Exception {
    // The fault follows the arming by up to an interval, and so coincides with the storm's start.
    double armingSeconds = monitor.getElapsedSeconds() + (double) WARMUP.toSeconds() - 1;
    FaultInjector injector =
        new FaultInjector(
            testbed.getRunDirectory().resolve("fault." + LOST_WORKER_NAME),
            cluster,
            LOST_WORKER_NAME,
            List.of(Fault.STOP),
            armingSeconds);
    long startEpochMillis = System.currentTimeMillis();
    double startCpuSeconds = cluster.sampleCpuSeconds();
    long startDiskBytes = cluster.measureDiskBytes();
    List<LagMonitor.Sample> samples = new ArrayList<>();
    for (boolean isPublished = false; !isPublished; ) {
      boolean isLoadWritten = load.isDone();
      LagMonitor.Sample sample = monitor.takeSample();
      if (!samples.isEmpty() && sample.checkpoint() != samples.getLast().checkpoint()) {
        System.out.printf(
            Locale.ROOT,
            "t=%.1f lag_before=%.1f disk_growth_mb=%d%n",
            sample.seconds(),
            samples.getLast().lagSeconds(),
            (cluster.measureDiskBytes() - startDiskBytes) / 1_000_000);
      }
      samples.add(sample);
      injector.advanceTo(sample.seconds());
      if (sample.lagSeconds() > MAX_LAG.toSeconds())
        throw new IOException("The lag exceeds %d s".formatted(MAX_LAG.toSeconds()));
      isPublished = isLoadWritten && sample.lagSeconds() == 0;
    }
    JobStatus job = cluster.getClient().getJob(JOB_NAME);
    job.checkpoints().forEach(checkpoint -> Report.printCheckpoint(checkpoint, startEpochMillis));
    job.recoveries().forEach(System.out::println);
    double faultSeconds = injector.getFaultSeconds().getFirst();
    LagMonitor.Summary storm = summarizeLag(samples, faultSeconds);
    report
        .addThroughput(
            load.get(), samples.getLast().seconds(), cluster.sampleCpuSeconds() - startCpuSeconds)
        .addValue("state_bytes", job.checkpoints().getLast().stateByteCount())
        .addValue("storm_lag_p50", storm.p50())
        .addValue("storm_lag_max", storm.max())
        .addValue(
            "lag_max_after_recovery", summarizeLag(samples, faultSeconds + RECOVERY_SECONDS).max());
  }

  private static LagMonitor.Summary summarizeLag(
      List<LagMonitor.Sample> samples, double fromSeconds) {
    return LagMonitor.Summary.fromSamples(
        samples.stream().filter(sample -> sample.seconds() >= fromSeconds).toList());
  }
}
