package dev.weir.cli.chaos;

import dev.weir.cli.chaos.check.JobMonitor;
import dev.weir.cli.chaos.check.OutputObserver;
import dev.weir.cli.chaos.check.ReadRecorder;
import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.cli.chaos.cluster.ChaosCluster.CommandResult;
import dev.weir.cli.chaos.cluster.FillableDisk;
import dev.weir.cli.chaos.fault.FaultSchedule;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.Formats;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.http.ApiJson;
import dev.weir.cli.http.ApiTokens;
import dev.weir.client.StateClient;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.servers.ServerProcess;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.VerificationException;
import dev.weir.tools.load.Fleet;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The phases of {@code weir chaos}. A broken guarantee is a {@link VerificationException}. */
final class ChaosRun implements AutoCloseable {
  private static final String JOB = "meter";
  private static final int REPLICA_COUNT = 3;
  private static final int PARTITION_COUNT = 12;
  private static final int RATE_PER_GENERATOR_THREAD = 100_000;

  private final ChaosSettings settings;
  private final Path directory;
  private final long startNanos = System.nanoTime();
  private volatile @Nullable ChaosCluster startedCluster;
  private int skippedFaultCount;

  ChaosRun(ChaosSettings settings, Path directory) {
    this.settings = settings;
    this.directory = directory;
  }

  void runChaos() throws IOException, InterruptedException {
    printLine(
        "Starting 3 Kafka brokers, 3 ZooKeeper servers, MinIO, 2 coordinators and %d workers"
            .formatted(settings.workerCount()));
    ChaosCluster cluster =
        new ChaosCluster(
            directory,
            REPLICA_COUNT,
            listOutputKinds().stream().anyMatch(OutputKind::needsPostgres));
    startedCluster = cluster;
    Map<String, FillableDisk> disks = mountDisks(cluster);
    cluster.startNodes(
        settings.workerCount(),
        List.of(
            "--cores=2",
            "--state-memory=" + (settings.stateMemory().value() >> 10) + "k",
            "--disk-cache=1g"),
        "-Xms256m -Xmx2g");
    // Three replicas of the input are most of the disk space; zstd nearly halves them.
    Files.writeString(getProducerConfigFile(), "compression.type=zstd\n");
    String input = cluster.getServers().getKafkaLocation("readings");
    String output = listOutputKinds().getFirst().getLocation(cluster, JOB);
    checkSuccess(cluster.runCommand(buildGenerateArguments(input, 0, 1)));
    List<String> submitArguments =
        new ArrayList<>(
            List.of(
                "submit",
                JOB,
                "--input=" + input,
                "--checkpoint-interval=" + settings.checkpointInterval().toMillis() + "ms"));
    submitArguments.addAll(listOutputFlags(cluster));
    settings.jobFlags().forEach(flag -> submitArguments.add("--" + flag));
    checkSuccess(cluster.runClientCommand(submitArguments));

    List<OutputObserver> observers = new ArrayList<>();
    for (OutputKind kind : listOutputKinds()) observers.add(createObserver(cluster, kind));
    try (JobMonitor monitor = new JobMonitor(cluster.connectMetadata(), JOB, observers);
        ReadRecorder reads = startReads(cluster)) {
      monitor.startMonitoring();
      int zombieCount = runUnderFaults(cluster, monitor, disks, input);
      try (ApiClient client = cluster.connectClient(ChaosCluster.LEADER_TIMEOUT)) {
        client.stopJob(JOB);
      }
      for (OutputKind kind : listOutputKinds()) {
        try (OutputObserver observer = createObserver(cluster, kind)) {
          printLine(
              "The reader saw %d checkpoints of %d epochs: each was saved first, and none changed"
                  .formatted(
                      monitor
                          .checkRecording(listOutputKinds().indexOf(kind), observer)
                          .commits()
                          .size(),
                      monitor.getJobRecord().epoch()));
        }
      }
      checkStaleWrites(cluster, zombieCount);
      printLine(reads.stopReads());
    }
    cluster.stopNodes();
    List<String> verifyArguments =
        new ArrayList<>(List.of("verify", "--input=" + input, "--reads=" + getReadFile()));
    verifyArguments.addAll(listOutputFlags(cluster));
    printLine("weir verify: " + checkSuccess(cluster.runCommand(verifyArguments)));
    runCheckCommand(input, output);
    if (skippedFaultCount > 0) {
      throw new VerificationException(
          "the output is exact, but %d of %d faults were skipped; a full disk needs a user who may mount a tmpfs"
              .formatted(skippedFaultCount, settings.faultCount()));
    }
  }

  @Override
  public void close() throws IOException {
    ChaosCluster cluster = startedCluster;
    if (cluster != null) cluster.close();
  }

