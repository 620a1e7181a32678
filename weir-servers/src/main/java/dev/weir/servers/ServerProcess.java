package dev.weir.servers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One server process, with the faults that tests inject. A restart keeps its ports and its data.
 *
 * <p>Invariant: the process does not outlive this JVM. A shell beside it reads a pipe that only
 * this JVM holds open, and sends SIGKILL when the pipe closes.
 */
public final class ServerProcess implements AutoCloseable {
  private static final long END_POLL_NANOS = 1_000_000;
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int LOG_TAIL_LENGTH = 3000;
  private static final String SUPERVISOR_SCRIPT =
      """
      exec 3<&0
      ( (read -r line <&3; kill -KILL $$) >/dev/null 2>&1 & )
      exec "$@" </dev/null 3<&-
      """;

  /** Tells whether a server accepts requests. An exception means that it does not yet. */
  interface ReadinessCheck {
    boolean isReady(ServerProcess process) throws IOException;
  }

  /** Creates what the server expects in its data directory. Runs before every start. */
  interface DataInitializer {
    void initializeData() throws IOException;
  }

  private final Path logFile;
  private final Path dataDirectory;
  private final List<String> command;
  private final Map<String, String> environment;
  private final DataInitializer dataInitializer;
  private final ReadinessCheck readinessCheck;
  private volatile @Nullable Process process;
  private volatile long logStartOffset;

  ServerProcess(
      Path logFile,
      Path dataDirectory,
      List<String> command,
      Map<String, String> environment,
      DataInitializer dataInitializer,
      ReadinessCheck readinessCheck) {
    this.logFile = logFile;
    this.dataDirectory = dataDirectory;
    this.command = List.copyOf(command);
    this.environment = Map.copyOf(environment);
    this.dataInitializer = dataInitializer;
    this.readinessCheck = readinessCheck;
  }

  /**
   * Returns a process that is not started yet. It runs in {@code dataDirectory}, and is ready once
   * its output contains {@code readyText}.
   */
  public static ServerProcess createProcess(
      Path logFile,
      Path dataDirectory,
      List<String> command,
      Map<String, String> environment,
      String readyText) {
    return new ServerProcess(
        logFile,
        dataDirectory,
        command,
        environment,
        () -> {},
        process -> process.readLog().contains(readyText));
  }

  /** Starts all processes, then waits for all. On failure none is left running. */
  public static void startAll(List<ServerProcess> processes) throws IOException {
    try {
      for (ServerProcess process : processes) {
        process.launch();
      }
      for (ServerProcess process : processes) {
        process.waitUntilReady();
      }
    } catch (IOException | RuntimeException e) {
      processes.forEach(ServerProcess::kill);
      throw e;
    }
  }

  /** Starts the process without waiting; a quorum member is not ready until its peers run. */
  public synchronized void launch() throws IOException {
    if (isAlive()) {
      return;
    }
    Files.createDirectories(dataDirectory);
    dataInitializer.initializeData();
    logStartOffset = Files.exists(logFile) ? Files.size(logFile) : 0;
    List<String> arguments = new ArrayList<>();
    // In its own session the server does not receive the terminal's Ctrl-C before its clients end.
    Executables.findOnPath("setsid").ifPresent(setsid -> arguments.add(setsid.toString()));
    arguments.addAll(List.of("/bin/sh", "-c", SUPERVISOR_SCRIPT, "weir-server"));
    arguments.addAll(command);
    ProcessBuilder builder =
        new ProcessBuilder(arguments)
            .directory(dataDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    process = builder.start();
  }

  /** Blocks until the server accepts requests; fails with its log if it exits or times out. */
  public void waitUntilReady() throws IOException {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    IOException lastFailure = null;
    while (isAlive() && System.nanoTime() - deadlineNanos < 0) {
      try {
        if (readinessCheck.isReady(this)) {
          return;
        }
      } catch (IOException e) {
        lastFailure = e;
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while waiting for the server of " + logFile);
      }
    }
    String log = readLog();
    throw new IOException(
        "Server %s. End of %s:%n%s"
            .formatted(
                isAlive() ? "was not ready within " + READY_TIMEOUT : "exited during start-up",
                logFile,
                log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH))),
        lastFailure);
  }

  /** Kills the process if it runs, starts it again and waits until it is ready. */
  public void restart() throws IOException {
    kill();
    launch();
    waitUntilReady();
  }

  /** Sends SIGKILL to the process and its descendants and waits for the process to end. */
  public synchronized void kill() {
    Process current = process;
    if (current == null) {
      return;
    }
    List<ProcessHandle> descendants = current.descendants().toList();
    current.destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
    waitUntilEnded(current);
    process = null;
  }

  /**
   * {@link Process#onExit} polls the pid of a reaped process, which a new thread may have taken.
   */
  private static void waitUntilEnded(Process endingProcess) {
    while (endingProcess.isAlive()) LockSupport.parkNanos(END_POLL_NANOS);
  }

  /** Sends SIGTERM and waits for the process to end. */
  public synchronized void terminate() {
    Process current = getRunningProcess();
    current.destroy();
    waitUntilEnded(current);
    process = null;
  }

  /** Sends SIGSTOP, and waits for its delivery: connections stay open and nothing answers. */
  public void pause() {
    for (ProcessHandle handle : sendSignal("STOP")) {
      long deadline = System.nanoTime() + PAUSE_TIMEOUT.toNanos();
      while (isSchedulable(handle) && System.nanoTime() < deadline)
        LockSupport.parkNanos(1_000_000);
    }
  }

  private static boolean isSchedulable(ProcessHandle handle) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(handle.pid()), "status")).stream()
          .anyMatch(line -> line.matches("State:\\s+[RSD] .*"));
    } catch (IOException _) {
      return false; // The process has ended.
    }
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  /** Kills the process and deletes its data, so that {@link #restart} starts on an empty disk. */
  public synchronized void wipe() throws IOException {
    kill();
    Directories.deleteRecursively(dataDirectory);
  }

  /** Blocks until the process ends by itself, and returns its exit code. */
  public int waitForExit() {
    return getRunningProcess().onExit().join().exitValue();
  }

  public boolean isAlive() {
    Process current = process;
    return current != null && current.isAlive();
  }

  public long getPid() {
    return getRunningProcess().pid();
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  /** Returns the server's output since its latest start. */
  public String readLog() throws IOException {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(logStartOffset);
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  /** Sends a signal that asks the server to end, and kills it if it does not end in time. */
  synchronized void stopWithSignal(String signal) {
    resume();
    sendSignal(signal);
    Process current = getRunningProcess();
    current.onExit().completeOnTimeout(current, STOP_TIMEOUT.toMillis(), MILLISECONDS).join();
    kill();
  }

  /** Sends a signal to the process, then to its descendants, which may have ended meanwhile. */
  private synchronized List<ProcessHandle> sendSignal(String signal) {
    ProcessHandle root = getRunningProcess().toHandle();
    List<String> arguments = new ArrayList<>(List.of("/bin/sh", "-c", "kill \"$@\"", "kill"));
    arguments.add("-" + signal);
    List<ProcessHandle> handles = Stream.concat(Stream.of(root), root.descendants()).toList();
    handles.forEach(handle -> arguments.add(Long.toString(handle.pid())));
    try {
      new ProcessBuilder(arguments).start().onExit().join();
      return handles;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot send SIG" + signal + " to pid=" + root.pid(), e);
    }
  }

  private Process getRunningProcess() {
    Process current = process;
    if (current == null) {
      throw new IllegalStateException("The server of " + logFile + " is not running");
    }
    return current;
  }

  @Override
  public void close() {
    kill();
  }
}
