package dev.weir.benchmarks.alignment;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.Job;
import dev.weir.benchmarks.alignment.job.CounterJob;
import dev.weir.benchmarks.alignment.job.PacedMeterJob;
import dev.weir.benchmarks.jar.JobJar;
import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.cluster.Launcher;
import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.servers.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** ZooKeeper, a coordinator and workers, as processes that end with this one. */
final class BenchmarkCluster implements AutoCloseable {
  private static final Pattern HEAP_AFTER_GC = Pattern.compile("Pause Full.*->(\\d+)M\\(");
  private static final Pattern RESIDENT_SIZE = Pattern.compile("VmRSS:\\s+(\\d+) kB");

  /**
   * A worker's counters. {@code heapMebibytes} is the heap in use after its latest full collection.
   */
  record WorkerUsage(long residentMebibytes, long heapMebibytes, long cpuMillis) {}

  private final ClusterDirectory directory;
  private final int zookeeperPort;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<Process> workers = new ArrayList<>();

  BenchmarkCluster(Path root) throws IOException {
    directory = new ClusterDirectory(root);
    zookeeperPort = Ports.findFreePort();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Starts the processes. All traffic between workers passes through {@code proxy}, if given. */
  void startProcesses(AlignmentCase.Layout layout, @Nullable LinkProxy proxy) throws IOException {
    ClusterCredentials.loadOrCreate(directory.getCredentialsDirectory());
    Files.createDirectories(directory.getLogFile("any").getParent());
    startServer(
        "zookeeper",
        List.of(
            "zookeeper",
            "--directory=" + directory.getZooKeeperDirectory(),
            "--port=" + zookeeperPort),
        "");
    startNode("coordinator", "coordinator-1", List.of("--port=0", "--http-port=0"), "");
    for (int index = 0; index < layout.workerCount(); index++) {
      String name = "worker-" + (index + 1);
      int port = Ports.findFreePort();
      if (proxy != null) proxy.forwardPort(port);
      workers.add(
          startNode(
              "worker",
              name,
              List.of(
                  "--port=" + port,
                  "--advertised-host=" + (proxy == null ? "127.0.0.1" : LinkProxy.HOST),
                  "--directory=" + directory.getLocalDirectory(name),
                  "--cores=" + layout.threadCount(),
                  "--state-memory=" + layout.heapMebibytes() + "m"),
              "-Xmx%dm -XX:ActiveProcessorCount=%d -Xlog:gc:file=%s"
                  .formatted(layout.heapMebibytes(), layout.threadCount(), getGcLog(index))));
    }
  }

  ApiClient connectClient() throws IOException {
    return directory.connectClient(Duration.ofMinutes(2));
  }

  void submitJob(String jobName, List<String> flags) throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(
            List.of("submit", jobName, "--cluster=" + directory.root(), "--jar=" + buildJobJar()));
    arguments.addAll(flags);
    if (startProcess("submit", arguments, "").waitFor() != 0)
      throw new IOException(Files.readString(directory.getLogFile("submit")));
  }

  void checkProcesses() throws IOException {
    if (!workers.stream().allMatch(Process::isAlive))
      throw new IOException("A worker has exited; see " + directory.getLogFile("worker-*"));
  }

  /** Starts a full collection in each worker, and returns at once. */
  void requestFullCollections() throws IOException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    for (Process worker : workers) {
      processes.add(
          new ProcessBuilder(jcmd.toString(), Long.toString(worker.pid()), "GC.run")
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start());
    }
  }

  List<WorkerUsage> measureWorkers() throws IOException {
    List<WorkerUsage> usages = new ArrayList<>();
    for (Process worker : workers) {
      usages.add(
          new WorkerUsage(
              findLastNumber(RESIDENT_SIZE, Path.of("/proc/" + worker.pid() + "/status")) >> 10,
              findLastNumber(HEAP_AFTER_GC, getGcLog(usages.size())),
              worker.info().totalCpuDuration().orElseThrow().toMillis()));
    }
    return usages;
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private static long findLastNumber(Pattern pattern, Path file) throws IOException {
    return pattern
        .matcher(Files.readString(file))
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .reduce(0, (_, last) -> last);
  }

  private Path getGcLog(int workerIndex) {
    return directory.getLogFile("gc-" + (workerIndex + 1));
  }

  private Path buildJobJar() throws IOException {
    return JobJar.buildJar(
        directory.root(),
        CounterJob.class.getPackageName(),
        Map.of(
            Job.class,
            List.of(CounterJob.class, PacedMeterJob.class),
            ConnectorFactory.class,
            List.of(PacedMeterJob.class)));
  }

  private Process startNode(String role, String name, List<String> flags, String javaOptions)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                role,
                "--name=" + name,
                "--zookeeper=127.0.0.1:" + zookeeperPort,
                "--snapshots=" + directory.getSnapshotDirectory(),
                "--startup-timeout=2m"));
    arguments.addAll(flags);
    return startServer(name, arguments, javaOptions);
  }

  private Process startServer(String name, List<String> roleArguments, String javaOptions)
      throws IOException {
    List<String> arguments = new ArrayList<>(roleArguments);
    arguments.add("--credentials=" + directory.getCredentialsDirectory());
    arguments.add("--pid-file=" + directory.getPidFile(name));
    return startProcess(name, arguments, javaOptions);
  }

  private Process startProcess(String name, List<String> arguments, String javaOptions)
      throws IOException {
    Process process =
        Launcher.createBuilder(arguments, javaOptions)
            .redirectErrorStream(true)
            .redirectOutput(directory.getLogFile(name).toFile())
            .start();
    processes.add(process);
    return process;
  }
}
