package dev.weir.testkit.simulation;

import dev.weir.runtime.concurrent.ReadMonitor;
import dev.weir.runtime.concurrent.WriteMonitor;
import dev.weir.runtime.control.JobLoader;
import dev.weir.runtime.coordinator.Coordinator;
import dev.weir.runtime.coordinator.CoordinatorSettings;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.ProtocolObserver;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.read.ReadSettings;
import dev.weir.runtime.worker.Worker;
import dev.weir.runtime.worker.WorkerSettings;
import dev.weir.state.StateBackend;
import dev.weir.state.StateClock;
import dev.weir.state.StateSettings;
import dev.weir.state.StoreSpec;
import dev.weir.state.TieredStateBackend;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Production coordinators and workers on simulated machines, with the servers that they use. */
public final class SimulatedCluster implements AutoCloseable {
  /** Keeps the unique identifiers of two clusters apart. */
  private static final int COPY_PID_OFFSET = 1_000_000;

  private final EventLoop loop;
  private final ClusterSettings settings;
  private final SimulatedNetwork network;
  private final List<RemoteService> services = new ArrayList<>();
  private final SimulatedMetadataStore metadata;
  private final SimulatedObjectStore objects;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<StateBackend> stateBackends = new ArrayList<>();
  private final List<ProtocolObserver> observers = new ArrayList<>();
  private final Map<String, Long> heapBytesByWorker = new HashMap<>();
  private final @Nullable Path diskDirectory;
  private @Nullable JobLoader jobLoader;
  private int processCount;
  private boolean isSelfContained = true;
  private long maxRereadBytes = CoordinatorSettings.DEFAULT_MAX_REREAD_BYTES;

  public SimulatedCluster(EventLoop loop, ClusterSettings settings) {
    this(loop, settings, new MemoryObjectStore());
  }

  private SimulatedCluster(
      EventLoop loop, ClusterSettings settings, MemoryObjectStore storedObjects) {
    this.loop = loop;
    this.settings = settings;
    network = new SimulatedNetwork(loop);
    metadata = new SimulatedMetadataStore(loop, addService("metadata"));
    objects = new SimulatedObjectStore(addService("objects"), storedObjects);
    diskDirectory = settings.diskBudgetBytes() == 0 ? null : createTemporaryDirectory();
    for (int index = 0; index < settings.coordinatorCount(); index++) {
      nodes.add(new SimulatedNode("coordinator" + index, true, null, loop.getRandom()));
    }
    for (int index = 0; index < settings.workerCount(); index++) {
      String name = "worker" + index;
      LocalDisk disk =
          diskDirectory == null
              ? null
              : new LocalDisk(loop.getRandom(), diskDirectory.resolve(name));
      nodes.add(new SimulatedNode(name, false, disk, loop.getRandom()));
    }
  }

  /**
   * Returns another cluster with a copy of this one's metadata, and the same snapshot store or a
   * copy of it.
   */
  public SimulatedCluster createCopy(boolean sharesObjects) {
    SimulatedCluster copy =
        new SimulatedCluster(
            loop, settings, sharesObjects ? getStoredObjects() : getStoredObjects().createCopy());
    copy.metadata.restoreBackup(metadata.createBackup());
    copy.processCount = processCount;
    copy.isSelfContained = isSelfContained;
    processCount += COPY_PID_OFFSET;
    return copy;
  }

