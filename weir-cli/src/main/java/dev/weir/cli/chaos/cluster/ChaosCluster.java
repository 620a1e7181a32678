package dev.weir.cli.chaos.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.cluster.Launcher;
import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.metadata.ZooKeeperMetadataStore;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.protocol.StaleWriteCounter;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.servers.MinioServer;
import dev.weir.servers.Ports;
import dev.weir.servers.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Coordinators and workers that talk over mutual TLS through a {@link ProxyNetwork}, and their
 * {@link Servers}. No process outlives this JVM.
 */
public final class ChaosCluster implements AutoCloseable {
  public static final String SNAPSHOTS = "s3://" + MinioServer.BUCKET + "/snapshots";
  public static final Duration LEADER_TIMEOUT = Duration.ofMinutes(3);
  private static final int COORDINATOR_COUNT = 2;
  private static final String READY_TEXT = " listens on ";
  private static final Pattern REFUSAL_PATTERN =
      Pattern.compile("Refused a stale write: boundary=(\\w+)");

  /** The two kinds of node. */
  public enum Role {
    COORDINATOR,
    WORKER;

    public String getCommandName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The exit code and the output of a command. */
  public record CommandResult(int exitCode, String output) {}

  private final Path directory;
  private final Servers servers;
  private final ClusterCredentials credentials;
  private final ProxyNetwork network = new ProxyNetwork();
  private final Map<Role, List<Node>> nodesByRole = new EnumMap<>(Role.class);
  private final List<String> coordinatorUrls = new ArrayList<>();
  private final List<ServerProcess> backgroundCommands = new CopyOnWriteArrayList<>();
  private final List<FillableDisk> disks = new CopyOnWriteArrayList<>();

  /** Starts the servers, with {@code replicaCount} processes each of Kafka and ZooKeeper. */
  public ChaosCluster(Path directory, int replicaCount, boolean hasPostgres) throws IOException {
    this.directory = directory.toAbsolutePath();
    credentials = ClusterCredentials.createCredentials(this.directory.resolve("credentials"));
    servers = new Servers(this.directory, replicaCount, hasPostgres);
    Files.createDirectories(this.directory.resolve("logs"));
  }

  /** Starts two coordinators and the workers, and returns when all of them listen. */
  public void startNodes(int workerCount, List<String> workerFlags, String javaOptions)
      throws IOException {
    Map<Integer, String> namesByPort = servers.listNamesByPort();
    for (Role role : Role.values()) {
      List<Node> nodes = new ArrayList<>();
      nodesByRole.put(role, nodes);
      for (int number = 1;
          number <= (role == Role.WORKER ? workerCount : COORDINATOR_COUNT);
          number++) {
        Node node =
            createNode(role, role.getCommandName() + "-" + number, workerFlags, javaOptions);
        nodes.add(node);
        namesByPort.put(node.port(), node.name());
      }
    }
    for (Node node : listNodes()) {
      network.addNode(node.name(), namesByPort, getHostsFile(node.name()));
    }
    ServerProcess.startAll(listNodes().stream().map(Node::process).toList());
  }

  /** Mounts a tmpfs on {@code mountDirectory}, if this user may. */
  public Optional<FillableDisk> mountDisk(Path mountDirectory) throws IOException {
    Optional<FillableDisk> disk = FillableDisk.mountDisk(mountDirectory);
    disk.ifPresent(disks::add);
    return disk;
  }

  /** Returns the directory that holds the data directory of a node. */
  public Path getDiskDirectory(String nodeName) {
    return directory.resolve("disks").resolve(nodeName);
  }

  /** Returns the {@code --fault-trigger} of all nodes of a role. One of them fires it. */
  public Path getTriggerFile(Role role) {
    return directory.resolve(role.getCommandName() + ".trigger");
  }

  public Path getDirectory() {
    return directory;
  }

  public Servers getServers() {
    return servers;
  }

  public ProxyNetwork getNetwork() {
    return network;
  }

  public ClusterCredentials getCredentials() {
    return credentials;
  }

  public List<String> getCoordinatorUrls() {
    return List.copyOf(coordinatorUrls);
  }

  public List<Node> listNodes(Role role) {
    return nodesByRole.getOrDefault(role, List.of());
  }

