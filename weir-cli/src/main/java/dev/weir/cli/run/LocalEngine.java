package dev.weir.cli.run;

import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiRoutes;
import dev.weir.cli.http.ApiServer;
import dev.weir.cli.http.ApiTokens;
import dev.weir.cli.http.ReadServer;
import dev.weir.cli.node.WorkerOptions;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.coordinator.Coordinator;
import dev.weir.runtime.coordinator.CoordinatorSettings;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.ProtocolObserver;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.worker.Worker;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A metadata store, a coordinator and optionally a worker in this process, on a locked directory.
 * They run until the process exits; all that they have confirmed is durable.
 */
public final class LocalEngine implements AutoCloseable {
  private static final String LOOPBACK_HOST = "127.0.0.1";
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration COLLECTION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final ClusterDirectory directory;
  private final ProtocolObserver observer;
  private final RunStores stores;
  private final ThreadScheduler scheduler;
  private final InProcessNetwork network = new InProcessNetwork();
  private final Coordinator coordinator;
  private @Nullable Worker worker;
  private @Nullable ApiTokens tokens;

  /** Starts all but the worker. No job runs until one is submitted. */
  public LocalEngine(
      ClusterDirectory directory,
      int taskThreadCount,
      @Nullable Integer httpPort,
      ProtocolObserver observer,
      ObjLongConsumer<String> savepointListener)
      throws IOException, InterruptedException {
    this.directory = directory;
    this.observer = observer;
    stores = new RunStores(directory);
    scheduler = new ThreadScheduler(taskThreadCount);

    ApiRoutes routes = httpPort == null ? null : new ApiRoutes(getObjects(), getSnapshotLocation());
    String url = httpPort == null || routes == null ? "" : startServer(httpPort, routes);
    coordinator =
        new Coordinator(
            createPlatform("coordinator"),
            new CoordinatorSettings(
                "coordinator", ProcessHandle.current().pid(), url, /* resumesJobs= */ false));
    coordinator.start();
    if (routes != null) {
      routes.setSavepointListener(savepointListener);
      routes.attachControl(coordinator);
    }
  }

  public ClusterControl getControl() {
    return coordinator;
  }

  public ObjectStore getObjects() {
    return stores.getObjects();
  }

  public String getSnapshotLocation() {
    return directory.getSnapshotDirectory().toString();
  }

  public ClusterStatus waitUntilLeader() throws InterruptedException {
    return waitUntil(ClusterStatus::isLeader);
  }

  /** Starts the worker and waits until the coordinator sees it. */
  void startWorker(WorkerOptions options) throws IOException, InterruptedException {
    ReadServer readServer =
        tokens == null
            ? null
            : new ReadServer(
                new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK_HOST), 0),
                LOOPBACK_HOST,
                null,
                tokens,
                options.getCoreCount());
    worker =
        options.startWorker(
            createPlatform("worker"),
            "worker",
            directory.getLocalDirectory("worker"),
            /* cachesState= */ true,
            readServer);
    waitUntil(status -> !status.workers().isEmpty());
  }

  /**
   * A short run ends before the periodic collection. After a failure, the next run repeats this.
   */
  void collectDefinitions() {
    coordinator
        .collectDefinitions()
        .orTimeout(COLLECTION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
  }

  private ClusterStatus waitUntil(Predicate<ClusterStatus> condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      ClusterStatus status = coordinator.getStatus().join();
      if (condition.test(status)) return status;
      Thread.sleep(POLL_INTERVAL);
    }
    throw new CommandException(
        ExitCode.UNAVAILABLE,
        "The engine did not start in %s within %d s"
            .formatted(directory.root(), READY_TIMEOUT.toSeconds()));
  }

  private String startServer(int port, ApiRoutes routes) throws IOException {
    tokens = new ApiTokens(ClusterCredentials.loadOrCreate(directory.getCredentialsDirectory()));
    ApiServer.Binding binding = new ApiServer.Binding(LOOPBACK_HOST, LOOPBACK_HOST, port, null);
    String url = new ApiServer(binding, tokens, routes).getUrl();
    stores.getPidFile().writeUrl(url);
    return url;
  }

  private Platform createPlatform(String address) {
    return new Platform(
        scheduler, network.createTransport(address), stores.getMetadata(), getObjects(), observer);
  }

  /** Ends all threads and releases the directory, for a process that continues without it. */
  void releaseResources() throws IOException {
    if (worker != null) worker.shutDown().join();
    coordinator.shutDown().join();
    network.close();
    scheduler.close();
    stores.releaseStores();
  }

  /** Leaves the locks to the process's exit, so that no thread writes after their release. */
  @Override
  public void close() {
    try {
      coordinator.close();
    } finally {
      stores.close();
    }
  }
}
