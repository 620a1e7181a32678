package dev.weir.benchmarks.meter;

import dev.weir.api.ConfigurationException;
import dev.weir.benchmarks.meter.FaultInjector.Fault;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import dev.weir.tools.DurationConverter;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.lag.LagMonitor;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.History;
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
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures lag under a paced load, before and through the loss of a worker and its disk. The worker
 * is lost when it has uploaded a checkpoint and not yet acknowledged it, so a whole interval is
 * replayed.
 */
@Command(
    name = "failure",
    description = "Hold a live load on a cluster with MinIO, and lose a worker just before a save.")
final class FailureBenchmark extends PacedScenario {
  static final String JOB_NAME = "meter";
  static final String IMPORT_NAME = "history";
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration DOWNLOAD_IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** The samples that count toward a close. Its checkpoint may cover records from before it. */
  private static final double SECONDS_BEFORE_CLOSE = 1;

  private static final double SECONDS_AFTER_CLOSE = 30;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The length of the load. Default: 5m.")
  Duration duration = Duration.ofMinutes(5);

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Left out of the steady figures. Default: 30s.")
  Duration warmup = Duration.ofSeconds(30);

  @Option(
      names = "--close-after",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "When all meters' windows first close; then every 60 rounds. Default: 45s.")
  Duration closeDelay = Duration.ofSeconds(45);

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      description = "Default: ${DEFAULT-VALUE}.")
  String workerMemory = "8g";

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      split = ",",
      description =
          "none, kill (SIGKILL; the default), stop (SIGSTOP), or several, about 30 s apart.")
  List<Fault> faults = List.of(Fault.KILL);

  @Option(
      names = "--operation",
      paramLabel = "OPERATION",
      split = ",",
      description =
          "restart (all workers in turn), rescale (by a quarter and back), upgrade or leader (SIGSTOP). They follow the faults, or --fault-after.")
  List<OperationDriver.Operation> operations = List.of();

  @Option(
      names = "--fault-after",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Default: two thirds of --duration.")
  @Nullable Duration faultDelay;

  @Option(names = "--fault-worker", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  String faultWorkerName = "worker-1";

  @Option(
      names = "--aged-windows",
      paramLabel = "N",
      description = "First import this many windows of each meter.")
  int agedWindowCount;

  @Option(
      names = "--late",
      paramLabel = "FRACTION",
      description = "The fraction of extra readings that are late, spread over the aged windows.")
  double lateFraction;

  @Option(
      names = "--save-aged",
      paramLabel = "DIR",
      description =
          "Only import the state, and keep the servers' and workers' data in this new directory.")
  @Nullable Path savedImageDirectory;

  @Option(
      names = "--from-aged",
      paramLabel = "DIR",
      description =
          "Start from a copy of --save-aged. Repeat its --meters, --aged-windows, --skew and --seed.")
  @Nullable Path imageDirectory;

  @Option(
      names = "--link-delay",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Delays each direction of all connections to the store, and to 3 or more brokers with replicated topics. Default: none.")
  Duration linkDelay = Duration.ZERO;

  @Option(
      names = "--checkout",
      paramLabel = "DIR",
      description = "Run the engine of this built checkout. Default: this one.")
  @Nullable Path checkoutDirectory;

  /** The samples of a run. {@code faultSeconds} and {@code closeSeconds} are on their clock. */
  private record Measurement(
      List<LagMonitor.Sample> samples,
      long startEpochMillis,
      List<Double> faultSeconds,
      List<Double> closeSeconds,
      List<OperationDriver.Span> spans,
      long eventCount,
      double cpuSeconds) {
    double getFaultSeconds(int index) {
      if (index < faultSeconds.size()) return faultSeconds.get(index);
      return spans.isEmpty()
          ? Double.POSITIVE_INFINITY
          : toSeconds(spans.getFirst().startEpochMillis());
    }

    List<LagMonitor.Sample> selectSamples(double fromSeconds, double toSeconds) {
      return samples.stream()
          .filter(sample -> sample.seconds() >= fromSeconds && sample.seconds() < toSeconds)
          .toList();
    }

    boolean isInClose(LagMonitor.Sample sample) {
      return closeSeconds.stream()
          .map(seconds -> sample.seconds() - seconds)
          .anyMatch(age -> age >= -SECONDS_BEFORE_CLOSE && age < SECONDS_AFTER_CLOSE);
    }

    double toSeconds(long epochMillis) {
      return (epochMillis - startEpochMillis) / 1e3;
    }
  }

  @Override
  Testbed createTestbed(CoreLayout cores) throws IOException, InterruptedException {
    faults = faults.stream().filter(fault -> fault != Fault.NONE).toList();
    if ((savedImageDirectory != null || imageDirectory != null)
        && (agedWindowCount == 0 || brokerCount > 1 || linkDelay.isPositive())) {
      throw new ConfigurationException(
          "--save-aged and --from-aged need --aged-windows, one broker and no --link-delay");
    }
    if (savedImageDirectory != null) return Testbed.createImage(savedImageDirectory, cores);
    if (imageDirectory != null)
      return Testbed.copyImage(imageDirectory, keptDirectory != null, cores);
    return super.createTestbed(cores);
  }

  @Override
  String startKafka(Testbed testbed) throws IOException, InterruptedException {
    return linkDelay.isZero()
        ? super.startKafka(testbed)
        : DelayedKafka.startBrokers(testbed, brokerCount, linkDelay).getBootstrapServers();
  }

  private Path getLauncher() {
    return checkoutDirectory == null ? Testbed.LAUNCHER : checkoutDirectory.resolve("bin/weir");
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    KafkaLocation input = resolveTopic(kafka, testbed.getRunName() + "-readings");
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    Fleet fleet = new Fleet(meterCount, partitionCount, seed, skew);
    Instant start = Instant.parse(Schedule.DEFAULT_START);
    List<String> jobFlags =
        new ArrayList<>(addEngineFlags("--input=" + input, "--output=" + output));
    List<String> verifyFlags = new ArrayList<>(List.of("--input=" + input, "--output=" + output));
    report
        .addValue("scenario", "failure")
        .addValue("meters", meterCount)
        .addValue("rate", rate)
        .addValue("workers", workerCount);
    report
        .addValue("faults", faults)
        .addValue("aged_windows", (long) agedWindowCount * meterCount)
        .addValue("late", lateFraction);

    String snapshots = testbed.startMinio();
    if (linkDelay.isPositive()) testbed.delayMinio(linkDelay.multipliedBy(2));
    try (EngineCluster cluster = startCluster(testbed, snapshots)) {
      Workload workload =
          new Workload(
              fleet,
              new Schedule(start, ROUND_STEP),
              dirtyFraction,
              lateFraction,
              Duration.ofDays(30));
      if (agedWindowCount > 0) {
        History history = new History(fleet, new Schedule(start, WINDOW), agedWindowCount);
        if (imageDirectory == null) {
          importHistory(testbed, getLauncher(), snapshots, history, jobFlags, report);
          jobFlags.add("--from-import=" + IMPORT_NAME);
        }
        verifyFlags.add("--history=" + history);
        workload = Workload.continueHistory(history, dirtyFraction, lateFraction);
      }
      if (imageDirectory == null) {
        LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
        cluster.submitJob(jobFlags);
      }
      cluster.waitUntil(
          JOB_NAME, job -> job.state() == JobState.RUNNING && !job.checkpoints().isEmpty());
      if (agedWindowCount > 0 && imageDirectory == null) {
        awaitLocalCopies(cluster, report);
      }
      if (savedImageDirectory != null) {
        report.addValue(
            "state_bytes",
            cluster.getClient().getJob(JOB_NAME).checkpoints().getLast().stateByteCount());
        return;
      }
      Measurement measurement = applyLoad(testbed, cluster, workload, input, output);
      reportFigures(measurement, cluster.getClient().getJob(JOB_NAME), report);
    }
    testbed.verifyOutput(verifyFlags, secondChecker);
  }

  private EngineCluster startCluster(Testbed testbed, String snapshots)
      throws IOException, InterruptedException {
    List<String> flags = new ArrayList<>(clusterFlags);
    flags.addAll(
        List.of(
            "--coordinators=2",
            "--snapshots=" + snapshots,
            "--worker-memory=" + workerMemory,
            "--fault-trigger=" + testbed.getRunDirectory().resolve("fault")));
    return new EngineCluster(
        testbed, getLauncher(), testbed.getEngineDirectory(), workerCount, flags);
  }

  /** Passes only those of {@code jobFlags} on which the import depends. */
  static void importHistory(
      Testbed testbed, String snapshots, History history, List<String> jobFlags, Report report)
      throws IOException, InterruptedException {
    importHistory(testbed, Testbed.LAUNCHER, snapshots, history, jobFlags, report);
  }

  static void importHistory(
      Testbed testbed,
      Path launcher,
      String snapshots,
      History history,
      List<String> jobFlags,
      Report report)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "state",
                "import",
                JOB_NAME,
                "--snapshots=" + snapshots,
                "--name=" + IMPORT_NAME,
                "--totals=" + history,
                "--windows=" + history));
    Pattern.compile("--(input|output|parallelism|time-zone|retention)[= ]\\S+")
        .matcher(String.join(" ", jobFlags))
        .results()
        .forEach(flag -> arguments.add(flag.group().replace(' ', '=')));
    long startNanos = System.nanoTime();
    testbed.runEngineCommand(launcher, arguments);
    report.addValue("import_seconds", (System.nanoTime() - startNanos) / 1e9);
  }

  /**
   * Waits until the workers' disks hold the state, as in a job that has run for days, or have not
   * grown for longer than a worker delays its background downloads.
   */
  static void awaitLocalCopies(EngineCluster cluster, Report report)
      throws IOException, InterruptedException {
    long stateBytes = cluster.getClient().getJob(JOB_NAME).checkpoints().getLast().stateByteCount();
    long startNanos = System.nanoTime();
    long growthNanos = startNanos;
    long diskBytes = 0;
    while (diskBytes < stateBytes * 0.99
        && System.nanoTime() - growthNanos < DOWNLOAD_IDLE_TIMEOUT.toNanos()) {
      Thread.sleep(Duration.ofSeconds(2));
      long bytes = cluster.measureDiskBytes();
      if (bytes > diskBytes) growthNanos = System.nanoTime();
      diskBytes = Math.max(diskBytes, bytes);
    }
    report
        .addValue("download_seconds", (System.nanoTime() - startNanos) / 1e9)
        .addValue("local_bytes", diskBytes);
  }

  /** Samples the lag until the whole load is written and published. */
  private Measurement applyLoad(
      Testbed testbed,
      EngineCluster cluster,
      Workload workload,
      KafkaLocation input,
      KafkaLocation output)
      throws Exception {
    long firstRound = findFirstRound(workload.schedule(), closeDelay);
    FaultInjector injector =
        new FaultInjector(
            testbed.getRunDirectory().resolve("fault." + faultWorkerName),
            cluster,
            faultWorkerName,
            faults,
            (double)
                (faultDelay == null ? duration.multipliedBy(2).dividedBy(3) : faultDelay)
                    .toSeconds());
    OperationDriver driver = new OperationDriver(cluster, operations);
    List<LagMonitor.Sample> samples = new ArrayList<>();
    try (LagMonitor monitor =
        new LagMonitor(input, OutputReader.openOutput(output.toString(), null))) {
      long startEpochMillis =
          System.currentTimeMillis() - (long) (monitor.getElapsedSeconds() * 1e3);
      double startCpuSeconds = cluster.sampleCpuSeconds();
      double loadSeconds = monitor.getElapsedSeconds();
      List<Double> closeSeconds =
          listCloseSeconds(workload.schedule(), firstRound, duration).stream()
              .map(seconds -> loadSeconds + seconds)
              .toList();
      FutureTask<Long> load = startLoad(workload, firstRound, duration, input);
      while (true) {
        boolean isLoadWritten = load.isDone();
        LagMonitor.Sample sample = monitor.takeSample();
        if (!samples.isEmpty() && sample.checkpoint() != samples.getLast().checkpoint()) {
          System.out.printf(
              Locale.ROOT,
              "t=%.1f checkpoint=%d lag_before=%.1f%n",
              sample.seconds(),
              sample.checkpoint(),
              samples.getLast().lagSeconds());
        }
        samples.add(sample);
        double cpuSeconds = cluster.sampleCpuSeconds() - startCpuSeconds;
        injector.advanceTo(sample.seconds());
        if (injector.isDone(sample.seconds())) driver.ensureStarted();
        if (isLoadWritten && sample.lagSeconds() == 0)
          return new Measurement(
              samples,
              startEpochMillis,
              injector.getFaultSeconds(),
              closeSeconds,
              driver.getSpans(),
              load.get(),
              cpuSeconds);
        if (sample.lagSeconds() > CATCH_UP_TIMEOUT.toSeconds()) {
          throw new IOException(
              "The lag exceeds %d s: %s"
                  .formatted(
                      CATCH_UP_TIMEOUT.toSeconds(),
                      cluster.getClient().getJob(JOB_NAME).message()));
        }
      }
    }
  }

  private void reportFigures(Measurement measurement, JobStatus job, Report report)
      throws IOException {
    double faultSeconds = measurement.getFaultSeconds(0);
    double warmupSeconds = (double) warmup.toSeconds();
    Map<Boolean, List<LagMonitor.Sample>> samplesByClose =
        measurement.selectSamples(warmupSeconds, faultSeconds).stream()
            .collect(Collectors.partitioningBy(measurement::isInClose));
    LagMonitor.Summary steady =
        LagMonitor.Summary.fromSamples(Objects.requireNonNull(samplesByClose.get(false)));
    List<LagMonitor.Sample> closeSamples = Objects.requireNonNull(samplesByClose.get(true));
    report.addThroughput(
        measurement.eventCount(),
        measurement.samples().getLast().seconds(),
        measurement.cpuSeconds());
    report.addCheckpoints(
        job.checkpoints().stream()
            .filter(
                checkpoint ->
                    measurement.toSeconds(checkpoint.triggerEpochMillis()) >= warmupSeconds
                        && measurement.toSeconds(checkpoint.triggerEpochMillis()) < faultSeconds)
            .toList());
    List<RecoveryStatus> recoveries =
        job.recoveries().stream()
            .filter(recovery -> measurement.toSeconds(recovery.epochMillis()) > 0)
            .toList();
    job.checkpoints()
        .forEach(checkpoint -> Report.printCheckpoint(checkpoint, measurement.startEpochMillis()));
    recoveries.forEach(System.out::println);
    // Between two faults, a planned restart gives the restarted worker its tasks back.
    long plannedCount = recoveries.stream().filter(RecoveryStatus::isPlanned).count();
    report
        .addValue("recoveries", recoveries.size() - plannedCount)
        .addValue("planned_restarts", plannedCount)
        .addValue("steady_lag_p50", steady.p50())
        .addValue("steady_lag_p99", steady.p99())
        .addValue("steady_lag_max", steady.max());
    if (!closeSamples.isEmpty())
      report.addValue("close_lag_max", LagMonitor.Summary.fromSamples(closeSamples).max());
    for (OperationDriver.Span span : measurement.spans())
      report.addValue(
          span.operation().name().toLowerCase(Locale.ROOT) + "_lag_max",
          LagMonitor.Summary.fromSamples(
                  measurement.selectSamples(
                      measurement.toSeconds(span.startEpochMillis()),
                      measurement.toSeconds(span.endEpochMillis())))
              .max());
    for (int index = 0; index < faults.size(); index++) {
      double fromSeconds = measurement.getFaultSeconds(index);
      String name = faults.get(index).name().toLowerCase(Locale.ROOT);
      RecoveryStatus recovery =
          recoveries.stream()
              .filter(candidate -> measurement.toSeconds(candidate.epochMillis()) > fromSeconds - 1)
              .filter(candidate -> !candidate.isPlanned() && candidate.durationMillis() >= 0)
              .findFirst()
              .orElseThrow(
                  () ->
                      new IOException(
                          "The fault %s caused no recovery before the load ended".formatted(name)));
      report.addValue(
          name + "_to_running_seconds",
          measurement.toSeconds(recovery.epochMillis() + recovery.durationMillis()) - fromSeconds);
      report.addValue(
          name + "_lag_max",
          LagMonitor.Summary.fromSamples(
                  measurement.selectSamples(fromSeconds, measurement.getFaultSeconds(index + 1)))
              .max());
    }
  }
}