  /** Returns the number of zombie cases, once all input is published. */
  private int runUnderFaults(
      ChaosCluster cluster, JobMonitor monitor, Map<String, FillableDisk> disks, String input)
      throws IOException, InterruptedException {
    FaultSchedule schedule =
        new FaultSchedule(
            cluster,
            monitor,
            JOB,
            disks,
            settings.seed(),
            settings.maxOutage(),
            line -> printFault(line, monitor));
    try {
      monitor.waitForProgress();
      long loadStartNanos = System.nanoTime();
      ServerProcess generator =
          cluster.startCommand(buildGenerateArguments(input, 1, Integer.MAX_VALUE));
      schedule.injectFaults(settings.faultCount());
      skippedFaultCount = schedule.getSkippedCount();
      if (!generator.isAlive())
        throw new IOException("weir generate failed: " + generator.readLog());
      generator.kill();
      double loadSeconds = (System.nanoTime() - loadStartNanos) / 1e9;
      monitor.waitForProgress();
      long recordCount = countRecords(input);
      printLine(
          "The input has %d records, %.0f for each second of the load"
              .formatted(recordCount, (double) recordCount / loadSeconds));
      while (true) {
        long publishedCount = monitor.countPublishedOffsets();
        if (publishedCount >= countRecords(input)) break;
        monitor.waitUntil(
            "the rest of the input", () -> monitor.countPublishedOffsets() > publishedCount);
      }
      return schedule.getZombieCount();
    } catch (VerificationException exception) {
      try (ApiClient client = cluster.connectClient(Duration.ofSeconds(5))) {
        Files.writeString(directory.resolve("status.json"), ApiJson.formatJson(client.getStatus()));
      } catch (CommandException statusException) {
        printLine("No status is available: " + statusException.getMessage());
      }
      throw exception;
    }
  }

  private ReadRecorder startReads(ChaosCluster cluster) throws IOException {
    return new ReadRecorder(
        new StateClient(
            cluster.getCoordinatorUrls().stream().map(URI::create).toList(),
            JOB,
            new ApiTokens(cluster.getCredentials()).getReadToken(),
            /* caFile= */ null,
            ReadRecorder.READ_TIMEOUT),
        new Fleet(settings.meterCount(), PARTITION_COUNT, settings.seed(), /* skew= */ 0),
        getReadFile());
  }

  private Path getReadFile() {
    return directory.resolve("reads.jsonl");
  }

  private Map<String, FillableDisk> mountDisks(ChaosCluster cluster) throws IOException {
    List<String> names = new ArrayList<>(List.of("worker-1", "worker-2"));
    if (listOutputKinds().contains(OutputKind.DIRECTORY)) names.add(OutputKind.DISK_NAME);
    Map<String, FillableDisk> disks = new TreeMap<>();
    for (String name : names) {
      cluster.mountDisk(cluster.getDiskDirectory(name)).ifPresent(disk -> disks.put(name, disk));
    }
    return disks;
  }

  private List<String> buildGenerateArguments(String input, int firstRound, int roundCount) {
    return List.of(
        "generate",
        "--output=" + input,
        "--kafka-config=" + getProducerConfigFile(),
        "--seed=" + settings.seed(),
        "--meters=" + settings.meterCount(),
        "--partitions=" + PARTITION_COUNT,
        "--threads=" + Math.ceilDiv(settings.rate(), RATE_PER_GENERATOR_THREAD),
        "--dirty=0.02",
        "--late=0.001",
        "--skew=0.3",
        "--rate=" + settings.rate(),
        "--first-round=" + firstRound,
        "--rounds=" + roundCount);
  }

  private Path getProducerConfigFile() {
    return directory.resolve("producer.properties");
  }

  private List<OutputKind> listOutputKinds() {
    return List.copyOf(settings.streamsByOutput().keySet());
  }

  private List<String> listOutputFlags(ChaosCluster cluster) {
    List<String> flags = new ArrayList<>();
    settings
        .streamsByOutput()
        .forEach(
            (kind, streams) -> {
              String location = kind.getLocation(cluster, JOB);
              if (flags.isEmpty()) flags.add("--output=" + location);
              else
                streams.forEach(
                    stream -> flags.add("--output=" + stream.getName() + "=" + location));
            });
    return flags;
  }

  private OutputObserver createObserver(ChaosCluster cluster, OutputKind kind) throws IOException {
    return kind.createObserver(
        cluster, JOB, Objects.requireNonNull(settings.streamsByOutput().get(kind)));
  }

  private static long countRecords(String input) throws IOException {
    return KafkaLocation.parseLocation(input, null).sumEndOffsets();
  }

  private void checkStaleWrites(ChaosCluster cluster, int zombieCount) throws IOException {
    Map<String, Long> counts = cluster.countStaleWrites();
    printLine("Zombie cases: %d. Refused stale writes: %s".formatted(zombieCount, counts));
    if (zombieCount > 0 && counts.values().stream().allMatch(count -> count == 0)) {
      throw new VerificationException(
          "%d zombie cases ran, but no stale write was refused".formatted(zombieCount));
    }
  }

  private void runCheckCommand(String input, String output)
      throws IOException, InterruptedException {
    String command = settings.checkCommand();
    if (command == null) return;
    ProcessBuilder builder = new ProcessBuilder("/bin/sh", "-c", command).inheritIO();
    builder.environment().putAll(Map.of("INPUT", input, "OUTPUT", output));
    int exitCode = builder.start().waitFor();
    if (exitCode != 0) throw new VerificationException("--check-command exited with " + exitCode);
  }

  private static String checkSuccess(CommandResult result) {
    if (result.exitCode() != 0)
      throw new VerificationException(result.output().replaceFirst("^FAILED: ", ""));
    return result.output();
  }

  private void printFault(String description, JobMonitor monitor) {
    JobRecord record = monitor.getJobRecord();
    printLine(
        "%s; epoch %d, checkpoint %d, %s records published"
            .formatted(
                description,
                record.epoch(),
                record.checkpoints().getPublishedNumber(),
                Formats.formatCount((double) monitor.countPublishedOffsets())));
  }

  private void printLine(String text) {
    System.out.printf(Locale.ROOT, "[%6.1f s] %s%n", (System.nanoTime() - startNanos) / 1e9, text);
  }
}
