package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.Node;
import dev.weir.cli.chaos.cluster.ProxyNetwork.Link;
import dev.weir.cli.chaos.cluster.Servers;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.servers.PostgresServer;
import dev.weir.servers.ServerProcess;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Without a worker, store or sink that it needs, a job waits, says why, and continues by itself.
 */
class OutageTest extends FaultTest {
  @Override
  boolean needsPostgres() {
    return true;
  }

  @Test
  void waitsForEnoughWorkers() throws Exception {
    MeterJob job = fixture.startMeterJob("few_workers", OutputKind.DIRECTORY, "--min-workers=2");
    cluster.listNodes(Role.WORKER).getFirst().process().wipe();
    JobStatus waiting =
        job.waitWhileActive(status -> status.message().contains("1 are available, and it needs 2"));
    assertThat(waiting.state()).isEqualTo(JobState.WAITING);
    job.generateLoad();
    fixture.startProcesses();
    job.stopAndVerify();
  }

  @Test
  void continuesWhileAnAddedSinkIsDown() throws Exception {
    MeterJob job = fixture.startMeterJob("added_sinks", OutputKind.KAFKA);
    String[] outputs = {
      "--output=billing=" + OutputKind.POSTGRESQL.getLocation(cluster, job.name),
      "--output=usage=" + OutputKind.DIRECTORY.getLocation(cluster, job.name)
    };
    fixture.runClientCommand("upgrade", job.name, outputs[0], outputs[1]);
    PostgresServer postgres = cluster.getServers().getPostgres();
    postgres.getProcess().kill();

    job.generateLoad();
    // This is more than the job's record lists.
    job.waitWhileActive(status -> status.sinks().get(1).backlog() > 35);
    cluster.listNodes(Role.WORKER).getFirst().process().wipe();
    job.generateLoad();
    assertThat(job.waitUntilCaughtUp().sinks().get(1).backlog()).isGreaterThan(35);
    fixture.startProcesses();
    job.waitWhileActive(status -> status.sinks().stream().allMatch(sink -> sink.backlog() < 2));
    fixture.getClient().stopJob(job.name);

    job.verifyOutput(outputs);
    try (Connection connection =
            DriverManager.getConnection(
                postgres.getJdbcUrl(), postgres.getUser(), postgres.getPassword());
        Statement statement = connection.createStatement()) {
      statement.execute(
          "DELETE FROM added_sinks.billing WHERE meter_id = (SELECT min(meter_id) FROM added_sinks.billing)");
    }
    assertThatThrownBy(() -> job.verifyOutput(outputs)).hasMessageContaining("the sink of billing");
  }

  @Test
  void maintainsViewsOfChangeStreamsThroughWorkerLossRescaleAndCompaction() throws Exception {
    try (OrderViewRun run = new OrderViewRun(fixture)) {
      run.startJob();
      long epoch = run.verifyUntilEpochAfter(0);
      cluster.listNodes(Role.WORKER).getFirst().process().wipe();
      epoch = run.verifyUntilEpochAfter(epoch);
      fixture.startProcesses();
      fixture.getClient().rescaleJob(OrderViewRun.JOB_NAME, 3);
      run.verifyUntilEpochAfter(epoch);
      fixture.getClient().stopJob(OrderViewRun.JOB_NAME);
      run.deleteOrderAndCompactTombstone();
      fixture.runClientCommand("resume", OrderViewRun.JOB_NAME);
      run.verifyEndOfInput();
      fixture.getClient().stopJob(OrderViewRun.JOB_NAME);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "minio, DIRECTORY, (?i)s3|snapshot",
    "zookeeper, DIRECTORY, (?i)zookeeper|metadata",
    "postgresql, POSTGRESQL, (?i)postgresql",
    "kafka, KAFKA, (?i)kafka"
  })
  void waitsForServer(String server, OutputKind outputKind, String expectedCause) throws Exception {
    MeterJob job = fixture.startMeterJob("without_" + server, outputKind);
    job.generateLoad();
    cluster.getServers().listProcesses().get(server).forEach(ServerProcess::kill);
    Pattern cause = Pattern.compile(expectedCause);
    job.waitWhileActive(status -> cause.matcher(status.message()).find());

    // A recovery during the outage must wait as well.
    cluster.listNodes(Role.WORKER).getFirst().process().wipe();
    fixture.waitUntilWorkerCount(1);
    job.waitWhileActive(status -> cause.matcher(status.message()).find());

    fixture.startProcesses();
    job.generateLoad();
    job.stopAndVerify();
  }

