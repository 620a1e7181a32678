package dev.weir.benchmarks.platform;

import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Sends the store requests of a job with 1 s checkpoints, from one client for each simulated
 * worker, and prints each checkpoint's duration and lag. Usage: {@code LOCATION WORKERS SECONDS
 * READS_PER_SECOND}, with the store's variables in the environment.
 *
 * <p>In each checkpoint a worker waits for its earlier range reads and uploads one object. The
 * manifest follows, and garbage is deleted in the background. With reads, the disk caches count as
 * empty, so each worker also downloads what its requests permit.
 */
final class StoreLoadBenchmark {
  private static final int BUNDLE_BYTES = 100_000;
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int DOWNLOAD_BYTES = 1 << 20;
  private static final int READ_CREDIT_BYTES = 64 << 10;
  private static final int TABLE_BYTES = 8 << 20;
  private static final int TABLE_COUNT = 32;
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Worker(ObjectStore store, Queue<Future<?>> reads, AtomicInteger creditBytes) {}

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final String prefix = "store-load/" + UUID.randomUUID() + "/";
  private final List<Worker> workers = new ArrayList<>();
  private final List<String> tables = new ArrayList<>();
  private final Queue<String> garbage = new ConcurrentLinkedQueue<>();
  private final byte[] content = new byte[TABLE_BYTES];
  private final ObjectStore leader;
  private Future<?> deletion = executor.submit(() -> {});

  private StoreLoadBenchmark(String location, int workerCount) throws Exception {
    new Random(1).nextBytes(content);
    leader = ObjectStores.openStore(location);
    for (int index = 0; index < workerCount; index++) {
      workers.add(
          new Worker(
              ObjectStores.openStore(location),
              new ConcurrentLinkedQueue<>(),
              new AtomicInteger(ThreadLocalRandom.current().nextInt(DOWNLOAD_BYTES))));
    }
  }

  static void main(String[] arguments) throws Exception {
    StoreLoadBenchmark benchmark =
        new StoreLoadBenchmark(arguments[0], Integer.parseInt(arguments[1]));
    int readsPerSecond = Integer.parseInt(arguments[3]);
    if (readsPerSecond > 0) benchmark.startReads(readsPerSecond);
    benchmark.runCheckpoints(TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[2])));
    benchmark.leader.deleteObjects(benchmark.tables);
    System.exit(0);
  }

  private void startReads(int readsPerSecond) throws Exception {
    for (int index = 0; index < TABLE_COUNT; index++) {
      tables.add(leader.uploadObject(new UploadNames(prefix + "table-" + index), content));
    }
    Runnable reader =
        () -> {
          Worker worker = workers.get(ThreadLocalRandom.current().nextInt(workers.size()));
          worker.reads().add(startRead(worker, BLOCK_BYTES));
          addCredit(worker, READ_CREDIT_BYTES);
        };
    var _ =
        Executors.newSingleThreadScheduledExecutor()
            .scheduleAtFixedRate(reader, 0, INTERVAL_NANOS / readsPerSecond, TimeUnit.NANOSECONDS);
  }

  private Future<?> startRead(Worker worker, int length) {
    String table = tables.get(ThreadLocalRandom.current().nextInt(TABLE_COUNT));
    long offset = ThreadLocalRandom.current().nextLong(TABLE_BYTES / length) * length;
    return executor.submit(() -> worker.store().getRange(table, offset, length).length);
  }

  private void addCredit(Worker worker, int byteCount) {
    if (tables.isEmpty() || worker.creditBytes().addAndGet(byteCount) < DOWNLOAD_BYTES) return;
    worker.creditBytes().addAndGet(-DOWNLOAD_BYTES);
    var _ = startRead(worker, DOWNLOAD_BYTES);
  }

  private void runCheckpoints(long durationNanos) throws Exception {
    long startNanos = System.nanoTime();
    long triggerNanos = startNanos;
    System.out.println("second duration lag names");
    for (int checkpoint = 0; triggerNanos - startNanos < durationNanos; checkpoint++) {
      long previousNanos = triggerNanos;
      TimeUnit.NANOSECONDS.sleep(previousNanos + INTERVAL_NANOS - System.nanoTime());
      triggerNanos = System.nanoTime();
      int nameCount = saveCheckpoint(prefix + checkpoint + "-");
      long endNanos = System.nanoTime();
      System.out.printf(
          "%6.1f %8.3f %5.2f %d%n",
          (triggerNanos - startNanos) / 1e9,
          (endNanos - triggerNanos) / 1e9,
          (endNanos - previousNanos) / 1e9,
          nameCount);
    }
  }

  /** Returns the number of names that the uploads took. */
  private int saveCheckpoint(String namePrefix) throws Exception {
    Queue<String> takenNames = new ConcurrentLinkedQueue<>();
    List<Callable<String>> uploads = new ArrayList<>();
    for (Worker worker : workers) {
      int readCount = worker.reads().size();
      Supplier<String> names = recordNames(namePrefix + uploads.size(), takenNames);
      uploads.add(
          () -> {
            for (int index = 0; index < readCount; index++) worker.reads().remove().get();
            String name = worker.store().uploadObject(names, content, BUNDLE_BYTES);
            addCredit(worker, BUNDLE_BYTES);
            return name;
          });
    }
    for (Future<String> upload : executor.invokeAll(uploads)) upload.get();
    leader.uploadObject(recordNames(namePrefix + "manifest", takenNames), content, BUNDLE_BYTES);
    garbage.addAll(takenNames);
    if (deletion.isDone()) {
      List<String> names = List.copyOf(garbage);
      garbage.clear();
      deletion =
          executor.submit(
              () -> {
                Thread.sleep(300); // The publication precedes the deletion.
                leader.deleteObjects(names);
                return null;
              });
    }
    return takenNames.size();
  }

  private static Supplier<String> recordNames(String firstName, Queue<String> takenNames) {
    UploadNames names = new UploadNames(firstName);
    return () -> {
      String name = names.get();
      takenNames.add(name);
      return name;
    };
  }
}
