package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster.CommandResult;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.Servers;
import dev.weir.servers.ServerProcess;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.RowStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** A job continues from its backup after the loss of its cluster, its store and its input. */
class SecondSiteTest extends FaultTest {
  @Test
  void continuesOnAMirrorWithExactBills() throws Exception {
    Path store = cluster.getDirectory().resolve("second-store");
    Path jar = Files.copy(findMeterJar(), cluster.getDirectory().resolve("meter.jar"));
    MeterJob job = fixture.startMeterJob("billing", OutputKind.DIRECTORY, "--jar=" + jar);
    Files.delete(jar);
    backUpThroughLossOfAllNodes(fixture, job.name, store);
    fixture.runClientCommand(
        "schedule", job.name, "--every=1h", "--keep=2", "--backup-to=" + store);
    FaultTestCluster.waitUntil(
        () -> fixture.getClient().getSchedule(job.name), state -> state.backupCheckpoint() > 0);
    job.generateLoad();
    job.stopAndVerify();
    Map<String, String> expectedBills = readBills(job.output);
    KafkaLocation mirror = job.input.resolveTopic("mirror");
    KafkaLocation emptyMirror = job.input.resolveTopic("empty-mirror");
    try (Admin admin = fixture.connectAdmin()) {
      admin.createTopics(List.of(describeTopic(mirror), describeTopic(emptyMirror))).all().get();
      copyTopic(job.input, mirror);
      admin.deleteTopics(List.of(job.input.topic())).all().get();
    }
    cluster.stopNodes();
    for (String server : List.of(Servers.MINIO, Servers.ZOOKEEPER)) {
      for (ServerProcess process : cluster.getServers().listProcesses().get(server)) process.wipe();
    }

    String output = OutputKind.DIRECTORY.getLocation(cluster, "restored");
    try {
      assertSuccess(
          runAtSecondSite(
              "cluster", "start", "--snapshots=" + store, "--workers=1", "--worker-memory=1g"));
      assertThat(
              runAtSecondSite("restore", job.name, "--input=" + emptyMirror, "--output=" + output)
                  .output())
          .contains("Cannot verify", "partition=0", "ends before");
      assertSuccess(
          runAtSecondSite(
              "restore", job.name, "--input=" + mirror, "--output=" + output, "--min-workers=2"));
      // The job has taken no checkpoint, so the resumption must keep the translated positions.
      assertSuccess(runAtSecondSite("cancel", job.name));
      assertSuccess(runAtSecondSite("resume", job.name, "--min-workers=1"));
      long offsetCount = mirror.sumEndOffsets();
      FaultTestCluster.waitUntil(
          () -> OutputReader.openOutput(output, null).readCommits(),
          commits -> commits.stream().anyMatch(commit -> sumOffsets(commit) == offsetCount));
      assertSuccess(runAtSecondSite("stop", job.name));
    } finally {
      runAtSecondSite("cluster", "stop");
    }

    assertThat(readBills(output)).hasSizeGreaterThan(100).isEqualTo(expectedBills);
  }

  /** The first leader has begun the backup, and no worker has answered it. */
  static void backUpThroughLossOfAllNodes(FaultTestCluster fixture, String jobName, Path store)
      throws Exception {
    fixture.killNodes(Role.WORKER);
    FutureTask<CommandResult> backup =
        new FutureTask<>(
            () ->
                fixture.getCluster().runClientCommand(List.of("backup", jobName, "--to=" + store)));
    Thread.ofPlatform().daemon().start(backup);
    FaultTestCluster.waitUntil(() -> Files.exists(store.resolve("jobs")), Boolean::booleanValue);
    fixture.killNodes(Role.COORDINATOR);
    fixture.startProcesses();
    assertSuccess(backup.get());
  }

  /** Each partition starts with an aborted copy, so every offset differs. */
  static void copyTopic(KafkaLocation source, KafkaLocation target) throws IOException {
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            target.createConfig(
                Map.of("transactional.id", "mirror", "max.in.flight.requests.per.connection", 1)),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      producer.initTransactions();
      for (boolean isCommitted : List.of(false, true)) {
        producer.beginTransaction();
        for (int index = 0; index < FaultTestCluster.PARTITION_COUNT; index++) {
          source.scanPartition(
              index,
              record -> {
                Future<?> _ =
                    producer.send(
                        new ProducerRecord<>(
                            target.topic(),
                            record.partition(),
                            record.timestamp(),
                            record.key(),
                            record.value()));
              });
        }
        producer.flush();
        if (isCommitted) producer.commitTransaction();
        else producer.abortTransaction();
      }
    }
  }

  static NewTopic describeTopic(KafkaLocation topic) {
    return new NewTopic(topic.topic(), FaultTestCluster.PARTITION_COUNT, (short) 1);
  }

  private CommandResult runAtSecondSite(String... arguments) throws IOException {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--cluster=" + cluster.getDirectory().resolve("second-site"));
    return cluster.runCommand(allArguments);
  }

  /** Returns the last billing row of each meter and period. */
  private static Map<String, String> readBills(String output) throws IOException {
    OutputReader reader = OutputReader.openOutput(output, null);
    Map<String, String> bills = new TreeMap<>();
    Map<String, Long> checkpoints = new TreeMap<>();
    for (OutputReader.Split split : reader.listSplits(reader.readCommits())) {
      split.scanRows(
          (row, checkpoint) -> {
            if (row.getStream() != RowStream.BILLING) return;
            String key = row.getValue(0) + " " + row.getValue(1);
            if (checkpoints.merge(key, checkpoint, Math::max) == checkpoint)
              bills.put(key, row.toString());
          });
    }
    return bills;
  }

  private static long sumOffsets(Commit commit) {
    return commit.offsets().stream().mapToLong(Long::longValue).sum();
  }

  private static Path findMeterJar() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("..", "jobs", "meter", "target"))) {
      return files.filter(file -> file.toString().endsWith(".jar")).findFirst().orElseThrow();
    }
  }

  private static void assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.output()).isZero();
  }
}