  public List<Node> listNodes() {
    return nodesByRole.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the processes of all nodes and servers. */
  public List<ServerProcess> listProcesses() {
    return Stream.concat(
            listNodes().stream().map(Node::process),
            servers.listProcesses().values().stream().flatMap(List::stream))
        .toList();
  }

  public ApiClient connectClient(Duration leaderTimeout) throws IOException {
    return new ApiClient(this::getCoordinatorUrls, credentials.getDirectory(), leaderTimeout);
  }

  public MetadataStore connectMetadata() throws IOException {
    return ZooKeeperMetadataStore.openStore(servers.getZooKeeper().getConnectString(), credentials);
  }

  /** Starts a weir command, with its output in {@code logs/COMMAND.log}. */
  public ServerProcess startCommand(List<String> arguments) throws IOException {
    ServerProcess process = createProcess(arguments.getFirst(), directory, arguments, "");
    backgroundCommands.add(process);
    process.launch();
    return process;
  }

  /** Runs a weir command that can reach the servers. */
  public CommandResult runCommand(List<String> arguments) throws IOException {
    ServerProcess process = startCommand(arguments);
    return new CommandResult(process.waitForExit(), process.readLog().strip());
  }

  /** Runs a weir command that takes the flags which select a cluster. */
  public CommandResult runClientCommand(List<String> arguments) throws IOException {
    return runCommand(addClientFlags(arguments));
  }

  /** Returns {@code arguments} with the flags that select this cluster. */
  public List<String> addClientFlags(List<String> arguments) throws IOException {
    List<String> allArguments = new ArrayList<>(arguments);
    allArguments.add("--coordinator=" + String.join(",", coordinatorUrls));
    allArguments.add("--credentials=" + credentials.getDirectory());
    allArguments.add("--leader-timeout=" + LEADER_TIMEOUT.toSeconds() + "s");
    return allArguments;
  }

  /** Counts by boundary in the logs, which unlike the metrics survive the end of a process. */
  public SortedMap<String, Long> countStaleWrites() throws IOException {
    SortedMap<String, Long> counts = new TreeMap<>(new StaleWriteCounter().getCounts());
    for (Node node : listNodes()) {
      REFUSAL_PATTERN
          .matcher(new String(Files.readAllBytes(node.logFile()), UTF_8))
          .results()
          .forEach(match -> counts.merge(match.group(1), 1L, Long::sum));
    }
    return counts;
  }

  /** Kills the nodes and commands and unmounts the disks. The servers keep running. */
  public void stopNodes() throws IOException {
    backgroundCommands.forEach(ServerProcess::kill);
    listNodes().forEach(node -> node.process().kill());
    network.close();
    while (!disks.isEmpty()) disks.removeLast().close();
  }

  @Override
  public void close() throws IOException {
    try (servers) {
      stopNodes();
    }
  }

  private Node createNode(Role role, String name, List<String> workerFlags, String javaOptions)
      throws IOException {
    int port = Ports.findFreePort();
    Path dataDirectory = getDiskDirectory(name).resolve("data");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                role.getCommandName(),
                "--name=" + name,
                "--port=" + port,
                "--advertised-host=" + ProxyNetwork.HOST,
                "--encryption=always",
                "--credentials=" + credentials.getDirectory(),
                "--zookeeper=" + servers.getZooKeeperAddress(),
                "--snapshots=" + SNAPSHOTS,
                "--startup-timeout=10m",
                "--fault-trigger=" + getTriggerFile(role)));
    if (role == Role.WORKER) {
      arguments.add("--directory=" + dataDirectory);
      arguments.addAll(workerFlags);
    } else {
      int httpPort = Ports.findFreePort();
      arguments.add("--http-port=" + httpPort);
      coordinatorUrls.add("http://%s:%d".formatted(ProxyNetwork.HOST, httpPort));
    }
    String allOptions =
        "%s -Djdk.net.hosts.file=%s -Dorg.slf4j.simpleLogger.log.%s=debug"
            .formatted(javaOptions, getHostsFile(name), StaleWriteCounter.class.getName());
    return new Node(
        name, port, getLogFile(name), createProcess(name, dataDirectory, arguments, allOptions));
  }

  private ServerProcess createProcess(
      String logName, Path workingDirectory, List<String> arguments, String javaOptions) {
    ProcessBuilder builder =
        Launcher.createBuilder(
            arguments, javaOptions + " " + Servers.formatTemporaryDirectoryOption(directory));
    builder.environment().putAll(servers.getClientEnvironment());
    // ServerProcess creates the session itself, so only the builder's environment is used.
    return ServerProcess.createProcess(
        getLogFile(logName),
        workingDirectory,
        Launcher.buildCommand(arguments),
        builder.environment(),
        READY_TEXT);
  }

  private Path getLogFile(String name) {
    return directory.resolve("logs").resolve(name + ".log");
  }

  private Path getHostsFile(String nodeName) {
    return directory.resolve(nodeName + ".hosts");
  }
}
