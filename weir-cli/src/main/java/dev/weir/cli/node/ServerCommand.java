package dev.weir.cli.node;

import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * A process that serves until a signal ends it. Its shutdown only saves time: the cluster must
 * survive SIGKILL anyway.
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

  /** Has SIGTERM and SIGINT start {@code shutdown}, and delays the exit until that has ended. */
  static void installShutdownHook(Supplier<CompletableFuture<Void>> shutdown) {
    long timeoutMillis = Timeouts.SHUTDOWN.plusSeconds(1).toMillis(); // For a blocked event loop.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    shutdown
                        .get()
                        .completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS)
                        .join(),
                "weir-shutdown"));
  }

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
