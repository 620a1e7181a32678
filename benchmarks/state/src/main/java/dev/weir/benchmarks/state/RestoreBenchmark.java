package dev.weir.benchmarks.state;

import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.KeyedStore;
import dev.weir.state.Snapshots;
import dev.weir.state.StateBackend;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Compares restores of one task that has the meter job's history. A lazy restore is the product's.
 * An eager one first downloads every object to the disk cache.
 */
@Command(name = "restore", description = "Compares local, lazy and eager restores.")
final class RestoreBenchmark implements Callable<Integer> {
  private static final int DOWNLOAD_THREAD_COUNT = 8;
  private static final int LATE_READ_COUNT = 256;

  private enum Mode {
    LOCAL,
    LAZY,
    EAGER
  }

  @Mixin BackendOptions backendOptions = new BackendOptions();

  @Option(names = "--keys", description = "The number of keys.")
  int keyCount = 187_500;

  @Option(names = "--windows", description = "The length of the history.")
  int windowCount = 50;

  @Option(names = "--latency-ms", description = "Added to each request of a restore.")
  long latencyMillis = 30;

  @Option(names = "--request-mb-per-s", description = "The transfer rate of each request.")
  long megabytesPerSecond = 90;

  private final ExecutorService executor = Executors.newCachedThreadPool();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path directory = backendOptions.createDirectory();
    try (executor;
        ObjectStore objects = new DirectoryObjectStore(directory.resolve("objects"))) {
      StateHandle handle = writeHistory(objects, directory.resolve("local"));
      System.out.printf(
          "state MB=%d objects=%d%n",
          handle.stateByteCount() / 1_000_000,
          Snapshots.listReferencedObjects(objects, handle).size());
      for (int round = 0; round < 3; round++) {
        for (Mode mode : Mode.values()) {
          Path cache =
              Files.createDirectories(directory.resolve(mode == Mode.LOCAL ? "local" : "empty"));
          measureRestore(mode, objects, handle, cache);
          if (mode != Mode.LOCAL) Measurements.deleteDirectory(cache);
        }
      }
    } finally {
      Measurements.deleteDirectory(directory);
    }
    return 0;
  }

  private StateHandle writeHistory(ObjectStore objects, Path cache) throws IOException {
    try (StateBackend backend = backendOptions.createBackend(cache, 1, executor);
        KeyedStore store = backend.openStore(StoreDriver.createSpec(objects, List.of()))) {
      StoreDriver driver =
          new StoreDriver(store, new MeterWorkload(store, keyCount, 4, 0), objects, executor);
      for (int i = 0; i < windowCount; i++) {
        driver.processRecords(4L * keyCount);
        driver.takeCheckpoint();
      }
      return driver.waitForUpload();
    }
  }

  private void measureRestore(Mode mode, ObjectStore source, StateHandle handle, Path cache)
      throws IOException, InterruptedException, ExecutionException {
    DelayedObjectStore objects = new DelayedObjectStore(source, latencyMillis, megabytesPerSecond);
    long startNanos = System.nanoTime();
    if (mode == Mode.EAGER) downloadObjects(objects, handle, cache);
    try (StateBackend backend = backendOptions.createBackend(cache, 1, executor);
        KeyedStore store = backend.openStore(StoreDriver.createSpec(objects, List.of(handle)))) {
      long restoredNanos = System.nanoTime();
      long restoreBytes = objects.readBytes.get();
      long restoreReadCount = objects.readCount.get();
      MeterWorkload workload = new MeterWorkload(store, keyCount, 4, 1000);
      StoreDriver driver = new StoreDriver(store, workload, objects, executor);
      driver.skipRecords(4L * keyCount * windowCount + 1024 * 1024 + 1);
      long lateStartNanos = System.nanoTime();
      driver.processRecords(LATE_READ_COUNT);
      System.out.printf(
          "%s: restore ms=%d requests=%d MB=%.1f; first late reads ms/read=%.3f"
              + " requests/read=%.2f; checksum=%016x%n",
          mode,
          (restoredNanos - startNanos) / 1_000_000,
          restoreReadCount,
          restoreBytes / 1e6,
          (System.nanoTime() - lateStartNanos) / 1e6 / LATE_READ_COUNT,
          (double) (objects.readCount.get() - restoreReadCount) / LATE_READ_COUNT,
          workload.getChecksum());
    }
  }

  private static void downloadObjects(ObjectStore objects, StateHandle handle, Path cache)
      throws IOException, InterruptedException, ExecutionException {
    Path jobDirectory = Files.createDirectories(cache.resolve("job-job"));
    Set<String> names = Snapshots.listReferencedObjects(objects, handle);
    List<Callable<Path>> downloads = new ArrayList<>();
    for (ObjectInfo object : objects.listObjects(ObjectNames.DATA_PREFIX)) {
      Path file = jobDirectory.resolve(object.name().replace('/', '_'));
      if (names.contains(object.name())) {
        downloads.add(() -> Files.write(file, objects.getObject(object.name())));
      }
    }
    try (ExecutorService pool = Executors.newFixedThreadPool(DOWNLOAD_THREAD_COUNT)) {
      for (Future<Path> download : pool.invokeAll(downloads)) download.get();
    }
  }
}
