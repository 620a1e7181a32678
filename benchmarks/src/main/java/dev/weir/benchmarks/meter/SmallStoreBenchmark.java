package dev.weir.benchmarks.meter;

import dev.weir.benchmarks.alignment.LinkProxy;
import dev.weir.benchmarks.alignment.RateLimit;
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
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures lag while moved tasks and verifications read from a store with little spare capacity. By
 * default, each worker has the load and the share of the store that it has in the test on 200
 * workers, whose store carries 200 MB or 1,700 requests a second.
 */
@Command(
    name = "small-store",
    description = "Move tasks and verify the state, on a store with little spare capacity.")
final class SmallStoreBenchmark extends PacedScenario {
  private static final String JOB_NAME = FailureBenchmark.JOB_NAME;
  private static final Duration WARMUP = Duration.ofSeconds(20);
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(12);
  private static final Duration MAX_LAG = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STORE_LATENCY = Duration.ofMillis(4);
  private static final int REQUEST_COST_BYTES = 120_000;

  enum Step {
    STEADY,
    UPGRADE,
    SAVEPOINT,
    /** SIGKILL to a third of the workers, which lose their disks. */
    LOSE,
    /** Starts the lost workers, which get tasks again. */
    RETURN,
    /** SIGTERM to a sixth of the workers, which start again once they have exited. */
    RESTART,
    /** All workers start again on empty disks. The steps that follow have cold caches. */
    EMPTY
  }

  @Option(
      names = "--step",
      paramLabel = "STEP",
      split = ",",
      description = "Default: steady,upgrade,restart,lose,return. Also: savepoint, empty.")
  List<Step> steps = List.of(Step.STEADY, Step.UPGRADE, Step.RESTART, Step.LOSE, Step.RETURN);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The length of the load, which must cover all steps. Default: 3m.")
  Duration duration = Duration.ofMinutes(3);

  @Option(
      names = "--aged-windows",
      paramLabel = "N",
      description = "The imported windows of each meter. Default: ${DEFAULT-VALUE}.")
  int agedWindowCount = 192;

  @Option(
      names = "--store-megabytes-per-second",
      paramLabel = "N",
      description = "For both directions together; a request costs 0.12 MB. Default: 12.")
  double storeMegabytesPerSecond = 12;

  @Option(
      names = "--checkout",
      paramLabel = "DIR",
      description = "Run the engine of this built checkout. Default: this one.")
  @Nullable Path checkoutDirectory;

  private double stepMaxLagSeconds;

  SmallStoreBenchmark() {
    meterCount = 180_000;
    rate = 12_000;
    partitionCount = 12;
    workerCount = 12;
    coreCount = 5;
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
      jobFlags.addAll(List.of("--parallelism=" + workerCount * 5 / 2, "--checkpoint-interval=1s"));
    report.addValue("scenario", "small-store").addValue("workers", workerCount);
    String snapshots = testbed.startMinio();
    FailureBenchmark.importHistory(testbed, getLauncher(), snapshots, history, jobFlags, report);
    jobFlags.add("--from-import=" + FailureBenchmark.IMPORT_NAME);
    RateLimit storeLimit = new RateLimit(Double.POSITIVE_INFINITY);
    LinkProxy store = testbed.delayMinio(STORE_LATENCY);
    store.setLimitSelector((_, _) -> List.of(storeLimit));
    store.setRequestCost(REQUEST_COST_BYTES);
    try (EngineCluster cluster = startCluster(testbed, snapshots)) {
      LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
      cluster.submitJob(jobFlags);
      cluster.waitUntil(
          JOB_NAME, job -> job.state() == JobState.RUNNING && !job.checkpoints().isEmpty());
      FailureBenchmark.awaitLocalCopies(cluster, report);
      storeLimit.setRate(storeMegabytesPerSecond * 1e6);
      Workload workload =
          Workload.continueHistory(history, dirtyFraction, /* lateFraction= */ 0.001);
      long startEpochMillis = System.currentTimeMillis();
      FutureTask<Long> load = startLoad(workload, 0, duration, input);
      FutureTask<Boolean> driver = new FutureTask<>(() -> runSteps(cluster, store, report));
      Thread.ofPlatform().daemon().name("steps").start(driver);
      try (LagMonitor monitor =
          new LagMonitor(input, OutputReader.openOutput(output.toString(), null))) {
        sampleLag(monitor, load, store);
      }
      JobStatus job = cluster.getClient().getJob(JOB_NAME);
      job.checkpoints().forEach(checkpoint -> Report.printCheckpoint(checkpoint, startEpochMillis));
      job.recoveries().forEach(System.out::println);
      boolean hasEndedInTime = driver.isDone();
      driver.get(); // A step may be starting processes, which must end with the cluster.
      if (!hasEndedInTime)
        throw new IOException("The load ended before the last step; raise --duration");
      report
          .addValue("state_bytes", job.checkpoints().getLast().stateByteCount())
          .addValue(
              "recoveries", job.recoveries().stream().filter(each -> !each.isPlanned()).count());
    }
    testbed.verifyOutput(
        List.of("--input=" + input, "--output=" + output, "--history=" + history), secondChecker);
  }

