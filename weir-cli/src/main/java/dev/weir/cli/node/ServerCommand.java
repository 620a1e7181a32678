package dev.weir.cli.node;

import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * A process that serves until a signal ends it. It has no shutdown sequence: the cluster must
 * survive SIGKILL anyway, and peers notice closed connections at once.
 */
abstract class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "The output of weir credentials create.")
  private Path credentialsDirectory = Path.of("");

  @Option(
      names = "--pid-file",
      paramLabel = "FILE",
      description = "Write the pid to this file and keep it locked.")
  private @Nullable Path pidFilePath;

  /** The file to which {@code weir cluster start} has redirected this process's output. */
  @Option(names = "--rotate-log", hidden = true)
  private @Nullable Path logFile;

  /** Starts the server and returns what must stay reachable while it runs. */
  abstract Object startServer(ClusterCredentials credentials, @Nullable PidFile pidFile)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (PidFile pidFile =
        pidFilePath == null ? null : PidFile.acquireFile(pidFilePath, pidFilePath)) {
      if (logFile != null) LogRotator.startRotation(logFile);
      Object server =
          startServer(ClusterCredentials.loadCredentials(credentialsDirectory), pidFile);
      try {
        new CountDownLatch(1).await();
      } finally {
        Reference.reachabilityFence(server); // The collector would close its lock files.
      }
    }
    return 0;
  }
}
