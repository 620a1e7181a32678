package dev.weir.systemtests.fault;

import static dev.weir.systemtests.fault.FaultTestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.cli.chaos.cluster.ChaosCluster.CommandResult;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.Servers;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.servers.PostgresServer;
import dev.weir.servers.ServerProcess;
import dev.weir.state.storage.ObjectStore;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Follows the task guides on real processes under load, with a kill in the middle of each. Only
 * {@code scripts/run-drill} runs it.
 */
class OperationsDrill extends FaultTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String JOB = "meter";
  private static final String IDLE_TIMEOUT = "--idle-timeout=5s";
  private static final long ERASED_METER_ID = DrillLoad.FLEET.computeMeterId(7);

  private final DrillLoad load = new DrillLoad();
  private MeterJob job;

  @Test
  @Timeout(value = 30, unit = TimeUnit.MINUTES)
  void survivesAKillInEachOperation() throws Exception {
    job = fixture.new MeterJob(JOB, OutputKind.DIRECTORY);
    load.startLoad(job.input);
    job.submitJob();
    job.waitUntilCaughtUp();
    raiseAlarmBesideSilentPartition();
    exportAndImportState();
    takeBackup();
    job.verifyOutput(IDLE_TIMEOUT, "--allow-unpublished");
    reportStep("weir verify accepts the first site's output");
    eraseMeter();
    eraseMeterInPostgres();
    continueAtSecondSite();
  }

  @Override
  boolean needsPostgres() {
    return true;
  }

  /** The table exists, with its rows, before the job becomes erasable. */
  private void eraseMeterInPostgres() throws Exception {
    MeterJob other = fixture.startMeterJob("tables", OutputKind.POSTGRESQL);
    String query = "SELECT %s FROM tables.billing";
    long meterId = queryNumber(query.formatted("min(meter_id)"));
    long otherCount = queryNumber(query.formatted("count(*)") + " WHERE meter_id <> " + meterId);
    List<String> command =
        List.of("state", "erase", other.name, "--function=meters", "--key=" + meterId);
    assertThat(cluster.runClientCommand(command).output()).contains("billing has no deletes");
    fixture.runClientCommand("upgrade", other.name, "--erasable");
    assertSuccess(cluster.runClientCommand(command));
    fixture.runClientCommand("stop", other.name);
    assertThat(queryNumber(query.formatted("min(meter_id)"))).isGreaterThan(meterId);
    assertThat(queryNumber(query.formatted("count(*)"))).isEqualTo(otherCount);
    reportStep("Another job's meter is deleted from PostgreSQL");
  }

  private long queryNumber(String query) throws SQLException {
    PostgresServer postgres = cluster.getServers().getPostgres();
    try (Connection connection =
            DriverManager.getConnection(
                postgres.getJdbcUrl(), postgres.getUser(), postgres.getPassword());
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }

  private void raiseAlarmBesideSilentPartition() throws Exception {
    load.silentPartition = 2;
    waitForRounds(6);
    load.hasSurge = true;
    waitForRounds(12);
    job.waitUntilCaughtUp();
    assertThat(hasSurgeAlarm()).as("an alarm without an idle timeout").isFalse();
    fixture.runClientCommand("upgrade", JOB, IDLE_TIMEOUT);
    killAtStep(Role.WORKER, "SNAPSHOTS_UPLOADED");
    waitUntil(
        job::readCommits,
        commits -> commits.stream().anyMatch(commit -> !commit.advances().isEmpty()));
    killAtStep(Role.COORDINATOR, "CHECKPOINT_SAVED");
    waitUntil(this::hasSurgeAlarm, Boolean::booleanValue);
    load.silentPartition = -1;
    reportStep("A feeder's alarm is raised while partition 2 is silent");
  }

  private boolean hasSurgeAlarm() throws IOException {
    return readRows(job.output, "alarms").stream()
        .anyMatch(
            row ->
                row.get("feeder_id").asLong() == DrillLoad.SURGE_ID
                    && row.get("state").asText().equals("raised"));
  }

  /** The copy has no input, so its state stays as it was imported. */
  private void exportAndImportState() throws Exception {
    Path export = resolvePath("export");
    List<String> exportCommand =
        cluster.addClientFlags(List.of("state", "export", JOB, "--output=" + export));
    killCommand(exportCommand, () -> Files.exists(export.resolve("meters")));
    assertThat(export.resolve("export.json")).doesNotExist();
    assertSuccess(cluster.runCommand(exportCommand));

    MeterJob copy = fixture.new MeterJob("copy", OutputKind.DIRECTORY);
    createTopic(copy.input);
    List<String> importCommand =
        List.of(
            "state",
            "import",
            JOB,
            "--snapshots=" + ChaosCluster.SNAPSHOTS,
            "--name=copy",
            "--export=" + export,
            "--input=" + copy.input,
            "--output=" + copy.output,
            "--input-format=json",
            IDLE_TIMEOUT);
    try (ObjectStore store =
        ObjectStores.openStore(
            ChaosCluster.SNAPSHOTS, cluster.getServers().getClientEnvironment())) {
      killCommand(importCommand, () -> !store.listObjects("jobs/_import-copy/").isEmpty());
    }
    assertSuccess(cluster.runCommand(importCommand));
    copy.submitJob("--from-import=copy", "--replace-input", IDLE_TIMEOUT);
    List<String> entries = readExport(export);
    assertThat(entries).hasSizeGreaterThan(2 * DrillLoad.FLEET.meterCount());
    assertThat(exportState(copy.name, "copy-export").equals(entries))
        .as("the copy's state is the original's")
        .isTrue();
    fixture.runClientCommand("cancel", copy.name);
    reportStep("An export of %d entries is imported unchanged".formatted(entries.size()));
  }

  private void takeBackup() throws Exception {
    SecondSiteTest.backUpThroughLossOfAllNodes(fixture, JOB, resolvePath("second-store"));
    reportStep("The backup is complete");
  }

  private void eraseMeter() throws Exception {
    load.silentMeterId = ERASED_METER_ID;
    fixture.runClientCommand("upgrade", JOB, "--erasable");
    waitForRounds(6);
    job.waitUntilCaughtUp();
    assertThat(readBills(job.output).keySet()).anyMatch(OperationsDrill::isErasedBill);
    assertThat(exportState(JOB, "before-erasure"))
        .anyMatch(entry -> isErasedEntry(entry) && entry.contains("closed-windows"));

    // The job has no worker until the erasure is pending, so its next checkpoint has it.
    fixture.killNodes(Role.WORKER);
    FutureTask<CommandResult> erasure =
        new FutureTask<>(
            () ->
                cluster.runClientCommand(
                    createEraseCommand("--backups=" + resolvePath("second-store"))));
    Thread.ofPlatform().daemon().start(erasure);
    try (MetadataStore metadata = cluster.connectMetadata()) {
      waitUntil(
          () -> JobRecord.readRecords(metadata),
          records ->
              records.stream().anyMatch(record -> record.spec().isPending(JobSpec.Action.ERASE)));
    }
    killAtStep(Role.COORDINATOR, "MANIFEST_STORED");
    assertThat(assertSuccess(erasure.get())).contains("The savepoint meter:", "The backup meter:");

    waitUntil(job::readCommits, commits -> commits.stream().anyMatch(Commit::hasErasures));
    assertThat(exportState(JOB, "after-erasure"))
        .anyMatch(entry -> !isErasedEntry(entry))
        .filteredOn(OperationsDrill::isErasedEntry)
        .as("the last window's index, and its timer")
        .hasSize(2)
        .anyMatch(entry -> entry.contains("erased-window"))
        .anyMatch(entry -> entry.contains("timer"));
    assertThat(readBills(job.output).keySet())
        .isNotEmpty()
        .noneMatch(OperationsDrill::isErasedBill);
    assertThat(job.readCommits()).filteredOn(Commit::hasErasures).hasSize(1);
    assertThat(
            cluster
                .runCommand(
                    List.of(
                        "verify",
                        "--input=" + job.input,
                        "--output=" + job.output,
                        "--input-format=json"))
                .output())
        .contains("has erased a key");
    reportStep("The meter has no state and no bill");
  }

  private void continueAtSecondSite() throws Exception {
    cluster.listNodes().forEach(node -> node.process().kill());
    for (String server : List.of(Servers.MINIO, Servers.ZOOKEEPER)) {
      for (ServerProcess process : cluster.getServers().listProcesses().get(server)) process.wipe();
    }
    load.stopLoad();
    KafkaLocation mirror = job.input.resolveTopic("mirror");
    createTopic(mirror);
    SecondSiteTest.copyTopic(job.input, mirror);
    try (Admin admin = fixture.connectAdmin()) {
      admin.deleteTopics(List.of(job.input.topic())).all().get();
    }
    load.startLoad(mirror);
    String output = resolvePath("restored").toString();
    try {
      runAtSecondSite(
          List.of(
              "cluster",
              "start",
              "--snapshots=" + resolvePath("second-store"),
              "--workers=2",
              "--worker-cores=1",
              "--worker-memory=1g"));
      runAtSecondSite(
          List.of("restore", JOB, "--input=" + mirror, "--output=" + output, "--erasable"));
      JsonNode status = JSON.readTree(runAtSecondSite(List.of("status", "--json")));
      for (String role : List.of("workers", "coordinators")) {
        for (JsonNode node : status.get(role)) {
          ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
          process.destroyForcibly();
          process.onExit().get();
        }
      }
      runAtSecondSite(List.of("cluster", "start"));
      waitForRounds(12);
      load.stopLoad();
      Map<String, JsonNode> expectedBills = computeBills(mirror);
      waitUntil(() -> readBills(output).equals(expectedBills), Boolean::booleanValue);
      reportStep(
          "The second site has exactly the %d bills of all input".formatted(expectedBills.size()));

      // The backup predates the erasure.
      runAtSecondSite(createEraseCommand());
      runAtSecondSite(List.of("stop", JOB));
      assertThat(expectedBills.keySet().removeIf(OperationsDrill::isErasedBill)).isTrue();
      assertThat(readBills(output).equals(expectedBills))
          .as("only the erased meter's bills are gone")
          .isTrue();
      reportStep("The meter is erased at the second site too");
    } finally {
      runAtSecondSite(List.of("cluster", "stop"));
    }
  }

  /** Returns the bills of one run without faults, which the reference checker has accepted. */
  private Map<String, JsonNode> computeBills(KafkaLocation input) throws IOException {
    String output = resolvePath("reference").toString();
    assertSuccess(
        cluster.runCommand(
            List.of(
                "run",
                JOB,
                "--directory=" + resolvePath("reference-state"),
                "--bounded",
                "--input=" + input,
                "--output=" + output,
                "--input-format=json",
                "--parallelism=2")));
    assertSuccess(
        cluster.runCommand(
            List.of(
                "verify",
                "--input=" + input,
                "--output=" + output,
                "--input-format=json",
                "--threads=2")));
    return readBills(output);
  }

  private static List<String> createEraseCommand(String... flags) {
    return Stream.concat(
            Stream.of("state", "erase", JOB, "--function=meters", "--key=" + ERASED_METER_ID),
            Stream.of(flags))
        .toList();
  }

  private static boolean isErasedBill(String key) {
    return key.startsWith(ERASED_METER_ID + " ");
  }

  private static boolean isErasedEntry(String entry) {
    return entry.contains("\"key\":" + ERASED_METER_ID + ",");
  }

  /**
   * Starts the processes that are down, kills the next node of {@code role} that reaches {@code
   * step}, and restarts it.
   */
  private void killAtStep(Role role, String step) throws Exception {
    Path trigger = cluster.getTriggerFile(role);
    Files.move(Files.writeString(resolvePath("next.trigger"), step + " kill"), trigger);
    fixture.startProcesses();
    waitUntil(
        () -> cluster.listNodes(role).stream().allMatch(node -> node.process().isAlive()),
        areAlive -> !areAlive);
    assertThat(trigger).doesNotExist();
    fixture.startProcesses();
  }

  private void killCommand(List<String> arguments, Callable<Boolean> hasBegun) throws Exception {
    ServerProcess command = cluster.startCommand(arguments);
    while (command.isAlive() && !hasBegun.call()) Thread.sleep(2);
    assertThat(command.isAlive())
        .as("The command ended before its kill: %s", command.readLog())
        .isTrue();
    command.kill();
  }

  private void waitForRounds(int count) throws Exception {
    long target = load.getRoundCount() + count;
    waitUntil(load::getRoundCount, roundCount -> roundCount >= target);
  }

  private void createTopic(KafkaLocation topic) throws Exception {
    try (Admin admin = fixture.connectAdmin()) {
      admin.createTopics(List.of(SecondSiteTest.describeTopic(topic))).all().get();
    }
  }

  private String runAtSecondSite(List<String> arguments) throws IOException {
    return assertSuccess(
        cluster.runCommand(
            Stream.concat(arguments.stream(), Stream.of("--cluster=" + resolvePath("second-site")))
                .toList()));
  }

  private List<String> exportState(String jobName, String directoryName) throws IOException {
    fixture.runClientCommand("state", "export", jobName, "--output=" + resolvePath(directoryName));
    return readExport(resolvePath(directoryName));
  }

  /** Returns the sorted entries, each after its function's name. */
  private static List<String> readExport(Path directory) throws IOException {
    List<String> entries = new ArrayList<>();
    for (Path file : listFiles(directory, ".jsonl.gz")) {
      try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
        new String(input.readAllBytes(), UTF_8)
            .lines()
            .forEach(line -> entries.add(file.getParent().getFileName() + " " + line));
      }
    }
    return entries.stream().sorted().toList();
  }

  private static Map<String, JsonNode> readBills(String output) throws IOException {
    Map<String, JsonNode> bills = new TreeMap<>();
    for (JsonNode row : readRows(output, "billing")) {
      String key = row.get("meter_id") + " " + row.get("period");
      if (row.has("weir_deleted")) bills.remove(key);
      else bills.put(key, row);
    }
    return bills;
  }

  /** Returns the rows of a directory output in the order of their checkpoints. */
  private static List<JsonNode> readRows(String output, String stream) throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    for (Commit commit : OutputReader.openOutput(output, null).readCommits()) {
      Path directory = Path.of(output, "checkpoint-%012d".formatted(commit.checkpoint()), stream);
      if (!Files.exists(directory)) continue;
      for (Path file : listFiles(directory, ".jsonl")) {
        for (String line : Files.readAllLines(file)) rows.add(JSON.readTree(line));
      }
    }
    return rows;
  }

  private static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  private Path resolvePath(String name) {
    return cluster.getDirectory().resolve(name);
  }

  private void reportStep(String result) {
    System.out.printf(
        "%tT, round %d: %s%n", LocalTime.now(ZoneOffset.UTC), load.getRoundCount(), result);
  }

  private static String assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }
}