  @Test
  void startsFromSavepointAndReadsStateOnceSnapshotStoreReturns() throws Exception {
    MeterJob origin = fixture.startMeterJob("origin", OutputKind.DIRECTORY);
    long savepoint = fixture.getClient().stopJob(origin.name);
    cluster.getServers().listProcesses().get("minio").forEach(ServerProcess::kill);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<ChaosCluster.CommandResult>> results =
          Stream.of(
                  List.of("state", "inspect", origin.name),
                  List.of(
                      "submit",
                      "meter",
                      "--name=copy",
                      "--from-savepoint=origin:" + savepoint,
                      "--input=" + origin.input,
                      "--input-format=json",
                      "--output=" + OutputKind.DIRECTORY.getLocation(cluster, "copy")))
              .map(arguments -> executor.submit(() -> cluster.runClientCommand(arguments)))
              .toList();
      Thread.sleep(Duration.ofSeconds(10));
      fixture.startProcesses();
      for (Future<ChaosCluster.CommandResult> result : results) {
        assertThat(result.get().exitCode()).as(result.get().output()).isZero();
      }
    }
    fixture.getClient().stopJob("copy");
  }

  @Test
  void abortsTransactionThatOutlastsItsTimeout() throws Exception {
    MeterJob job =
        fixture.startMeterJob("slow_commit", OutputKind.KAFKA, "--kafka-transaction-timeout=5s");
    fixture.waitUntilWorkerCount(2);
    List<Link> links =
        cluster.listNodes(Role.WORKER).stream()
            .map(worker -> new Link(worker.name(), Servers.KAFKA))
            .toList();
    Path triggerFile = Files.writeString(cluster.getTriggerFile(Role.WORKER), "ROWS_WRITTEN pause");
    job.generateLoad();
    FaultTestCluster.waitUntil(() -> Files.exists(triggerFile), exists -> !exists);
    cluster.getNetwork().cutLinks(links);
    FaultTestCluster.waitUntil(this::resumeStoppedWorker, hasResumed -> hasResumed);
    String transactionalId = "weir-" + job.name;
    try (Admin admin = fixture.connectAdmin()) {
      FaultTestCluster.waitUntil(
          () ->
              admin
                  .describeTransactions(List.of(transactionalId))
                  .description(transactionalId)
                  .get()
                  .state(),
          state -> state != TransactionState.ONGOING);
    }
    cluster.getNetwork().healLinks(links);
    job.stopAndVerify();
  }

  @Test
  void resumesAtAnotherParallelism() throws Exception {
    MeterJob job = fixture.startMeterJob("rescaled", OutputKind.KAFKA, "--parallelism=2");
    for (int parallelism : List.of(7, 1, 3)) {
      job.generateLoad();
      fixture.getClient().cancelJob(job.name);
      fixture.runClientCommand("resume", job.name, "--parallelism=" + parallelism);
      assertThat(job.waitUntilCaughtUp().settings().parallelism()).isEqualTo(parallelism);
    }
    job.stopAndVerify();
  }

  private boolean resumeStoppedWorker() throws IOException {
    for (Node worker : cluster.listNodes(Role.WORKER)) {
      if (worker.isDown()) {
        worker.process().resume();
        return true;
      }
    }
    return false;
  }
}
