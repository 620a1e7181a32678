package dev.weir.benchmarks.meter;

import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.LoadGenerator;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures events per CPU-second. Process start-up, JIT compilation and garbage collection all
 * count.
 */
@Command(name = "drain", description = "Drain a Kafka backlog to Kafka.")
final class DrainBenchmark extends Scenario {
  @Option(names = "--meters", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int meterCount = 1_000_000;

  @Option(names = "--rounds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int roundCount = 256;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "The cores of all engine processes. Default: ${DEFAULT-VALUE}.")
  int coreCount = 8;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Run a cluster with this many workers. Default: one weir run process.")
  int workerCount;

  @Option(names = "--default-partitioner", description = "As for weir generate.")
  boolean usesDefaultPartitioner;

  @Override
  int getEngineCoreCount() {
    return coreCount;
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report)
      throws IOException, InterruptedException {
    KafkaLocation input =
        resolveTopic(
            kafka,
            "backlog-%d-%d-%d-%d-%s-%s%s"
                .formatted(
                    meterCount,
                    roundCount,
                    partitionCount,
                    seed,
                    skew,
                    dirtyFraction,
                    usesDefaultPartitioner ? "-keyed" : ""));
    if (input.countPartitions() == 0) generateBacklog(testbed, input);
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    List<String> flags = addEngineFlags("--input=" + input, "--output=" + output, "--bounded");
    report
        .addValue("scenario", "drain")
        .addValue("meters", meterCount)
        .addValue("rounds", roundCount)
        .addValue("default_partitioner", usesDefaultPartitioner)
        .addValue("workers", workerCount);

    Usage usage =
        workerCount == 0
            ? drainInOneProcess(testbed, flags)
            : drainOnCluster(testbed, flags, report);

    testbed.verifyOutput(List.of("--input=" + input, "--output=" + output), secondChecker);
    List<Commit> commits = OutputReader.openOutput(output.toString(), null).readCommits();
    report
        .addValue("commits", commits.size())
        .addThroughput(commits.getLast().sumOffsets(), usage.wallSeconds(), usage.cpuSeconds());
  }

  private record Usage(double wallSeconds, double cpuSeconds) {}

  private void generateBacklog(Testbed testbed, KafkaLocation input)
      throws IOException, InterruptedException {
    Schedule schedule = new Schedule(Instant.parse(Schedule.DEFAULT_START), Duration.ofSeconds(15));
    Workload workload =
        new Workload(
            new Fleet(meterCount, partitionCount, seed, skew, usesDefaultPartitioner),
            schedule,
            dirtyFraction,
            0,
            Duration.ZERO);
    CoreLayout cores = testbed.getCores();
    System.out.println("Generating " + input);
    CoreLayout.pinProcess(ProcessHandle.current().pid(), cores.all());
    new LoadGenerator(workload, 0, roundCount, 0)
        .writeLoad(
            LoadTarget.openTarget(input.toString(), null, null),
            0,
            1,
            Math.ceilDiv(cores.all().size(), 3));
    CoreLayout.pinProcess(ProcessHandle.current().pid(), cores.generator());
  }

  private static Usage drainInOneProcess(Testbed testbed, List<String> flags)
      throws IOException, InterruptedException {
    double startCpuSeconds = Testbed.readChildCpuSeconds();
    long startNanos = System.nanoTime();
    testbed.runEngineCommand(
        Stream.concat(
                Stream.of("run", "meter", "--directory=" + testbed.getEngineDirectory()),
                flags.stream())
            .toList());
    return new Usage(
        (System.nanoTime() - startNanos) / 1e9, Testbed.readChildCpuSeconds() - startCpuSeconds);
  }

  private Usage drainOnCluster(Testbed testbed, List<String> flags, Report report)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (EngineCluster cluster = new EngineCluster(testbed, workerCount, clusterFlags)) {
      cluster.submitJob(flags);
      JobStatus job = cluster.waitUntil("meter", status -> status.state() == JobState.FINISHED);
      report.addValue("recoveries", job.recoveries().size()).addCheckpoints(job.checkpoints());
      return new Usage((System.nanoTime() - startNanos) / 1e9, cluster.sampleCpuSeconds());
    }
  }
}
