package dev.weir.benchmarks.state;

import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.KeyedStore;
import dev.weir.state.StateBackend;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the same accesses on either store. Equal checksums show that both gave the same answers. */
@Command(name = "access", description = "Measures one task's state accesses, with checkpoints.")
final class AccessBenchmark implements Callable<Integer> {
  enum WorkloadKind {
    METER,
    PROFILE,
    ORDERED
  }

  @Mixin BackendOptions backendOptions = new BackendOptions();

  @Option(names = "--workload", description = "meter, profile or ordered")
  WorkloadKind workloadKind = WorkloadKind.METER;

  @Option(names = "--keys", description = "The number of keys.")
  int keyCount = 1_000_000;

  @Option(names = "--records-per-checkpoint", description = "The checkpoint interval.")
  long recordsPerCheckpoint = 30_000_000;

  @Option(names = "--checkpoints", description = "The measured intervals.")
  int checkpointCount = 8;

  @Option(names = "--warmup-checkpoints", description = "The intervals before those.")
  int warmupCount = 2;

  @Option(names = "--records-per-window", description = "For each key of the meter workload.")
  int recordsPerWindow = 60;

  @Option(names = "--late-per-mille", description = "The meter records that update the history.")
  int latePerMille;

  @Option(names = "--entries", description = "For each key of the ordered workload.")
  long entryCount = 1;

  @Option(names = "--pattern", description = "Of the ordered workload: ${COMPLETION-CANDIDATES}")
  OrderedWorkload.AccessPattern pattern = OrderedWorkload.AccessPattern.QUEUE;

  @Override
  public Integer call() throws IOException {
    Path directory = backendOptions.createDirectory();
    try (ExecutorService executor = Executors.newCachedThreadPool();
        ObjectStore objects = new DirectoryObjectStore(directory.resolve("objects"));
        StateBackend backend =
            backendOptions.createBackend(directory.resolve("local"), 1, executor);
        KeyedStore store = backend.openStore(StoreDriver.createSpec(objects, List.of()))) {
      Workload workload =
          switch (workloadKind) {
            case METER -> new MeterWorkload(store, keyCount, recordsPerWindow, latePerMille);
            case PROFILE -> new ProfileWorkload(store, keyCount);
            case ORDERED -> new OrderedWorkload(store, pattern, keyCount, entryCount);
          };
      StoreDriver driver = new StoreDriver(store, workload, objects, executor);
      if (workloadKind == WorkloadKind.ORDERED) driver.processRecords(keyCount * entryCount);
      measureWorkload(driver, workload);
    } finally {
      Measurements.deleteDirectory(directory);
    }
    return 0;
  }

  private StateHandle runIntervals(StoreDriver driver, int count) {
    for (int i = 0; i < count; i++) {
      driver.processRecords(recordsPerCheckpoint);
      driver.takeCheckpoint();
    }
    return driver.waitForUpload();
  }

  private void measureWorkload(StoreDriver driver, Workload workload) {
    runIntervals(driver, Math.max(1, warmupCount));
    long warmupRecordCount = driver.getRecordCount();
    long warmupBytes = driver.getUploadedBytes();
    int warmupFreezeCount = driver.getFreezeNanos().size();
    long processNanos = Measurements.getProcessCpuNanos();
    long threadNanos = Measurements.getThreadCpuNanos();
    long wallNanos = System.nanoTime();
    StateHandle handle = runIntervals(driver, checkpointCount);
    double recordCount = (double) (driver.getRecordCount() - warmupRecordCount);
    List<Long> freezeNanos = driver.getFreezeNanos().stream().skip(warmupFreezeCount).toList();
    System.out.printf(
        "%s %s: ns/record p5=%.1f wall=%.1f task=%.1f process=%.1f; checkpoints=%d freeze ms median=%.1f"
            + " max=%.1f; uploaded bytes/record=%.1f; state MB=%d; checksum=%016x%n",
        backendOptions.store,
        workloadKind,
        Measurements.getPercentileMillis(driver.getSliceNanos(), 5) * 1e6 / StoreDriver.SLICE_SIZE,
        (double) (System.nanoTime() - wallNanos) / recordCount,
        (double) (Measurements.getThreadCpuNanos() - threadNanos) / recordCount,
        (double) (Measurements.getProcessCpuNanos() - processNanos) / recordCount,
        freezeNanos.size(),
        Measurements.getPercentileMillis(freezeNanos, 50),
        Measurements.getPercentileMillis(freezeNanos, 100),
        (double) (driver.getUploadedBytes() - warmupBytes) / recordCount,
        handle.stateByteCount() / 1_000_000,
        workload.getChecksum());
  }
}
