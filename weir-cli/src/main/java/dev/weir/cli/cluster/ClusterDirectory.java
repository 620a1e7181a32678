package dev.weir.cli.cluster;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.node.PidFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The layout of the directory of {@code weir cluster start} and of {@code weir run}. */
public record ClusterDirectory(Path root) {
  /** The name of the one process of {@code weir run}. */
  public static final String RUN_PROCESS = "run";

  private static final String PID_SUFFIX = ".pid";

  public ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  /** Exists only for a cluster. */
  public Path getSettingsFile() {
    return root.resolve("cluster.json");
  }

  /** Is locked while {@code weir cluster start} runs. */
  public Path getStartLockFile() {
    return root.resolve("start.lock");
  }

  public Path getCredentialsDirectory() {
    return root.resolve("credentials");
  }

  public Path getSnapshotDirectory() {
    return root.resolve("snapshots");
  }

  public Path getZooKeeperDirectory() {
    return root.resolve("zookeeper");
  }

  /** Returns a worker's cache, which may be deleted while the worker is down. */
  public Path getLocalDirectory(String processName) {
    return root.resolve("local").resolve(processName);
  }

  public Path getLogFile(String processName) {
    return root.resolve("logs").resolve(processName + ".log");
  }

  public Path getPidFile(String processName) {
    return root.resolve("pids").resolve(processName + PID_SUFFIX);
  }

  /** Returns whether {@code weir run} has used this directory. */
  boolean isRunDirectory() {
    return Files.exists(getPidFile(RUN_PROCESS));
  }

  /** Returns the running processes by name. */
  public SortedMap<String, ProcessHandle> findProcesses() throws IOException {
    SortedMap<String, ProcessHandle> processes = new TreeMap<>();
    Path pidDirectory = root.resolve("pids");
    if (!Files.isDirectory(pidDirectory)) return processes;
    try (Stream<Path> files = Files.list(pidDirectory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(PID_SUFFIX)).toList()) {
        String name = file.getFileName().toString().replace(PID_SUFFIX, "");
        PidFile.findOwner(file).ifPresent(process -> processes.put(name, process));
      }
    }
    return processes;
  }

  public void checkRunning() throws IOException {
    if (findProcesses().containsKey(RUN_PROCESS) && findUrls().isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "weir run serves no HTTP API in %s; start it with --http-port".formatted(root));
    }
    if (findProcesses().isEmpty() && isRunDirectory()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "The weir run in %s has ended; repeat it with --http-port, or pass --directory to weir state"
              .formatted(root));
    }
    if (findProcesses().isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "No cluster runs in %s; start one with: weir cluster start --directory %s"
              .formatted(root, root));
    }
  }

  public ApiClient connectClient(Duration leaderTimeout) throws IOException {
    return new ApiClient(this::findUrls, getCredentialsDirectory(), leaderTimeout);
  }

  /** Lists only running processes, so that the token never goes to a port that has a new owner. */
  public List<String> findUrls() {
    try {
      List<String> urls = new ArrayList<>();
      for (String name : findProcesses().keySet()) {
        PidFile.readUrl(getPidFile(name)).ifPresent(urls::add);
      }
      return urls;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
