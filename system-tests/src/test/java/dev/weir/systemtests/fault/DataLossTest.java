package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster.CommandResult;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.Servers;
import dev.weir.cli.console.ExitCode;
import dev.weir.servers.ServerProcess;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import dev.weir.tools.io.KafkaLocation;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** A server loses data that it has confirmed. */
class DataLossTest extends FaultTest {
  /** The log grows back if the job has more rows to publish, or another producer writes. */
  @Test
  void haltsWhenKafkaLosesPublishedRows() throws Exception {
    MeterJob running = fixture.startMeterJob("truncated", OutputKind.KAFKA);
    MeterJob regrown = fixture.startMeterJob("regrown", OutputKind.KAFKA);
    fixture.getClient().stopJob(regrown.name);
    KafkaLocation regrownTopic =
        KafkaLocation.parseLocation(regrown.output, null).resolveTopic("billing");
    long formerOffsetCount = regrownTopic.sumEndOffsets();
    ServerProcess broker = cluster.getServers().listProcesses().get(Servers.KAFKA).getFirst();
    broker.kill();
    for (MeterJob job : List.of(running, regrown)) {
      Path segment =
          broker.getDataDirectory().resolve(job.name + ".billing-0/00000000000000000000.log");
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.truncate(channel.size() / 2);
      }
    }
    broker.restart();
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            regrownTopic.createConfig(FaultTestCluster.NEW_TOPIC_PRODUCER_CONFIG),
            new StringSerializer(),
            new StringSerializer())) {
      for (long count = 0; count < formerOffsetCount; count++) {
        Future<?> _ = producer.send(new ProducerRecord<>(regrownTopic.topic(), 0, null, "filler"));
      }
    }
    fixture.runClientCommand("resume", regrown.name);

    assertThat(regrown.waitForHalt())
        .contains("lost published rows", "regrown.billing partition=0");
    String message = running.waitForHalt();
    assertThat(message).contains("lost published rows", "truncated.billing partition=0");

    fixture.runClientCommand("resume", running.name);
    assertThat(running.waitForHalt()).contains("lost published rows");
    long lastCheckpoint = running.readCommits().getLast().checkpoint();
    assertThat(message).contains("--accept-lost-rows " + lastCheckpoint);
    fixture.runClientCommand("resume", running.name, "--accept-lost-rows=" + lastCheckpoint);
    running.generateLoad();
    running.waitUntilCaughtUp();
  }

  @Test
  void continuesFromSnapshotStoreAfterZooKeeperIsLost() throws Exception {
    MeterJob job = fixture.startMeterJob("orphaned", OutputKind.DIRECTORY);
    String jobId = fixture.getClient().getJob(job.name).id();
    fixture.getClient().stopJob(job.name);
    long checkpoint = job.readCommits().getLast().checkpoint();
    for (Role role : Role.values()) fixture.killNodes(role);
    cluster.getServers().getZooKeeper().getServer(0).wipe();
    job.generateLoad();
    fixture.startProcesses();
    fixture.waitUntilWorkerCount(2);
    assertThat(fixture.getClient().getStatus().jobs()).isEmpty();

    String newOutput = OutputKind.DIRECTORY.getLocation(cluster, "successor");
    Function<String, List<String>> createArguments =
        origin ->
            List.of(
                "submit",
                "meter",
                "--name=" + job.name,
                "--input=" + job.input,
                "--input-format=json",
                "--output=" + newOutput,
                "--checkpoint-interval=300ms",
                "--from-savepoint=" + origin);
    CommandResult unknownJob =
        cluster.runClientCommand(createArguments.apply("../" + jobId + ":" + checkpoint));
    assertThat(unknownJob.exitCode())
        .as(unknownJob.output())
        .isEqualTo(ExitCode.NOT_FOUND.getNumber());
    CommandResult unknownCheckpoint =
        cluster.runClientCommand(createArguments.apply(jobId + ":999999"));
    assertThat(unknownCheckpoint.output())
        .contains("no intact checkpoint 999999", checkpoint + "]");
    fixture.runClientCommand(
        createArguments.apply(jobId + ":" + checkpoint).toArray(String[]::new));
    job.waitUntilCaughtUp();
    fixture.getClient().stopJob(job.name);

    // The two outputs together are those of one job.
    try (Stream<Path> entries = Files.list(Path.of(newOutput))) {
      for (Path entry :
          entries
              .filter(path -> path.getFileName().toString().startsWith("checkpoint-"))
              .toList()) {
        Files.move(entry, Path.of(job.output).resolve(entry.getFileName()));
      }
    }
    job.verifyOutput();
  }
}
