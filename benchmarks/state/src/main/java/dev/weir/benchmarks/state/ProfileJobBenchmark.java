package dev.weir.benchmarks.state;

import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.coordinator.Coordinator;
import dev.weir.runtime.coordinator.CoordinatorSettings;
import dev.weir.runtime.metadata.EmbeddedZooKeeper;
import dev.weir.runtime.network.NettyTransport;
import dev.weir.runtime.network.TransportSettings;
import dev.weir.runtime.platform.LocalMachineProbe;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.ProtocolObserver;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.runtime.worker.Worker;
import dev.weir.runtime.worker.WorkerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link ProfileJob} on the engine in this process, on either store, and checks every row. */
@Command(name = "job", description = "Runs a job whose state is several times its memory.")
final class ProfileJobBenchmark implements Callable<Integer> {
  private static final Pattern ROW_PATTERN =
      Pattern.compile("\\{\"record\":(\\d+),\"hash\":(-?\\d+)}");
  private static final int POLL_MILLIS = 50;

  @Mixin BackendOptions backendOptions = new BackendOptions();

  @Option(names = "--keys", description = "The number of keys.")
  int keyCount = 2_600_000;

  @Option(names = "--records", description = "The length of the input.")
  int recordCount = 10_000_000;

  @Option(names = "--parallelism", description = "The number of tasks and task threads.")
  int parallelism = 4;

  @Option(names = "--rescale", description = "Change to this parallelism halfway; weir only.")
  int laterParallelism;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = backendOptions.createDirectory();
    try {
      runEngine(directory);
      verifyOutput(directory.resolve("output"));
    } finally {
      Measurements.deleteDirectory(directory);
    }
    return 0;
  }

  private void runEngine(Path directory) throws IOException, InterruptedException {
    ClusterCredentials credentials = ClusterCredentials.createInMemory();
    try (EmbeddedZooKeeper zooKeeper =
            EmbeddedZooKeeper.startServer(directory.resolve("zookeeper"), credentials);
        MetadataStore metadata = zooKeeper.openStore();
        ThreadScheduler scheduler = new ThreadScheduler(parallelism);
        Coordinator coordinator =
            new Coordinator(
                createPlatform(scheduler, metadata, credentials, directory),
                new CoordinatorSettings("coordinator", 0, "", false));
        Worker worker =
            new Worker(
                createPlatform(scheduler, metadata, credentials, directory),
                new WorkerSettings(
                    "worker", 0, parallelism, Runtime.getRuntime().maxMemory(), 256 << 20, null),
                backendOptions.createBackend(
                    directory.resolve("local"), parallelism, scheduler.getBlockingExecutor()),
                (_, arguments) -> new ProfileJob().buildPipeline(arguments),
                new LocalMachineProbe(directory))) {
      coordinator.start();
      worker.start();
      while (coordinator.getStatus().join().workers().isEmpty()) Thread.sleep(POLL_MILLIS);
      runJob(coordinator, directory);
    }
  }

  private static Platform createPlatform(
      ThreadScheduler scheduler,
      MetadataStore metadata,
      ClusterCredentials credentials,
      Path directory)
      throws IOException {
    return new Platform(
        scheduler,
        NettyTransport.startTransport(TransportSettings.LOOPBACK, credentials),
        metadata,
        new DirectoryObjectStore(directory.resolve("objects")),
        ProtocolObserver.NONE);
  }

  private void runJob(Coordinator coordinator, Path directory) throws InterruptedException {
    Map<String, String> flags =
        Map.of(
            "keys",
            "" + keyCount,
            "records",
            "" + recordCount,
            "output",
            directory.resolve("output").toString());
    JobDefinition definition =
        JobDefinition.captureDefinition(new ProfileJob(), null, flags, directory);
    JobSettings settings = new JobSettings(parallelism, 10_000, 1, Map.of());
    long startNanos = System.nanoTime();
    long startCpuNanos = Measurements.getProcessCpuNanos();
    coordinator.submitJob(new JobSubmission("profile", definition, settings, false, null)).join();
    boolean mustRescale = laterParallelism > 0;
    JobStatus job;
    do {
      Thread.sleep(POLL_MILLIS);
      job = coordinator.getStatus().join().jobs().getFirst();
      if (mustRescale && job.consumedOffsetCount() > recordCount / 2) {
        mustRescale = false;
        coordinator.rescaleJob("profile", laterParallelism).join();
      }
    } while (job.state().isActive());
    if (job.state() != JobState.FINISHED) throw new IllegalStateException(job.message());
    System.out.printf(
        "%s: records/s=%.0f CPU us/record=%.2f checkpoints=%d snapshot MB=%d recoveries=%s%n",
        backendOptions.store,
        recordCount * 1e9 / (double) (System.nanoTime() - startNanos),
        (double) (Measurements.getProcessCpuNanos() - startCpuNanos) / 1e3 / recordCount,
        job.latestCheckpoint(),
        job.checkpoints().getLast().stateByteCount() / 1_000_000,
        job.recoveries());
  }

  private void verifyOutput(Path outputDirectory) throws IOException {
    long[] expectedHashes = new long[recordCount];
    Map<String, Integer> latestRecords = new HashMap<>();
    long liveBytes = 0;
    for (int index = 0; index < recordCount; index++) {
      String key = ProfileWorkload.createKey(index, keyCount);
      if (ProfileWorkload.isLargeKeyRecord(index))
        key = "/" + ProfileWorkload.createMapKey(index, keyCount);
      Integer previous = latestRecords.put(key, index);
      byte[] previousValue = previous == null ? null : ProfileWorkload.createValue(previous);
      expectedHashes[index] = ProfileWorkload.hashReplacement(index, previousValue);
      if (previous == null) liveBytes += key.length() + ProfileWorkload.createValue(index).length;
    }
    BitSet seenRecords = new BitSet(recordCount);
    List<Path> files;
    try (Stream<Path> paths = Files.walk(outputDirectory)) {
      files = paths.filter(path -> path.toString().endsWith(".jsonl")).toList();
    }
    for (Path file : files) {
      for (String line : Files.readAllLines(file)) {
        Matcher row = ROW_PATTERN.matcher(line);
        int index = row.matches() ? Integer.parseInt(row.group(1)) : -1;
        if (index < 0
            || seenRecords.get(index)
            || expectedHashes[index] != Long.parseLong(row.group(2))) {
          throw new IllegalStateException("Unexpected row in %s: %s".formatted(file, line));
        }
        seenRecords.set(index);
      }
    }
    if (seenRecords.cardinality() != recordCount) {
      throw new IllegalStateException("No row for record " + seenRecords.nextClearBit(0));
    }
    System.out.printf(
        "All %d rows are exact; live keys and values: %d MiB%n", recordCount, liveBytes >> 20);
  }
}