  private EngineCluster startCluster(Testbed testbed, String snapshots)
      throws IOException, InterruptedException {
    List<String> flags = new ArrayList<>(clusterFlags);
    flags.addAll(List.of("--snapshots=" + snapshots, "--worker-memory=1g", "--worker-cores=1"));
    return new EngineCluster(
        testbed, getLauncher(), testbed.getEngineDirectory(), workerCount, flags);
  }

  private Path getLauncher() {
    return checkoutDirectory == null ? Testbed.LAUNCHER : checkoutDirectory.resolve("bin/weir");
  }

  private void sampleLag(LagMonitor monitor, FutureTask<Long> load, LinkProxy store)
      throws Exception {
    LagMonitor.Sample previous = monitor.takeSample();
    for (boolean isPublished = false; !isPublished; ) {
      boolean isLoadWritten = load.isDone();
      LagMonitor.Sample sample = monitor.takeSample();
      if (sample.checkpoint() != previous.checkpoint())
        System.out.printf(
            Locale.ROOT,
            "t=%.1f lag_before=%.1f store_reads=%d store_mb=%d%n",
            sample.seconds(),
            previous.lagSeconds(),
            store.getReadRequestCount(),
            store.getForwardedByteCount() / 1_000_000);
      previous = sample;
      recordLag(sample.lagSeconds());
      if (sample.lagSeconds() > MAX_LAG.toSeconds())
        throw new IOException("The lag exceeds %d s".formatted(MAX_LAG.toSeconds()));
      isPublished = isLoadWritten && sample.lagSeconds() == 0;
    }
  }

  private synchronized void recordLag(double lagSeconds) {
    stepMaxLagSeconds = Math.max(stepMaxLagSeconds, lagSeconds);
  }

  private synchronized double takeMaxLag() {
    double lagSeconds = stepMaxLagSeconds;
    stepMaxLagSeconds = 0;
    return lagSeconds;
  }

  private boolean runSteps(EngineCluster cluster, LinkProxy store, Report report)
      throws IOException, InterruptedException {
    Thread.sleep(WARMUP);
    var _ = takeMaxLag();
    for (Step step : steps) {
      String name = step.name().toLowerCase(Locale.ROOT);
      System.out.printf("%s %s%n", Instant.now(), name);
      long startNanos = System.nanoTime();
      long startReadCount = store.getReadRequestCount();
      runStep(step, cluster);
      report.addValue(name + "_seconds", (System.nanoTime() - startNanos) / 1e9);
      Thread.sleep(SETTLING_DURATION);
      report
          .addValue(name + "_lag_max", takeMaxLag())
          .addValue(name + "_reads", store.getReadRequestCount() - startReadCount);
    }
    return true;
  }

  private void runStep(Step step, EngineCluster cluster) throws IOException, InterruptedException {
    switch (step) {
      case STEADY -> {}
      case UPGRADE -> cluster.runCommand("upgrade", JOB_NAME, "--kafka-reader=direct");
      case SAVEPOINT -> cluster.runCommand("savepoint", JOB_NAME);
      case LOSE -> loseWorkers(cluster, workerCount / 3);
      case EMPTY -> {
        loseWorkers(cluster, workerCount);
        restoreWorkers(cluster);
      }
      case RETURN -> restoreWorkers(cluster);
      case RESTART -> {
        stopWorkers(cluster, listLastWorkers(workerCount / 6), /* isForced= */ false);
        restoreWorkers(cluster);
      }
    }
  }

  private void loseWorkers(EngineCluster cluster, int count) throws IOException {
    List<String> names = listLastWorkers(count);
    stopWorkers(cluster, names, /* isForced= */ true);
    for (String name : names) cluster.detachDisk(name);
  }

  private List<String> listLastWorkers(int count) {
    return IntStream.range(0, count).mapToObj(index -> "worker-" + (workerCount - index)).toList();
  }

  private static void stopWorkers(EngineCluster cluster, List<String> names, boolean isForced)
      throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (String name : names) processes.add(ProcessHandle.of(cluster.findPid(name)).orElseThrow());
    processes.forEach(isForced ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    processes.forEach(process -> process.onExit().join());
  }

  /** Returns when all workers run tasks. */
  private void restoreWorkers(EngineCluster cluster) throws IOException, InterruptedException {
    cluster.startProcesses();
    while (cluster.getClient().getStatus().workers().stream()
            .filter(worker -> worker.taskCount() > 0)
            .count()
        < workerCount) Thread.sleep(POLL_INTERVAL);
  }
}
