package dev.weir.benchmarks.meter;

import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Polling;
import dev.weir.servers.Ports;
import dev.weir.servers.ServerProcess;
import dev.weir.servers.ZooKeeperEnsemble;
import dev.weir.tools.DurationConverter;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.lag.LagMonitor;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the lag through the silent loss of the leader's zone. Each of three zones has a broker,
 * a ZooKeeper server, a coordinator and a third of the workers. The snapshot store is a directory,
 * which stands for a regional service.
 */
@Command(name = "zone", description = "Hold a live load on three zones, and lose the leader's.")
final class ZoneBenchmark extends PacedScenario {
  private static final int ZONE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final double WARMUP_SECONDS = 15;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The length of the load. The loss comes after a third of it. Default: 90s.")
  Duration duration = Duration.ofSeconds(90);

  private final Map<Integer, List<ServerProcess>> processesByZone = new HashMap<>();
  private final List<String> coordinatorUrls = new ArrayList<>();
  private @Nullable KafkaCluster brokers;

  @Override
  String startKafka(Testbed testbed) throws IOException {
    KafkaCluster.Builder builder =
        KafkaCluster.createBuilder(testbed.getRunDirectory().resolve("kafka"))
            .setBrokerCount(ZONE_COUNT)
            .addProperties(
                Map.of("broker.session.timeout.ms", "3000", "broker.heartbeat.interval.ms", "300"));
    for (int zone = 0; zone < ZONE_COUNT; zone++)
      builder.addBrokerProperties(zone, Map.of("broker.rack", "zone-" + zone));
    brokers = builder.start();
    testbed.addResource(brokers);
    return brokers.getBootstrapServers();
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    KafkaLocation input = resolveTopic(kafka, testbed.getRunName() + "-readings");
    KafkaLocation output = resolveTopic(kafka, testbed.getRunName());
    Path credentials = testbed.getRunDirectory().resolve("credentials");
    var _ = ClusterCredentials.createCredentials(credentials);
    startZones(testbed, credentials);
    LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
    try (ApiClient client = new ApiClient(() -> coordinatorUrls, credentials, TIMEOUT)) {
      Polling.waitUntil(
          client::getStatus, status -> status.workers().size() == workerCount, TIMEOUT);
      testbed.runClientCommand(
          Testbed.LAUNCHER,
          addEngineFlags(
              "submit",
              "meter",
              "--coordinator=" + String.join(",", coordinatorUrls),
              "--credentials=" + credentials,
              "--input=" + input,
              "--output=" + output));
      report.addValue("scenario", "zone").addValue("rate", rate).addValue("workers", workerCount);
      measureLag(input, output, findLeaderZone(client), report);
      client.getJob(FailureBenchmark.JOB_NAME).recoveries().forEach(System.out::println);
    }
    testbed.verifyOutput(List.of("--input=" + input, "--output=" + output), secondChecker);
  }

  private void startZones(Testbed testbed, Path credentials) throws IOException {
    ZooKeeperEnsemble zooKeeper =
        ZooKeeperEnsemble.start(testbed.getRunDirectory().resolve("zookeeper"), ZONE_COUNT);
    testbed.addResource(zooKeeper);
    List<String> sharedFlags =
        List.of(
            "--port=0",
            "--credentials=" + credentials,
            "--zookeeper=" + zooKeeper.getConnectString(),
            "--snapshots=" + testbed.getEngineDirectory().resolve("snapshots"));
    List<ServerProcess> nodes = new ArrayList<>();
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      int httpPort = Ports.findFreePort();
      coordinatorUrls.add("http://127.0.0.1:" + httpPort);
      List<ServerProcess> processes = new ArrayList<>();
      processes.add(
          createNode(testbed, "coordinator", zone, sharedFlags, "--http-port=" + httpPort));
      for (int index = zone; index < workerCount; index += ZONE_COUNT)
        processes.add(
            createNode(
                testbed,
                "worker",
                index,
                sharedFlags,
                "--zone=zone-" + zone,
                "--directory=.",
                "--cores=" + Math.ceilDiv(coreCount, workerCount),
                "--state-memory=1g"));
      nodes.addAll(processes);
      processes.add(zooKeeper.getServer(zone));
      processes.add(Objects.requireNonNull(brokers, "--kafka is not supported").getBroker(zone));
      processesByZone.put(zone, processes);
    }
    ServerProcess.startAll(nodes);
  }

  private static ServerProcess createNode(
      Testbed testbed, String role, int index, List<String> sharedFlags, String... flags) {
    String name = role + "-" + index;
    List<String> command = new ArrayList<>();
    command.addAll(
        List.of("taskset", "--cpu-list", CoreLayout.formatCores(testbed.getCores().engine())));
    command.addAll(List.of(Testbed.LAUNCHER.toString(), role, "--name=" + name));
    Stream.concat(sharedFlags.stream(), Stream.of(flags)).forEach(command::add);
    ServerProcess process =
        ServerProcess.createProcess(
            testbed.getRunDirectory().resolve(name + ".log"),
            testbed.getEngineDirectory().resolve("local").resolve(name),
            command,
            Map.of("WEIR_SKIP_BUILD", "1", "WEIR_JAVA_OPTIONS", "-Xmx1g"),
            " listens on ");
    testbed.addResource(process);
    return process;
  }

  private static int findLeaderZone(ApiClient client) {
    String name =
        client.getStatus().coordinators().stream()
            .filter(ClusterStatus.CoordinatorStatus::isLeader)
            .findFirst()
            .orElseThrow()
            .name();
    return Integer.parseInt(name.substring(name.indexOf('-') + 1));
  }

  private void measureLag(KafkaLocation input, KafkaLocation output, int lostZone, Report report)
      throws Exception {
    Workload workload =
        new Workload(
            new Fleet(meterCount, partitionCount, seed, skew),
            new Schedule(Instant.parse(Schedule.DEFAULT_START), ROUND_STEP),
            dirtyFraction,
            0,
            Duration.ofDays(30));
    List<ServerProcess> lostProcesses = Objects.requireNonNull(processesByZone.get(lostZone));
    double steadyLag = 0;
    double lossLag = 0;
    boolean isLost = false;
    try (LagMonitor monitor =
        new LagMonitor(input, OutputReader.openOutput(output.toString(), null))) {
      FutureTask<Long> load = startLoad(workload, 0, duration, input);
      while (true) {
        boolean isLoadWritten = load.isDone();
        LagMonitor.Sample sample = monitor.takeSample();
        if (isLost) lossLag = Math.max(lossLag, sample.lagSeconds());
        else if (sample.seconds() > WARMUP_SECONDS)
          steadyLag = Math.max(steadyLag, sample.lagSeconds());
        if (!isLost && sample.seconds() >= duration.toSeconds() / 3.0) {
          lostProcesses.forEach(ServerProcess::pause);
          isLost = true;
        }
        if (isLoadWritten && sample.lagSeconds() == 0) break;
        if (sample.lagSeconds() > TIMEOUT.toSeconds())
          throw new IOException("The lag exceeds %d s".formatted(TIMEOUT.toSeconds()));
      }
      report.addValue("events", load.get());
    }
    lostProcesses.forEach(ServerProcess::kill);
    report.addValue("steady_lag_max", steadyLag).addValue("zone_lag_max", lossLag);
  }
}
