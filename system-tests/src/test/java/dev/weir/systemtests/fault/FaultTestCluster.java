package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Job;
import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.cli.chaos.cluster.ChaosCluster.CommandResult;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.servers.Polling;
import dev.weir.servers.ServerProcess;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.LoadGenerator;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.RecordEncoding;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.apache.kafka.clients.admin.Admin;

/** A small {@link ChaosCluster} that the tests of one class share. Each test has its own jobs. */
final class FaultTestCluster implements AutoCloseable {
  static final String JAVA_OPTIONS =
      "-Xms64m -Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2";
  static final Path LAUNCHER = Path.of("..", "bin", "weir").toAbsolutePath().normalize();
  static final int PARTITION_COUNT = 3;

  /** A new partition that refuses the first batch and accepts the second rejects every retry. */
  static final Map<String, Object> NEW_TOPIC_PRODUCER_CONFIG =
      Map.of("max.in.flight.requests.per.connection", 1);

  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final int ROUNDS_PER_LOAD = 70;

  private final ChaosCluster cluster;
  private final ApiClient client;

  FaultTestCluster(Path directory, boolean hasPostgres) throws IOException {
    System.setProperty("weir.launcher", LAUNCHER.toString());
    cluster = new ChaosCluster(directory, 1, hasPostgres);
    cluster.startNodes(2, List.of("--cores=1", "--state-memory=128m"), JAVA_OPTIONS);
    client = cluster.connectClient(TIMEOUT);
  }

  ChaosCluster getCluster() {
    return cluster;
  }

  ApiClient getClient() {
    return client;
  }

  /** Writes a first load, submits a meter job and waits until it has published that load. */
  MeterJob startMeterJob(String name, OutputKind outputKind, String... flags) throws Exception {
    MeterJob job = new MeterJob(name, outputKind);
    job.generateLoad();
    job.submitJob(flags);
    job.waitUntilCaughtUp();
    return job;
  }

  void runClientCommand(String... arguments) throws IOException {
    assertSuccess(cluster.runClientCommand(List.of(arguments)));
  }

  JobStatus waitForJob(String name, Predicate<JobStatus> condition) throws Exception {
    return waitUntil(() -> client.getJob(name), condition);
  }

  void waitUntilWorkerCount(int workerCount) throws Exception {
    waitUntil(client::getStatus, status -> status.workers().size() == workerCount);
  }

  void killNodes(Role role) {
    cluster.listNodes(role).forEach(node -> node.process().kill());
  }

  /** Starts every node and server that is not running. */
  void startProcesses() throws IOException {
    ServerProcess.startAll(cluster.listProcesses());
  }

  Path writeJobJar(Class<? extends Job> jobClass) throws IOException {
    Path jarFile = cluster.getDirectory().resolve(jobClass.getSimpleName() + ".jar");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      jar.write(jobClass.getName().getBytes(StandardCharsets.UTF_8));
      for (Class<?> type : jobClass.getNestMembers()) {
        String name = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(name));
        Files.copy(Path.of("target", "test-classes", name), jar);
      }
    }
    return jarFile;
  }

  Admin connectAdmin() throws IOException {
    String location = cluster.getServers().getKafkaLocation("unused");
    return Admin.create(KafkaLocation.parseLocation(location, null).createConfig(Map.of()));
  }

  /** Returns the first value of {@code source} for which {@code condition} holds. */
  static <T> T waitUntil(Callable<T> source, Predicate<T> condition) throws Exception {
    return Polling.waitUntil(source, condition, TIMEOUT);
  }

  @Override
  public void close() throws IOException {
    client.close();
    cluster.close();
  }

  private static String assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }

  /** A meter job with its own JSON input topic and its own output. */
  final class MeterJob {
    final String name;
    final KafkaLocation input;
    final String output;

    /** What follows the topic in the job's {@code --input}. */
    String inputOptions = "";

    private int roundCount;

    MeterJob(String name, OutputKind outputKind) throws IOException {
      this.name = name;
      input =
          KafkaLocation.parseLocation(cluster.getServers().getKafkaLocation(name + "-input"), null);
      output = outputKind.getLocation(cluster, name);
    }

    void submitJob(String... flags) throws IOException {
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "submit",
                  "meter",
                  "--name=" + name,
                  "--input=" + input + inputOptions,
                  "--output=" + output,
                  "--input-format=json",
                  "--checkpoint-interval=300ms"));
      arguments.addAll(List.of(flags));
      assertSuccess(cluster.runClientCommand(arguments));
    }

    /** Appends dirty readings that close at least one window. */
    void generateLoad() throws IOException {
      generateLoad(input);
    }

    void generateLoad(KafkaLocation topic) throws IOException {
      Workload workload =
          new Workload(
              new Fleet(200, PARTITION_COUNT, /* seed= */ 1, /* skew= */ 0.3),
              new Schedule(Instant.parse(Schedule.DEFAULT_START), Duration.ofSeconds(15)),
              /* dirtyFraction= */ 0.05,
              /* lateFraction= */ 0.01,
              Duration.ofDays(1));
      new LoadGenerator(workload, roundCount, ROUNDS_PER_LOAD, /* rate= */ 0)
          .writeLoad(LoadTarget.openTarget(topic.toString(), RecordEncoding.JSON, null), 0, 1, 1);
      roundCount += ROUNDS_PER_LOAD;
    }

    /** Waits until all input is published. Fails if the job ends. */
    JobStatus waitUntilCaughtUp() throws Exception {
      long offsetCount = input.sumEndOffsets();
      Predicate<JobStatus> hasSavedAll = job -> job.consumedOffsetCount() >= offsetCount;
      long checkpoint = waitWhileActive(hasSavedAll).latestCheckpoint();
      return waitWhileActive(job -> job.publishedCheckpoint() >= checkpoint);
    }

    JobStatus waitWhileActive(Predicate<JobStatus> condition) throws Exception {
      JobStatus status = waitForJob(name, job -> !job.state().isActive() || condition.test(job));
      assertThat(status.state().isActive()).as("%s", status).isTrue();
      return status;
    }

    /** Returns the message with which the job halts. */
    String waitForHalt() throws Exception {
      JobStatus status = waitForJob(name, job -> !job.state().isActive());
      assertThat(status.state()).as("%s", status).isEqualTo(JobState.HALTED);
      return status.message();
    }

    List<Commit> readCommits() throws IOException {
      return OutputReader.openOutput(output, null).readCommits();
    }

    /** Stops the job once it has caught up, and asserts that its output is exact and complete. */
    void stopAndVerify() throws Exception {
      waitUntilCaughtUp();
      client.stopJob(name);
      verifyOutput();
    }

    void verifyOutput(String... flags) throws IOException {
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "verify",
                  "--input=" + input,
                  "--output=" + output,
                  "--input-format=json",
                  "--threads=2"));
      arguments.addAll(List.of(flags));
      assertSuccess(cluster.runCommand(arguments));
    }
  }
}
