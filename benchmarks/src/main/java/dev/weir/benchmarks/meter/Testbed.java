package dev.weir.benchmarks.meter;

import dev.weir.api.ConfigurationException;
import dev.weir.benchmarks.alignment.LinkProxy;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.MinioServer;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * The directory, the servers and the processes of one benchmark run. Closing it, or a signal, ends
 * them all.
 */
final class Testbed implements AutoCloseable {
  static final Path LAUNCHER = Path.of(System.getProperty("weir.launcher", "bin/weir"));
  private static final String IMAGE_RUN_NAME = "aged";
  private static final String KAFKA_PORT_FILE = "kafka-port";

  /** These files are preallocated and sparse, and a broker rebuilds them. */
  private static final Pattern KAFKA_INDEX_FILE = Pattern.compile(".*/\\d{20}\\.(time)?index");

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Map<String, String> environment = new HashMap<>(Map.of("WEIR_SKIP_BUILD", "1"));
  private final String runName;
  private final Path rootDirectory;
  private final CoreLayout cores;
  private boolean keepsData;

  /** Works in a temporary directory if {@code keptDirectory} is null. */
  Testbed(@Nullable Path keptDirectory, CoreLayout cores) throws IOException, InterruptedException {
    this(keptDirectory, "run-" + System.currentTimeMillis(), cores);
  }

  private Testbed(@Nullable Path keptDirectory, String runName, CoreLayout cores)
      throws IOException, InterruptedException {
    this.cores = cores;
    this.runName = runName;
    rootDirectory =
        keptDirectory == null
            ? Files.createTempDirectory("weir-benchmark")
            : keptDirectory.toAbsolutePath();
    Files.createDirectories(getRunDirectory());
    if (keptDirectory == null) addResource(() -> PathUtils.deleteDirectory(rootDirectory));
    addResource(this::deleteRunData);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    CoreLayout.pinProcess(ProcessHandle.current().pid(), cores.generator());
  }

  /** Creates a testbed whose servers' and cluster's data stay in {@code imageDirectory}. */
  static Testbed createImage(Path imageDirectory, CoreLayout cores)
      throws IOException, InterruptedException {
    if (Files.exists(imageDirectory))
      throw new ConfigurationException("The directory %s exists already".formatted(imageDirectory));
    Testbed testbed = new Testbed(imageDirectory, IMAGE_RUN_NAME, cores);
    testbed.keepsData = true;
    return testbed;
  }

