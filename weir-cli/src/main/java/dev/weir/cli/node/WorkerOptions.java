package dev.weir.cli.node;

import dev.weir.api.internal.HeapBudget;
import dev.weir.cli.console.ByteCount;
import dev.weir.cli.console.Formats;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.http.ReadServer;
import dev.weir.cli.job.JarJobLoader;
import dev.weir.runtime.platform.LocalMachineProbe;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.read.ReadSettings;
import dev.weir.runtime.storage.DurableFiles;
import dev.weir.runtime.worker.Worker;
import dev.weir.runtime.worker.WorkerSettings;
import dev.weir.state.StateBackend;
import dev.weir.state.StateClock;
import dev.weir.state.StateSettings;
import dev.weir.state.TieredStateBackend;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The resources of a worker, which {@code worker} and {@code run} share. */
public final class WorkerOptions {
  /** The bit sets of row pages are on the heap, and take a 32nd of the pages' size. */
  private static final int STATE_BYTES_PER_HEAP_BYTE = 4;

  /** Classes, compiled code, stacks and native buffers take this and a 16th of the memory. */
  private static final long JVM_OVERHEAD_BYTES = 256 << 20;

  @Option(names = "--cores", paramLabel = "N", description = "Task threads. Default: all cores.")
  private int coreCount = Machine.getCoreCount();

  @Option(
      names = "--state-memory",
      paramLabel = "SIZE",
      description =
          "Memory for state, at most 4 times the heap. Default: 40%% of the memory, or what the heap and the JVM leave.")
  private @Nullable ByteCount stateMemory;

  @Option(
      names = "--disk-cache",
      paramLabel = "SIZE",
      description = "Local disk space for state. Default: half of the free space.")
  private @Nullable ByteCount diskCache;

  @Option(
      names = "--max-read-rate",
      paramLabel = "N",
      description = "Reads of state per second above which they get 429. Default: 4000 per core.")
  private @Nullable Integer maxReadRate;

  private int getMaxReadRate() {
    if (maxReadRate == null) return getCoreCount() * ReadSettings.DEFAULT_RATE_PER_CORE;
    Ranges.checkRange("--max-read-rate", maxReadRate, 1, 10_000_000);
    return maxReadRate;
  }

  public int getCoreCount() {
    return Ranges.checkCoreCount("--cores", coreCount);
  }

  static long computeDefaultStateBytes(long memoryBytes, long heapBytes) {
    long freeBytes = memoryBytes - heapBytes - JVM_OVERHEAD_BYTES - memoryBytes / 16;
    return Math.clamp(freeBytes, memoryBytes / 16, memoryBytes * 2 / 5);
  }

  private long getStateMemoryBytes() {
    long limit = Runtime.getRuntime().maxMemory() * STATE_BYTES_PER_HEAP_BYTE;
    if (stateMemory == null)
      return Math.min(
          limit,
          computeDefaultStateBytes(Machine.getMemoryBytes(), Runtime.getRuntime().maxMemory()));
    if (stateMemory.value() <= limit) return stateMemory.value();
    System.err.printf(
        "The state memory is limited to %s, which is %d times the heap; for more, raise -Xmx in WEIR_JAVA_OPTIONS%n",
        Formats.formatBytes(limit), STATE_BYTES_PER_HEAP_BYTE);
    return limit;
  }

  /**
   * Starts a worker whose caches are in {@code localDirectory}, and attaches {@code readServer}.
   */
  public Worker startWorker(
      Platform platform,
      String name,
      Path localDirectory,
      boolean cachesState,
      @Nullable ReadServer readServer)
      throws IOException {
    Path stateDirectory = cachesState ? createStateDirectory(localDirectory) : null;
    StateSettings stateSettings =
        new StateSettings(
            stateDirectory,
            getStateMemoryBytes(),
            stateDirectory == null ? 0 : computeDiskCacheBytes(stateDirectory));
    Scheduler scheduler = platform.scheduler();
    StateBackend backend =
        new TieredStateBackend(
            stateSettings,
            scheduler.getBlockingExecutor(),
            scheduler.getBlockingExecutor(),
            new StateClock(scheduler::getNanos, scheduler::scheduleAction));
    WorkerSettings settings =
        new WorkerSettings(
            name,
            ProcessHandle.current().pid(),
            getCoreCount(),
            Runtime.getRuntime().maxMemory(),
            HeapBudget.STAGED_OUTPUT.getLimitBytes(),
            stateDirectory,
            new ReadSettings(readServer == null ? "" : readServer.getUrl(), getMaxReadRate()));
    Worker worker =
        new Worker(
            platform,
            settings,
            backend,
            JarJobLoader.createForStore(
                platform.objects(), localDirectory, platform.scheduler()::renewThreads),
            new LocalMachineProbe(localDirectory));
    worker.start();
    if (readServer != null) readServer.attachService(worker.getReads());
    return worker;
  }

  private long computeDiskCacheBytes(Path stateDirectory) throws IOException {
    if (diskCache != null) return diskCache.value();
    return (Machine.getFreeDiskBytes(stateDirectory) + PathUtils.sizeOfDirectory(stateDirectory))
        / 2;
  }

  private static @Nullable Path createStateDirectory(Path localDirectory) throws IOException {
    Path stateDirectory = localDirectory.resolve("state");
    try {
      DurableFiles.createPrivateDirectory(stateDirectory);
      return stateDirectory;
    } catch (IOException exception) {
      tolerateDiskFailure(localDirectory, exception);
      return null;
    }
  }

  /** Logs a failure of the cache's disk. Rethrows one that shows a wrong {@code localDirectory}. */
  static void tolerateDiskFailure(Path localDirectory, IOException failure) throws IOException {
    if (failure instanceof AccessDeniedException || failure instanceof FileAlreadyExistsException)
      throw failure;
    LoggerFactory.getLogger(WorkerOptions.class)
        .warn(
            "Cannot write to {}, so the worker has no disk cache until it is restarted: {}",
            localDirectory,
            failure.getMessage());
  }
}
