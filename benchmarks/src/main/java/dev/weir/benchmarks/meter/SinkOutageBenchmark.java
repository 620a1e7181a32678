package dev.weir.benchmarks.meter;

import dev.weir.runtime.control.JobStatus;
import dev.weir.servers.PostgresServer;
import dev.weir.tools.DurationConverter;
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
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Sends the bills to PostgreSQL and all other streams to Kafka, and pauses PostgreSQL under a live
 * load. Measures Kafka's lag in each phase, and how soon PostgreSQL has what it missed.
 */
@Command(
    name = "sinks",
    description = "Measure one sink's lag while another is down and catches up.")
final class SinkOutageBenchmark extends PacedScenario {
  private static final String JOB_NAME = "meter";

  @Option(
      names = "--phase",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "The warm-up, the outage and the load after it each take this long. Default: 60s.")
  Duration phase = Duration.ofSeconds(60);

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    report.addValue("scenario", "sinks").addValue("meters", meterCount).addValue("rate", rate);
    KafkaLocation input = resolveTopic(kafka, testbed.getRunName() + "-readings");
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    PostgresServer postgres = testbed.startPostgres();
    List<String> locations =
        List.of(
            "--input=" + input,
            "--output=" + output,
            "--output=billing=postgresql://%s@127.0.0.1:%d/postgres"
                .formatted(postgres.getUser(), postgres.getPort()));
    LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
    EngineCluster cluster = new EngineCluster(testbed, workerCount, clusterFlags);
    cluster.submitJob(
        Stream.concat(locations.stream(), addEngineFlags("--checkpoint-interval=1s").stream())
            .toList());
    Workload workload =
        new Workload(
            new Fleet(meterCount, partitionCount, seed, skew),
            new Schedule(Instant.parse(Schedule.DEFAULT_START), ROUND_STEP),
            dirtyFraction,
            0,
            Duration.ZERO);
    FutureTask<Long> load = startLoad(workload, 0, phase.multipliedBy(3), input);
    Thread.sleep(phase.dividedBy(2));
    try (LagMonitor monitor =
        new LagMonitor(input, OutputReader.openOutput(output.toString(), null))) {
      measureLag(monitor, "steady", createTimer(phase.dividedBy(2)), report);
      report.addValue("steady_postgresql_lag_ms", getBilling(cluster).lagMillis());
      postgres.getProcess().pause();
      measureLag(monitor, "outage", createTimer(phase), report);
      report.addValue("backlog_checkpoints", getBilling(cluster).backlog());
      long checkpoint = cluster.getClient().getJob(JOB_NAME).latestCheckpoint();
      postgres.getProcess().resume();
      long startNanos = System.nanoTime();
      measureLag(
          monitor,
          "catch_up",
          () -> getBilling(cluster).publishedCheckpoint() >= checkpoint,
          report);
      report.addValue("catch_up_seconds", (System.nanoTime() - startNanos) / 1e9);
    }
    long recordCount = load.get();
    cluster.waitUntil(
        JOB_NAME,
        job ->
            job.consumedOffsetCount() >= recordCount
                && job.sinks().stream().allMatch(sink -> sink.backlog() <= 1));
    cluster.getClient().stopJob(JOB_NAME);
    cluster.stopProcesses();
    testbed.verifyOutput(locations, "");
  }

  private static Callable<Boolean> createTimer(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    return () -> System.nanoTime() - endNanos >= 0;
  }

  private static JobStatus.SinkStatus getBilling(EngineCluster cluster) throws IOException {
    return cluster.getClient().getJob(JOB_NAME).sinks().getLast();
  }

  private static void measureLag(
      LagMonitor monitor, String phaseName, Callable<Boolean> hasEnded, Report report)
      throws Exception {
    List<LagMonitor.Sample> samples = new ArrayList<>();
    do {
      samples.add(monitor.takeSample());
    } while (!hasEnded.call());
    report.addValue(phaseName + "_kafka_lag_max", LagMonitor.Summary.fromSamples(samples).max());
  }
}