  /**
   * Works in a copy of an image, beside it. Stored objects and their local copies are immutable, so
   * they are hard links.
   */
  static Testbed copyImage(Path imageDirectory, boolean keepsLogs, CoreLayout cores)
      throws IOException, InterruptedException {
    Path image = imageDirectory.toAbsolutePath();
    if (!Files.exists(image.resolve(KAFKA_PORT_FILE)))
      throw new ConfigurationException("The directory %s holds no aged state".formatted(image));
    Path copy = image.resolveSibling(image.getFileName() + "-" + System.currentTimeMillis());
    Testbed testbed = new Testbed(copy, IMAGE_RUN_NAME, cores);
    if (!keepsLogs) testbed.resources.addLast(() -> PathUtils.deleteDirectory(copy));
    Path runDirectory = image.resolve(IMAGE_RUN_NAME);
    List<Path> immutableDirectories =
        List.of(
            runDirectory.resolve("minio").resolve(MinioServer.BUCKET),
            runDirectory.resolve("engine/local"));
    try (Stream<Path> paths = Files.walk(image)) {
      for (Path path : paths.toList()) {
        Path target = copy.resolve(image.relativize(path));
        if (Files.isDirectory(path)) {
          if (!Files.exists(target)) Files.copy(path, target, StandardCopyOption.COPY_ATTRIBUTES);
        } else if (immutableDirectories.stream().anyMatch(path::startsWith)) {
          Files.createLink(target, path);
        } else if (!KAFKA_INDEX_FILE.matcher(path.toString()).matches()) {
          Files.copy(path, target, StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
    return testbed;
  }

  boolean keepsData() {
    return keepsData;
  }

  String getRunName() {
    return runName;
  }

  Path getRunDirectory() {
    return rootDirectory.resolve(runName);
  }

  /** Returns the directory of {@code weir run} or of the cluster. */
  Path getEngineDirectory() {
    return getRunDirectory().resolve("engine");
  }

  CoreLayout getCores() {
    return cores;
  }

  /** Resources are closed in reverse order. */
  synchronized void addResource(AutoCloseable resource) {
    resources.push(resource);
  }

  /**
   * Starts brokers, which resume the topics of an earlier run in the same directory, and returns
   * their addresses.
   */
  String startKafka(int brokerCount) throws IOException, InterruptedException {
    // The job in an image has the broker's address among its parameters.
    Path portFile = rootDirectory.resolve(KAFKA_PORT_FILE);
    KafkaCluster kafka =
        KafkaCluster.createBuilder(rootDirectory.resolve("kafka-" + brokerCount))
            .setBrokerCount(brokerCount)
            .setFirstPort(Files.exists(portFile) ? Integer.parseInt(Files.readString(portFile)) : 0)
            .setJvmOptions(
                List.of(
                    "-Xms2g",
                    "-Xmx2g",
                    "-XX:+UseG1GC",
                    "-XX:ActiveProcessorCount=" + cores.servers().size()))
            .addProperties(
                Map.of(
                    "default.replication.factor",
                    "1",
                    "min.insync.replicas",
                    "1",
                    "num.network.threads",
                    "6",
                    "log.segment.delete.delay.ms",
                    "0"))
            .start();
    addResource(kafka);
    for (int index = 0; index < brokerCount; index++)
      CoreLayout.pinProcess(kafka.getBroker(index).getPid(), cores.servers());
    String servers = kafka.getBootstrapServers();
    if (keepsData) Files.writeString(portFile, servers.substring(servers.lastIndexOf(':') + 1));
    return servers;
  }

  /** Starts MinIO and returns a snapshot location on it. */
  String startMinio() throws IOException, InterruptedException {
    MinioServer minio = MinioServer.start(getRunDirectory());
    addResource(minio);
    CoreLayout.pinProcess(minio.getProcess().getPid(), cores.servers());
    environment.putAll(minio.getClientEnvironment());
    return "s3://" + MinioServer.BUCKET + "/snapshots";
  }

  /** Adds {@code latency} to each request that a later process sends to MinIO. */
  LinkProxy delayMinio(Duration latency) throws IOException {
    int port = URI.create(Objects.requireNonNull(environment.get("AWS_ENDPOINT_URL"))).getPort();
    LinkProxy proxy = new LinkProxy();
    addResource(proxy);
    proxy.setDelay(latency.dividedBy(2));
    proxy.forwardPort(port);
    environment.put("AWS_ENDPOINT_URL", "http://%s:%d".formatted(LinkProxy.HOST, port));
    return proxy;
  }

  /** Starts PostgreSQL, and gives its password to all later commands. */
  PostgresServer startPostgres() throws IOException {
    PostgresServer server = PostgresServer.start();
    addResource(server);
    environment.put("PGPASSWORD", server.getPassword());
    return server;
  }

  /** Returns the launcher of this checkout, named {@code weir}, and then those of the others. */
  static Map<String, Path> listLaunchers(Map<String, Path> checkoutsByName) {
    Map<String, Path> launchers = new LinkedHashMap<>(Map.of("weir", LAUNCHER));
    checkoutsByName.forEach(
        (name, directory) -> launchers.put(name, directory.resolve("bin/weir")));
    return launchers;
  }

  /** Runs {@code bin/weir} on the engine's cores; processes that it leaves behind stay on them. */
  void runEngineCommand(List<String> arguments) throws IOException, InterruptedException {
    runEngineCommand(LAUNCHER, arguments);
  }

  void runEngineCommand(Path launcher, List<String> arguments)
      throws IOException, InterruptedException {
    runCommand(
        cores.engine(), Stream.concat(Stream.of(launcher.toString()), arguments.stream()).toList());
  }

  /** Runs {@code launcher} on the other cores. */
  void runClientCommand(Path launcher, List<String> arguments)
      throws IOException, InterruptedException {
    runCommand(
        cores.generator(),
        Stream.concat(Stream.of(launcher.toString()), arguments.stream()).toList());
  }

  /** Runs {@code weir verify}, and then {@code secondChecker} if it is not empty, on all cores. */
  void verifyOutput(List<String> arguments, String secondChecker)
      throws IOException, InterruptedException {
    verifyOutput(LAUNCHER, arguments, secondChecker);
  }

  void verifyOutput(Path launcher, List<String> arguments, String secondChecker)
      throws IOException, InterruptedException {
    String threads = "--threads=" + Math.min(16, cores.all().size());
    runCommand(
        cores.all(),
        Stream.concat(Stream.of(launcher.toString(), "verify", threads), arguments.stream())
            .toList());
    runChecker(secondChecker, arguments);
  }

  /** Runs {@code checker}, unless it is empty, on all cores. */
  void runChecker(String checker, List<String> arguments) throws IOException, InterruptedException {
    if (checker.isEmpty()) return;
    runCommand(
        cores.all(), Stream.concat(Stream.of(checker.split(" ", -1)), arguments.stream()).toList());
  }

  /** Returns the CPU time of this process's children that have ended. */
  static double readChildCpuSeconds() throws IOException {
    return CpuSample.ProcessTimes.readTimes(Path.of("/proc/self")).childSeconds();
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception exception) {
        System.err.println("Cleanup failed: " + exception);
      }
    }
  }

  /** Starts a process that ends with this testbed at the latest. */
  Process startCommand(List<Integer> allowedCores, List<String> command) throws IOException {
    System.out.println("+ " + String.join(" ", command));
    ProcessBuilder builder =
        new ProcessBuilder("taskset", "--cpu-list", CoreLayout.formatCores(allowedCores))
            .inheritIO();
    builder.command().addAll(command);
    builder.environment().putAll(environment);
    Process process = builder.start();
    addResource(() -> process.destroyForcibly().waitFor());
    return process;
  }

  private void runCommand(List<Integer> allowedCores, List<String> command)
      throws IOException, InterruptedException {
    Process process = startCommand(allowedCores, command);
    if (process.waitFor() != 0)
      throw new IOException(
          "%s exited with code %d".formatted(command.subList(0, 2), process.exitValue()));
  }

  /** Keeps only the logs of a run. */
  private void deleteRunData() throws IOException {
    if (keepsData) return;
    deleteIfExists(getRunDirectory().resolve("minio"));
    deleteEngineData(getEngineDirectory());
  }

  static void deleteEngineData(Path engineDirectory) throws IOException {
    deleteIfExists(engineDirectory.resolve("local"));
    deleteIfExists(engineDirectory.resolve("snapshots"));
  }

  private static void deleteIfExists(Path directory) throws IOException {
    if (Files.exists(directory)) PathUtils.deleteDirectory(directory);
  }
}
