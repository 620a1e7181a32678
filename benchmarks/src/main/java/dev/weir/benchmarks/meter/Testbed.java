package dev.weir.benchmarks.meter;

import dev.weir.servers.KafkaCluster;
import dev.weir.servers.MinioServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * The directory, the servers and the processes of one benchmark run. Closing it, or a signal, ends
 * them all.
 */
final class Testbed implements AutoCloseable {
  private static final Path LAUNCHER = Path.of(System.getProperty("weir.launcher", "bin/weir"));
  private static final double CLOCK_TICKS_PER_SECOND = 100;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Map<String, String> environment = new HashMap<>(Map.of("WEIR_SKIP_BUILD", "1"));
  private final String runName = "run-" + System.currentTimeMillis();
  private final Path rootDirectory;
  private final CoreLayout cores;

  /** Works in a temporary directory if {@code keptDirectory} is null. */
  Testbed(@Nullable Path keptDirectory, CoreLayout cores) throws IOException, InterruptedException {
    this.cores = cores;
    rootDirectory =
        keptDirectory == null
            ? Files.createTempDirectory("weir-benchmark")
            : keptDirectory.toAbsolutePath();
    Files.createDirectories(getRunDirectory());
    if (keptDirectory == null) addResource(() -> PathUtils.deleteDirectory(rootDirectory));
    addResource(this::deleteEngineData);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    CoreLayout.pinProcess(ProcessHandle.current().pid(), cores.generator());
  }

  String getRunName() {
    return runName;
  }

  Path getRunDirectory() {
    return rootDirectory.resolve(runName);
  }

  /** Returns the directory of {@code weir run} or of the cluster. */
  Path getEngineDirectory() {
    return getRunDirectory().resolve("engine");
  }

  CoreLayout getCores() {
    return cores;
  }

  /** Resources are closed in reverse order. */
  synchronized void addResource(AutoCloseable resource) {
    resources.push(resource);
  }

  /**
   * Starts brokers, which resume the topics of an earlier run in the same directory, and returns
   * their addresses.
   */
  String startKafka(int brokerCount) throws IOException, InterruptedException {
    KafkaCluster kafka =
        KafkaCluster.createBuilder(rootDirectory.resolve("kafka-" + brokerCount))
            .setBrokerCount(brokerCount)
            .setJvmOptions(
                List.of(
                    "-Xms2g",
                    "-Xmx2g",
                    "-XX:+UseG1GC",
                    "-XX:ActiveProcessorCount=" + cores.servers().size()))
            .addProperties(
                Map.of(
                    "default.replication.factor",
                    "1",
                    "min.insync.replicas",
                    "1",
                    "num.network.threads",
                    "6",
                    "log.segment.delete.delay.ms",
                    "0"))
            .start();
    addResource(kafka);
    for (int index = 0; index < brokerCount; index++)
      CoreLayout.pinProcess(kafka.getBroker(index).getPid(), cores.servers());
    return kafka.getBootstrapServers();
  }

  /** Starts MinIO and returns a snapshot location on it. */
  String startMinio() throws IOException, InterruptedException {
    MinioServer minio = MinioServer.start(getRunDirectory());
    addResource(minio);
    CoreLayout.pinProcess(minio.getProcess().getPid(), cores.servers());
    environment.putAll(minio.getClientEnvironment());
    return "s3://" + MinioServer.BUCKET + "/snapshots";
  }

  /** Runs {@code bin/weir} on the engine's cores; processes that it leaves behind stay on them. */
  void runEngineCommand(List<String> arguments) throws IOException, InterruptedException {
    runCommand(
        cores.engine(), Stream.concat(Stream.of(LAUNCHER.toString()), arguments.stream()).toList());
  }

  /** Runs {@code bin/weir} on the other cores. */
  void runClientCommand(List<String> arguments) throws IOException, InterruptedException {
    runCommand(
        cores.generator(),
        Stream.concat(Stream.of(LAUNCHER.toString()), arguments.stream()).toList());
  }

  /** Runs {@code weir verify}, and then {@code secondChecker} if it is not empty, on all cores. */
  void verifyOutput(List<String> arguments, String secondChecker)
      throws IOException, InterruptedException {
    String threads = "--threads=" + Math.min(16, cores.all().size());
    runCommand(
        cores.all(),
        Stream.concat(Stream.of(LAUNCHER.toString(), "verify", threads), arguments.stream())
            .toList());
    if (secondChecker.isEmpty()) return;
    runCommand(
        cores.all(),
        Stream.concat(Stream.of(secondChecker.split(" ", -1)), arguments.stream()).toList());
  }

  /** Returns the CPU time of this process's children that have ended. */
  static double readChildCpuSeconds() throws IOException {
    String status = Files.readString(Path.of("/proc/self/stat"));
    String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
    return (Long.parseLong(fields[13]) + Long.parseLong(fields[14]))
        / CLOCK_TICKS_PER_SECOND; // cutime, cstime
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception exception) {
        System.err.println("Cleanup failed: " + exception);
      }
    }
  }

  private void runCommand(List<Integer> allowedCores, List<String> command)
      throws IOException, InterruptedException {
    System.out.println("+ " + String.join(" ", command));
    ProcessBuilder builder =
        new ProcessBuilder("taskset", "--cpu-list", CoreLayout.formatCores(allowedCores))
            .inheritIO();
    builder.command().addAll(command);
    builder.environment().putAll(environment);
    Process process = builder.start();
    addResource(() -> process.destroyForcibly().waitFor());
    if (process.waitFor() != 0)
      throw new IOException(
          "%s exited with code %d".formatted(command.subList(0, 2), process.exitValue()));
  }

  /** Keeps only the logs of a run. */
  private void deleteEngineData() throws IOException {
    for (Path path :
        List.of(
            getRunDirectory().resolve("minio"),
            getEngineDirectory().resolve("local"),
            getEngineDirectory().resolve("snapshots"))) {
      if (Files.exists(path)) PathUtils.deleteDirectory(path);
    }
  }
}
