package dev.weir.benchmarks.meter;

import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.control.JobStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** The processes of {@code weir cluster start}, and the CPU time that they have used. */
final class EngineCluster implements AutoCloseable, LiveEngine.Instance {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Testbed testbed;
  private final Path launcher;
  private final ClusterDirectory directory;
  private final List<String> startArguments;
  private final Set<ProcessHandle> processes = ConcurrentHashMap.newKeySet();
  private final Map<Long, Duration> cpuTimesByPid = new HashMap<>();
  private final ApiClient client;

  EngineCluster(Testbed testbed, int workerCount, List<String> flags)
      throws IOException, InterruptedException {
    this(testbed, Testbed.LAUNCHER, testbed.getEngineDirectory(), workerCount, flags);
  }

  EngineCluster(
      Testbed testbed, Path launcher, Path rootDirectory, int workerCount, List<String> flags)
      throws IOException, InterruptedException {
    this.testbed = testbed;
    this.launcher = launcher;
    directory = new ClusterDirectory(rootDirectory);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "cluster", "start", "--directory=" + directory.root(), "--workers=" + workerCount));
    arguments.addAll(flags);
    startArguments = arguments;
    startProcesses();
    client = directory.connectClient(Duration.ofSeconds(30));
    testbed.addResource(this);
  }

  /** Starts the processes that are not running. */
  void startProcesses() throws IOException, InterruptedException {
    testbed.runEngineCommand(launcher, startArguments);
    processes.addAll(directory.findProcesses().values());
  }

  /** Ends the processes whose name starts with {@code namePrefix}, even if they are paused. */
  void killProcesses(String namePrefix) throws IOException, InterruptedException {
    while (true) {
      List<ProcessHandle> matches =
          directory.findProcesses().entrySet().stream()
              .filter(entry -> entry.getKey().startsWith(namePrefix))
              .map(Map.Entry::getValue)
              .toList();
      if (matches.isEmpty()) return;
      matches.forEach(ProcessHandle::destroyForcibly);
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the size of all workers' local files. */
  long measureDiskBytes() {
    try {
      return PathUtils.sizeOfDirectory(directory.getLocalDirectory(""));
    } catch (IOException | UncheckedIOException _) {
      return 0; // A file was deleted during the scan.
    }
  }

  long findPid(String processName) throws IOException {
    return Objects.requireNonNull(directory.findProcesses().get(processName), processName).pid();
  }

  void resumeJob(String jobName) throws IOException, InterruptedException {
    runCommand("resume", jobName);
  }

  /** Runs a command of {@code weir} that selects this cluster. */
  void runCommand(String... arguments) throws IOException, InterruptedException {
    testbed.runClientCommand(
        launcher,
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory.root())).toList());
  }

  ApiClient getClient() {
    return client;
  }

  void submitJob(List<String> flags) throws IOException, InterruptedException {
    testbed.runClientCommand(
        launcher,
        Stream.concat(Stream.of("submit", "meter", "--cluster=" + directory.root()), flags.stream())
            .toList());
  }

  /**
   * Returns the first status that satisfies {@code condition}; fails if the job ends without one.
   */
  JobStatus waitUntil(String jobName, Predicate<JobStatus> condition)
      throws IOException, InterruptedException {
    while (true) {
      JobStatus job = client.getJob(jobName);
      if (condition.test(job)) return job;
      if (!job.state().isActive())
        throw new IOException(
            "The job %s is %s: %s".formatted(jobName, job.state(), job.message()));
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Takes a worker's files away in one rename, which does not delay the next lag sample. */
  void detachDisk(String workerName) throws IOException {
    Files.move(
        directory.getLocalDirectory(workerName),
        directory.getLocalDirectory(workerName + "-lost-" + System.nanoTime()));
  }

  /**
   * Sums all processes since their start. One that has ended counts with its value at the last
   * call.
   */
  double sampleCpuSeconds() {
    for (ProcessHandle process : processes) {
      process
          .info()
          .totalCpuDuration()
          .ifPresent(cpuTime -> cpuTimesByPid.put(process.pid(), cpuTime));
    }
    return cpuTimesByPid.values().stream().mapToLong(Duration::toMillis).sum() / 1e3;
  }

  @Override
  public List<ProcessHandle> listProcesses() {
    return List.copyOf(processes);
  }

  /** Sends SIGKILL, which also ends a paused worker. */
  @Override
  public void stopProcesses() {
    processes.forEach(ProcessHandle::destroyForcibly);
  }

  @Override
  public void close() {
    client.close();
    stopProcesses();
  }
}
