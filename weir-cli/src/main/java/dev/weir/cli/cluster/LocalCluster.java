package dev.weir.cli.cluster;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.node.Machine;
import dev.weir.cli.node.NodeOptions;
import dev.weir.cli.node.PidFile;
import dev.weir.cli.node.SnapshotLocation;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.metadata.ZooKeeperMetadataStore;
import dev.weir.runtime.network.TransportSettings.Encryption;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.io.input.ReversedLinesFileReader;
import org.jspecify.annotations.Nullable;

/** Starts and stops the processes of a cluster directory. They outlive this process. */
public final class LocalCluster {
  /**
   * With one machine's workers, no code of a coordinator or of ZooKeeper is hot enough to repay the
   * optimizing compiler (journal/live-cost.md).
   */
  private static final String CONTROL_JAVA_OPTIONS =
      "-XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=0.2";

  private static final String ZOOKEEPER = "zookeeper";
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final long PREFERRED_HEAP_BYTES = 6L << 30;

  /** In a smaller heap, the buffer budgets leave too little for the classes and clients. */
  private static final long MIN_HEAP_BYTES = 128L << 20;

  private final ClusterDirectory directory;
  private final Map<String, Process> startedProcesses = new LinkedHashMap<>();

  public LocalCluster(ClusterDirectory directory) {
    this.directory = directory;
  }

  /**
   * Starts the processes that are not running, and returns when the leader sees them. If that
   * fails, they are ended again and the previous settings stay.
   *
   * @param faultTrigger the process {@code NAME} watches the file {@code <faultTrigger>.NAME}
   */
  public ClusterStatus startCluster(ClusterSettings settings, @Nullable Path faultTrigger)
      throws IOException, InterruptedException {
    ClusterCredentials credentials =
        ClusterCredentials.loadOrCreate(directory.getCredentialsDirectory());
    Path settingsFile = directory.getSettingsFile();
    Optional<ClusterSettings> previousSettings = ClusterSettings.readSettings(settingsFile);
    if (previousSettings.isPresent() && !settings.isZookeeperEmbedded()) {
      checkSameEnsemble(previousSettings.get().zookeeper(), settings.zookeeper(), credentials);
      String formerLocation = previousSettings.get().snapshots();
      if (!formerLocation.equals(settings.snapshots())) {
        try (MetadataStore metadata =
            NodeOptions.openMetadataStore(
                settings.zookeeper(), credentials, Encryption.AUTOMATIC)) {
          ClusterRelocation.recordMovedStore(metadata, formerLocation, settings.snapshots());
        }
      }
    }
    settings.writeSettings(settingsFile);
    Set<String> runningNames = directory.findProcesses().keySet();
    boolean isReady = false;
    try {
      if (settings.isZookeeperEmbedded() && !runningNames.contains(ZOOKEEPER)) {
        String port = settings.zookeeper().substring(settings.zookeeper().lastIndexOf(':') + 1);
        startProcess(
            ZOOKEEPER,
            List.of(
                ZOOKEEPER, "--directory=" + directory.getZooKeeperDirectory(), "--port=" + port),
            CONTROL_JAVA_OPTIONS);
        // A leader that is already running shows nothing about it.
        if (!runningNames.isEmpty()) waitForZooKeeper(settings.zookeeper(), credentials);
      }
      for (int index = 1; index <= settings.coordinatorCount(); index++) {
        String name = "coordinator-" + index;
        if (runningNames.contains(name)) continue;
        List<String> arguments = createNodeArguments("coordinator", name, settings, faultTrigger);
        arguments.add(
            "--http-port=" + (settings.httpPort() == 0 ? 0 : settings.httpPort() + index - 1));
        if (MetadataIdentity.isSelfContained(directory, settings))
          arguments.add("--self-contained");
        startProcess(name, arguments, CONTROL_JAVA_OPTIONS);
      }
      for (int index = 1; index <= settings.workerCount(); index++) {
        String name = "worker-" + index;
        if (!runningNames.contains(name)) startWorker(name, settings, faultTrigger);
      }
      ClusterStatus status = waitUntilReady();
      isReady = true;
      return status;
    } finally {
      if (!isReady) {
        startedProcesses.values().forEach(process -> process.destroyForcibly().onExit().join());
        if (previousSettings.isPresent()) previousSettings.get().writeSettings(settingsFile);
        else Files.delete(settingsFile);
      }
    }
  }

