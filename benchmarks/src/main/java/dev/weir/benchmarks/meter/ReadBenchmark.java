package dev.weir.benchmarks.meter;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.http.ApiTokens;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.tools.DurationConverter;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.lag.LagMonitor;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.History;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import dev.weir.tools.verify.ReadChecker;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures reads of state, and the lag beside them, under a paced load. One run has several phases
 * with different read loads, so that they compare on the same processes.
 */
@Command(name = "reads", description = "Read meters over HTTP while a cluster holds a live load.")
final class ReadBenchmark extends PacedScenario {
  private static final String JOB_NAME = "meter";
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  @Option(
      names = "--phase",
      paramLabel = "RATE[:WINDOWS]",
      split = ",",
      description = "Reads per second, and windows of history in each. Default: ${DEFAULT-VALUE}.")
  List<String> phases = List.of("0", "50000", "3000:96", "120000");

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The length of each phase. Default: 30s.")
  Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The reads before each phase. Default: 15s.")
  Duration warmup = Duration.ofSeconds(15);

  @Option(
      names = "--aged-windows",
      paramLabel = "N",
      description = "First import this many windows of each meter. Default: ${DEFAULT-VALUE}.")
  int agedWindowCount = 96;

  private record Phase(int readRate, int windowCount) {
    static Phase parsePhase(String text) {
      if (!text.matches("\\d{1,7}(:\\d{1,4})?"))
        throw new ConfigurationException(
            "Invalid --phase=%s: expected RATE[:WINDOWS]".formatted(text));
      String[] parts = (text + ":0").split(":", -1);
      return new Phase(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    List<Phase> parsedPhases = phases.stream().map(Phase::parsePhase).toList();
    KafkaLocation input = resolveTopic(kafka, testbed.getRunName() + "-readings");
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    Fleet fleet = new Fleet(meterCount, partitionCount, seed, skew);
    History history =
        new History(
            fleet, new Schedule(Instant.parse(Schedule.DEFAULT_START), WINDOW), agedWindowCount);
    Workload workload = Workload.continueHistory(history, dirtyFraction, 0);
    List<String> jobFlags =
        new ArrayList<>(
            addEngineFlags(
                "--input=" + input, "--output=" + output, "--checkpoint-interval=200ms"));
    report
        .addValue("scenario", "reads")
        .addValue("meters", meterCount)
        .addValue("rate", rate)
        .addValue("workers", workerCount)
        .addValue("aged_windows", (long) agedWindowCount * meterCount);
    String snapshots = testbed.startMinio();
    List<String> flags = new ArrayList<>(clusterFlags);
    flags.addAll(List.of("--snapshots=" + snapshots, "--worker-memory=8g"));
    ReadChecker checker = new ReadChecker();
    try (EngineCluster cluster = new EngineCluster(testbed, workerCount, flags)) {
      FailureBenchmark.importHistory(testbed, snapshots, history, jobFlags, report);
      jobFlags.add("--from-import=" + FailureBenchmark.IMPORT_NAME);
      LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
      cluster.submitJob(jobFlags);
      cluster.waitUntil(
          JOB_NAME, job -> job.state() == JobState.RUNNING && !job.checkpoints().isEmpty());
      FailureBenchmark.awaitLocalCopies(cluster, report);
      ClusterDirectory directory = new ClusterDirectory(testbed.getEngineDirectory());
      ReadLoad.Target target =
          new ReadLoad.Target(
              cluster.getClient().getReadRoutes(JOB_NAME),
              new ApiTokens(ClusterCredentials.loadCredentials(directory.getCredentialsDirectory()))
                  .getReadToken(),
              fleet,
              Instant.ofEpochMilli(workload.schedule().computeTimestamp(0)),
              checker);
      FutureTask<Long> load =
          startLoad(
              workload,
              0,
              duration.plus(warmup).plusSeconds(1).multipliedBy(parsedPhases.size()),
              input);
      try (LagMonitor monitor =
          new LagMonitor(input, OutputReader.openOutput(output.toString(), null))) {
        List<String> results = new ArrayList<>();
        for (Phase phase : parsedPhases) {
          // Another kind of read makes the JIT compile the path again.
          System.out.println("Warm-up: " + runPhase(phase, warmup, target, cluster, monitor));
          results.add(runPhase(phase, duration, target, cluster, monitor));
        }
        load.get();
        for (double lag = 1; lag > 0; lag = monitor.takeSample().lagSeconds()) {
          if (lag > CATCH_UP_TIMEOUT.toSeconds())
            throw new IOException("The lag exceeds %d s".formatted(CATCH_UP_TIMEOUT.toSeconds()));
        }
        results.forEach(System.out::println);
      }
    }
    report.addValue(
        "checked_reads", checker.checkAnswers(OutputReader.openOutput(output.toString(), null)));
    testbed.verifyOutput(
        List.of("--input=" + input, "--output=" + output, "--history=" + history), secondChecker);
  }

  /** Returns the figures of the phase as JSON. */
  private String runPhase(
      Phase phase,
      Duration length,
      ReadLoad.Target target,
      EngineCluster cluster,
      LagMonitor monitor)
      throws Exception {
    Report report =
        new Report()
            .addValue("read_rate", phase.readRate())
            .addValue("windows", phase.windowCount());
    ReadLoad reads = new ReadLoad(target, phase.readRate(), phase.windowCount(), length);
    CpuSample startCpu = CpuSample.readSample(cluster.listProcesses());
    reads.startReads();
    List<LagMonitor.Sample> samples = new ArrayList<>();
    for (long endNanos = System.nanoTime() + length.toNanos(); System.nanoTime() - endNanos < 0; )
      samples.add(monitor.takeSample());
    reads.finishReads(report);
    CpuSample cpu = CpuSample.readSample(cluster.listProcesses()).subtractSample(startCpu);
    LagMonitor.Summary lag = LagMonitor.Summary.fromSamples(samples);
    return report
        .addValue("lag_p50", lag.p50())
        .addValue("lag_max", lag.max())
        .addValue("engine_cores", cpu.getSeconds() / (double) length.toSeconds())
        .addValue("kernel_cores", cpu.kernelSeconds() / (double) length.toSeconds())
        .formatJson();
  }
}
