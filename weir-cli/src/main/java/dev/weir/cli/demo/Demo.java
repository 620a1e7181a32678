package dev.weir.cli.demo;

import static dev.weir.cli.console.Formats.formatCount;
import static dev.weir.cli.console.Formats.formatLine;
import static dev.weir.cli.console.Formats.formatMillis;
import static dev.weir.cli.demo.DemoProcesses.readOutput;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.job.JobWatcher;
import dev.weir.runtime.control.ClusterStatus.WorkerStatus;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The steps of {@code weir demo}. */
final class Demo {
  private static final String JOB = "meter";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(3);
  private static final Pattern RECORD_COUNT_PATTERN = Pattern.compile("records=(\\d+)");

  /** Covers 15 minutes of event time in 15 s, so that windows close during the demo. */
  private static final int ROUNDS_PER_SECOND = 4;

  private final DemoProcesses processes;
  private final int readingsPerSecond;
  private final int seconds;
  private final String clusterPath;
  private final String output;
  private long printedNanos = System.nanoTime();

  Demo(DemoProcesses processes, int readingsPerSecond, int seconds) {
    this.processes = processes;
    this.readingsPerSecond = readingsPerSecond;
    this.seconds = seconds;
    this.clusterPath = processes.getCluster().root().toString();
    this.output = processes.getDirectory().resolve("output").toString();
  }

  void runDemo() throws IOException, InterruptedException {
    printStep(
        1, "Starting a Kafka broker, a coordinator and 3 workers in " + processes.getDirectory());
    Process clusterStart =
        startCommand(
            "cluster",
            "start",
            "--directory=" + clusterPath,
            "--workers=3",
            "--worker-cores=2",
            "--worker-memory=1g");
    String input = "kafka://%s/readings".formatted(processes.startKafka());
    long recordCount = parseRecordCount(readOutput(startGenerator(input, 0, 1)));
    readOutput(clusterStart);

    printStep(
        2,
        "Running the meter job on %s readings/s, with delayed, duplicate and bad ones"
            .formatted(formatCount(readingsPerSecond)));
    String clusterFlag = "--cluster=" + clusterPath;
    readOutput(
        startCommand(
            "submit",
            JOB,
            clusterFlag,
            "--input=" + input,
            "--output=" + output,
            "--checkpoint-interval=2s"));
    Process generator = startGenerator(input, 1, seconds * ROUNDS_PER_SECOND);
    System.out.println("      For the dashboard's link, run: bin/weir dashboard " + clusterFlag);
    try (ApiClient client = processes.getCluster().connectClient(Duration.ofSeconds(30))) {
      long killOffsetCount = (long) readingsPerSecond * seconds / 3;
      killWorker(
          client,
          waitForJob(
              client, job -> job.consumedOffsetCount() >= killOffsetCount || !generator.isAlive()));
      waitForJob(client, _ -> !generator.isAlive());
      long totalRecordCount = recordCount + parseRecordCount(readOutput(generator));
      waitForJob(client, job -> job.consumedOffsetCount() >= totalRecordCount);
      printStep(
          4,
          "All %s records are read. Stopping the job with a savepoint"
              .formatted(formatCount((double) totalRecordCount)));
      client.stopJob(JOB);
    }

    printStep(5, "Comparing every checkpoint's output with a failure-free reference");
    System.out.println(
        "      " + readOutput(startCommand("verify", "--input=" + input, "--output=" + output)));
    System.out.println("PASSED: no row is wrong, lost or repeated, although a worker was killed.");
  }

  private void killWorker(ApiClient client, JobStatus before) throws InterruptedException {
    WorkerStatus worker =
        client.getStatus().workers().stream()
            .max(Comparator.comparingInt(WorkerStatus::taskCount))
            .orElseThrow();
    printStep(3, "Killing %s (pid %d) with SIGKILL".formatted(worker.name(), worker.pid()));
    ProcessHandle.of(worker.pid()).orElseThrow().destroyForcibly();
    JobStatus after =
        waitForJob(client, job -> job.epoch() > before.epoch() && job.state() == JobState.RUNNING);
    RecoveryStatus recovery = after.recoveries().getLast();
    System.out.printf(
        "      Recovered on the other workers in %s. Cause: %s%n",
        formatMillis(recovery.durationMillis()), formatLine(recovery.cause()));
  }

  /** Prints progress until {@code condition} holds. Fails if the job ends or stops publishing. */
  private JobStatus waitForJob(ApiClient client, Predicate<JobStatus> condition)
      throws InterruptedException {
    while (true) {
      JobStatus job = client.getJob(JOB);
      if (!job.state().isActive() || job.lagMillis() > STALL_TIMEOUT.toMillis()) {
        throw new CommandException(
            ExitCode.FAILURE, "The demo's job makes no progress: " + job.message());
      }
      if (condition.test(job)) return job;
      if (System.nanoTime() - printedNanos >= PROGRESS_INTERVAL.toNanos()) {
        printedNanos = System.nanoTime();
        System.out.println("      " + JobWatcher.describeProgress(job));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private Process startGenerator(String input, int firstRound, int roundCount) throws IOException {
    return startCommand(
        "generate",
        "--output=" + input,
        "--meters=" + readingsPerSecond / ROUNDS_PER_SECOND,
        "--partitions=6",
        "--threads=1",
        "--dirty=0.02",
        "--skew=0.3",
        "--rate=" + readingsPerSecond,
        "--first-round=" + firstRound,
        "--rounds=" + roundCount);
  }

  private Process startCommand(String... arguments) throws IOException {
    return processes.startCommand(List.of(arguments));
  }

  private static long parseRecordCount(String generatorOutput) throws IOException {
    Matcher matcher = RECORD_COUNT_PATTERN.matcher(generatorOutput);
    if (!matcher.find())
      throw new IOException("weir generate printed no record count: " + generatorOutput);
    return Long.parseLong(matcher.group(1));
  }

  private static void printStep(int number, String text) {
    System.out.printf("[%d/5] %s%n", number, text);
  }
}