  /** The list of servers may change, but another root or ensemble would have none of the jobs. */
  private static void checkSameEnsemble(
      String previousAddress, String address, ClusterCredentials credentials) throws IOException {
    if (address.equals(previousAddress)) return;
    if (ZooKeeperMetadataStore.parseRoot(address)
        .equals(ZooKeeperMetadataStore.parseRoot(previousAddress))) {
      try (MetadataStore store =
          NodeOptions.openMetadataStore(address, credentials, Encryption.AUTOMATIC)) {
        if (store.readEntry(SnapshotLocation.KEY).isPresent()) return;
      }
    }
    throw new CommandException(
        ExitCode.REFUSED,
        "--zookeeper=%s is refused: the cluster's jobs are recorded in %s. Only the servers of that ensemble may change."
            .formatted(address, previousAddress));
  }

  private void waitForZooKeeper(String address, ClusterCredentials credentials)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (true) {
      try (MetadataStore _ =
          NodeOptions.openMetadataStore(address, credentials, Encryption.AUTOMATIC)) {
        return;
      } catch (IOException exception) {
        checkProcessesAlive();
        if (System.nanoTime() - deadlineNanos > 0) throw exception;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Ends all processes and returns their count. Jobs resume at the next start. */
  public int stopCluster() throws IOException, InterruptedException {
    Map<String, ProcessHandle> processes = directory.findProcesses();
    // Coordinators end first, so that the workers' end starts no recovery.
    for (String role : List.of("coordinator", "worker", ZOOKEEPER)) {
      List<String> names =
          processes.keySet().stream().filter(name -> name.startsWith(role)).toList();
      for (String name : names) {
        PidFile.findOwner(directory.getPidFile(name)).ifPresent(ProcessHandle::destroy);
      }
      long deadlineNanos = System.nanoTime() + TERMINATION_TIMEOUT.toNanos();
      for (String name : names) waitUntilEnded(name, deadlineNanos);
    }
    return processes.size();
  }

  private void waitUntilEnded(String name, long deadlineNanos)
      throws IOException, InterruptedException {
    while (true) {
      ProcessHandle process = PidFile.findOwner(directory.getPidFile(name)).orElse(null);
      if (process == null) return;
      if (System.nanoTime() - deadlineNanos > 0
          && !process.destroyForcibly()
          && process.isAlive()) {
        throw new IOException("Cannot send SIGKILL to %s (pid %d)".formatted(name, process.pid()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Workers share three quarters of the machine's memory and half of its free disk space. */
  private void startWorker(String name, ClusterSettings settings, @Nullable Path faultTrigger)
      throws IOException {
    int coreCount =
        settings.workerCoreCount() > 0
            ? settings.workerCoreCount()
            : Math.max(1, Machine.getCoreCount() / settings.workerCount());
    long memoryBytes =
        settings.workerMemoryBytes() > 0
            ? settings.workerMemoryBytes()
            : Machine.getMemoryBytes() * 3 / 4 / settings.workerCount();
    long diskBytes = Machine.getFreeDiskBytes(directory.root()) / 2 / settings.workerCount();
    List<String> arguments = createNodeArguments("worker", name, settings, faultTrigger);
    arguments.add("--directory=" + directory.getLocalDirectory(name));
    arguments.add("--cores=" + coreCount);
    arguments.add("--state-memory=" + formatMebibytes(memoryBytes / 2));
    arguments.add("--disk-cache=" + formatMebibytes(diskBytes));
    String heap = formatMebibytes(computeHeapBytes(memoryBytes));
    startProcess(name, arguments, "-Xmx%s -XX:ActiveProcessorCount=%d".formatted(heap, coreCount));
  }

  static long computeHeapBytes(long memoryBytes) {
    return Math.max(
        MIN_HEAP_BYTES, Math.clamp(PREFERRED_HEAP_BYTES, memoryBytes / 6, memoryBytes / 3));
  }

  private static String formatMebibytes(long byteCount) {
    return Math.clamp(byteCount >> 20, 1, 999_999) + "m";
  }

  private List<String> createNodeArguments(
      String role, String name, ClusterSettings settings, @Nullable Path faultTrigger) {
    List<String> arguments = new ArrayList<>(List.of(role, "--name=" + name, "--port=0"));
    arguments.add("--zookeeper=" + settings.zookeeper());
    arguments.add("--snapshots=" + settings.snapshots());
    if (ClusterRelocation.isSelfContained(directory, settings))
      arguments.add("--relocatable-snapshots");
    if (faultTrigger != null) {
      arguments.add("--fault-trigger=" + faultTrigger.toAbsolutePath() + "." + name);
    }
    return arguments;
  }

  private void startProcess(String name, List<String> roleArguments, String javaOptions)
      throws IOException {
    List<String> arguments = new ArrayList<>(roleArguments);
    arguments.add("--credentials=" + directory.getCredentialsDirectory());
    arguments.add("--pid-file=" + directory.getPidFile(name));
    Path logFile = directory.getLogFile(name);
    arguments.add("--rotate-log=" + logFile);
    Files.createDirectories(logFile.getParent());
    ProcessBuilder builder =
        Launcher.createBuilder(arguments, javaOptions)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    startedProcesses.put(name, builder.start());
  }

  private ClusterStatus waitUntilReady() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    try (ApiClient client = directory.connectClient(Duration.ZERO)) {
      while (true) {
        checkProcessesAlive();
        String obstacle;
        try {
          ClusterStatus status = client.getStatus();
          Set<String> missingNames = findMissingNames(status);
          if (missingNames.isEmpty()) return status;
          obstacle = "the leader does not see " + missingNames;
        } catch (CommandException exception) {
          if (exception.getExitCode() != ExitCode.UNAVAILABLE) throw exception;
          obstacle = "no coordinator leads";
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              ExitCode.UNAVAILABLE,
              "The cluster was not ready within %d s: %s; see %s"
                  .formatted(READY_TIMEOUT.toSeconds(), obstacle, directory.getLogFile("*")));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private Set<String> findMissingNames(ClusterStatus status) {
    Set<Long> pids = new TreeSet<>();
    status.coordinators().forEach(coordinator -> pids.add(coordinator.pid()));
    status.workers().forEach(worker -> pids.add(worker.pid()));
    Set<String> missingNames = new TreeSet<>();
    startedProcesses.forEach(
        (name, process) -> {
          if (!name.equals(ZOOKEEPER) && !pids.contains(process.pid())) missingNames.add(name);
        });
    return missingNames;
  }

  private void checkProcessesAlive() throws IOException {
    for (Map.Entry<String, Process> entry : startedProcesses.entrySet()) {
      if (entry.getValue().isAlive()) continue;
      Path logFile = directory.getLogFile(entry.getKey());
      try (ReversedLinesFileReader log =
          ReversedLinesFileReader.builder()
              .setPath(logFile)
              .setCharset(StandardCharsets.UTF_8)
              .get()) {
        String lastLine = String.valueOf(log.readLine()).replaceFirst("^weir: ", "");
        throw new CommandException(
            ExitCode.FAILURE,
            "%s exited with code %d: %s (%s)"
                .formatted(entry.getKey(), entry.getValue().exitValue(), lastLine, logFile));
      }
    }
  }
}