  private static Path createTemporaryDirectory() {
    try {
      return Files.createTempDirectory("weir-simulation");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private RemoteService addService(String name) {
    RemoteService service = new RemoteService(name, loop);
    services.add(service);
    return service;
  }

  public <T> SimulatedSource<T> addSource(boolean isBounded) {
    return new SimulatedSource<>(loop, addService("source"), isBounded);
  }

  public SimulatedSink addSink(SimulatedSink.Settings sinkSettings) {
    return new SimulatedSink(loop, addService("sink"), sinkSettings);
  }

  /** Sets {@link CoordinatorSettings#maxRereadBytes} for coordinators that start later. */
  public void setMaxRereadBytes(long byteCount) {
    maxRereadBytes = byteCount;
  }

  /** Sets {@link CoordinatorSettings#isSelfContained} for later coordinators and copies. */
  public void setSelfContained(boolean isSelfContained) {
    this.isSelfContained = isSelfContained;
  }

  /** Adds an observer, which runs in the process that takes the step. */
  public void addObserver(ProtocolObserver observer) {
    observers.add(observer);
  }

  /** Adds one who is told of each frame that a process sends, whether or not it arrives. */
  public void addFrameObserver(BiConsumer<SimulatedProcess, byte[]> observer) {
    network.addFrameObserver(observer);
  }

  public EventLoop getLoop() {
    return loop;
  }

  public SimulatedMetadataStore getMetadata() {
    return metadata;
  }

  public MemoryObjectStore getStoredObjects() {
    return objects.content();
  }

  /** Returns the server of that name: metadata, objects, or the first source or sink. */
  public RemoteService getService(String name) {
    return services.stream()
        .filter(service -> service.toString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Delays all that {@code fromNode} sends to {@code toNode} for {@code durationNanos}. */
  public void cutRoute(String fromNode, String toNode, long durationNanos) {
    network.cutRoute(fromNode, toNode, durationNanos);
  }

  public void resetConnections(String firstNode, String secondNode) {
    network.resetConnections(firstNode, secondNode);
  }

  /** Kills the node's process, and restarts it with an empty disk after {@code downtimeNanos}. */
  public void crashNode(String nodeName, long downtimeNanos) {
    nodes.stream()
        .filter(node -> node.name.equals(nodeName))
        .forEach(node -> crashNode(node, 0, downtimeNanos, LocalDisk.Condition.EMPTY));
  }

  /** Sets the heap that the worker reports from its next start on. */
  public void setWorkerHeap(String nodeName, long heapBytes) {
    heapBytesByWorker.put(nodeName, heapBytes);
  }

  /** Kills the node's process, and restarts it with its disk after {@code downtime}. */
  public void restartNode(String nodeName, Duration downtime) {
    nodes.stream()
        .filter(node -> node.name.equals(nodeName))
        .forEach(node -> crashNode(node, 0, downtime.toNanos(), LocalDisk.Condition.CURRENT));
  }

  /**
   * Sends the node's process a termination signal, and restarts it {@code downtime} after its exit.
   */
  public CompletableFuture<Void> shutDownNode(String nodeName, Duration downtime) {
    SimulatedNode node =
        nodes.stream().filter(other -> other.name.equals(nodeName)).findAny().orElseThrow();
    SimulatedProcess process = node.process;
    CompletableFuture<Void> exited = new CompletableFuture<>();
    Runnable exit =
        () -> {
          if (Objects.equals(node.process, process)) restartNode(nodeName, downtime);
          exited.complete(null);
        };
    if (process != null)
      loop.scheduleAction(
          process,
          0,
          () -> {
            var _ = node.shutdownAction.get().thenRun(() -> loop.scheduleAction(0, exit));
          });
    // The shutdown hook has this timeout too.
    loop.scheduleAction(Timeouts.SHUTDOWN.plusSeconds(1).toNanos(), exit);
    return exited;
  }

  /** Stops all threads of the node's process for {@code duration}. Its connections stay open. */
  public void pauseNode(String nodeName, Duration duration) {
    for (SimulatedNode node : nodes) {
      if (node.name.equals(nodeName) && node.process != null)
        node.process.pauseFor(duration.toNanos());
    }
  }

  /** Makes the node's process slow for {@code duration}. */
  public void slowDownNode(String nodeName, Slowness kind, Duration duration) {
    for (SimulatedNode node : nodes) {
      if (node.name.equals(nodeName) && node.process != null)
        node.process.startSlowness(kind, duration.toNanos());
    }
  }

  /** Makes the probes of the node's disk hang, until it restarts. */
  public void hangDisk(String nodeName) {
    for (SimulatedNode node : nodes) {
      if (node.name.equals(nodeName) && node.process != null) node.process.hangDisk();
    }
  }

  /** Kills every process for good. */
  public void stopNodes() {
    nodes.forEach(node -> crashNode(node, 0, Long.MAX_VALUE / 2, LocalDisk.Condition.EMPTY));
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  List<RemoteService> getServices() {
    return services;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  /** Returns the stores that are open in a live worker although it has opened a later epoch's. */
  public List<StoreSpec> listStaleStores() {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(node.stateBackend))
        .flatMap(backend -> backend.listStaleStores().stream())
        .toList();
  }

  /** Returns the native memory that the stores of all live workers hold. */
  public long getNativeByteCount() {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(node.stateBackend))
        .mapToLong(OwningStateBackend::getNativeByteCount)
        .sum();
  }

  /** Starts every machine; workers build their pipelines with {@code loader}. */
  public void startNodes(JobLoader loader) {
    jobLoader = loader;
    for (SimulatedNode node : nodes) {
      loop.scheduleAction(loop.getRandom().drawNanos(1, 200), () -> startProcess(node));
    }
  }

  /**
   * Kills the node's process, if it has one, and starts another after {@code downtimeNanos}.
   *
   * @param silenceNanos the time until peers notice that their connections are closed
   */
  void crashNode(
      SimulatedNode node,
      long silenceNanos,
      long downtimeNanos,
      LocalDisk.Condition diskCondition) {
    SimulatedProcess process = node.process;
    if (process == null) return;
    process.markCrashed();
    node.process = null;
    node.control = null;
    node.reads = null;
    node.stateBackend = null;
    node.shutdownAction = CompletableFuture::new;
    network.dropConnections(process, silenceNanos);
    loop.scheduleAction(
        downtimeNanos,
        () -> {
          if (node.disk != null) {
            loop.getTrace().countEvent("restart with disk " + diskCondition, node);
            node.disk.remountDisk(diskCondition);
          }
          startProcess(node);
        });
  }

  private void startProcess(SimulatedNode node) {
    SimulatedProcess process =
        new SimulatedProcess(loop, node.name, ++processCount, node.clockSkewMillis);
    node.process = process;
    // A process listens on the port of its predecessor, or on another one.
    String address = node.name + ":" + loop.getRandom().nextInt(7000, 7002);
    Platform platform =
        new Platform(
            process,
            network.createTransport(process, address),
            metadata,
            new ReadMonitor(new WriteMonitor(objects, process), process),
            step -> {
              loop.getTrace().logEvent("reaches %s", step);
              observers.forEach(observer -> observer.observeStep(step));
            });
    loop.scheduleAction(
        process,
        0,
        () -> {
          loop.getTrace().logEvent("starts at %s", address);
          if (node.isCoordinator) startCoordinator(node, process, platform);
          else startWorker(node, process, platform);
        });
  }

  private void startCoordinator(SimulatedNode node, SimulatedProcess process, Platform platform) {
    Coordinator coordinator =
        new Coordinator(
            platform,
            new CoordinatorSettings(
                node.name, process.getPid(), "", true, isSelfContained, maxRereadBytes));
    coordinator.start();
    node.control = coordinator;
    node.shutdownAction = coordinator::shutDown;
  }

  private void startWorker(SimulatedNode node, SimulatedProcess process, Platform platform) {
    StateSettings stateSettings =
        new StateSettings(
            node.disk == null ? null : node.disk.getDirectory(),
            settings.memoryBudgetBytes(),
            settings.diskBudgetBytes(),
            /* timerHeapBytes= */ settings.memoryBudgetBytes() / 16);
    OwningStateBackend backend =
        new OwningStateBackend(
            new TieredStateBackend(
                stateSettings,
                process.getBlockingExecutor(),
                /* restoreExecutor= */ Runnable::run,
                new StateClock(
                    platform.scheduler()::getNanos, platform.scheduler()::scheduleAction)));
    stateBackends.add(backend);
    node.stateBackend = backend;
    WorkerSettings workerSettings =
        new WorkerSettings(
            node.name,
            process.getPid(),
            settings.coreCount(),
            heapBytesByWorker.getOrDefault(node.name, 6L << 30),
            settings.stagedOutputLimitBytes(),
            node.disk == null ? null : node.disk.getDirectory(),
            new ReadSettings(node.name, ReadSettings.DEFAULT_RATE_PER_CORE));
    Worker worker =
        new Worker(
            platform,
            workerSettings,
            backend,
            Objects.requireNonNull(jobLoader),
            new SimulatedMachineProbe(process));
    worker.start();
    node.shutdownAction = worker::shutDown;
    node.reads = worker.getReads();
  }

  /** Releases memory and files. Call it after {@link EventLoop#runScenario} has returned. */
  @Override
  public void close() {
    stateBackends.forEach(StateBackend::close);
    try {
      if (diskDirectory != null) LocalDisk.deleteDirectory(diskDirectory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
