package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster.CommandResult;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A Kafka output changes while its job is stopped. */
class KafkaOutputChangeTest extends FaultTest {
  @Test
  void keepsEachKeyInItsPartitionAfterPartitionsAreAddedAndRowsExpire() throws Exception {
    MeterJob job = fixture.startMeterJob("widened", OutputKind.KAFKA);
    fixture.getClient().stopJob(job.name);
    KafkaLocation topic = getBillingTopic(job);
    Map<String, Set<Integer>> partitionsByKey = new HashMap<>();
    collectPartitions(topic, partitionsByKey);
    int partitionCount = topic.countPartitions();
    try (Admin admin = fixture.connectAdmin()) {
      for (int index = 0; index < partitionCount; index++) {
        TopicPartition partition = new TopicPartition(topic.topic(), index);
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(-1))).all().get();
      }
      admin
          .createPartitions(Map.of(topic.topic(), NewPartitions.increaseTo(partitionCount + 3)))
          .all()
          .get();
    }
    FaultTestCluster.waitUntil(topic::countPartitions, count -> count > partitionCount);
    job.generateLoad();
    fixture.runClientCommand("resume", job.name);
    job.waitUntilCaughtUp();
    fixture.getClient().stopJob(job.name);

    assertThat(collectPartitions(topic, partitionsByKey)).isPositive();
    assertThat(partitionsByKey.values()).allMatch(partitions -> partitions.size() == 1);
  }

  @Test
  void refusesResumeWhileRecreatedTopicHasFewerPartitions() throws Exception {
    MeterJob job = fixture.startMeterJob("narrowed", OutputKind.KAFKA);
    fixture.getClient().stopJob(job.name);
    KafkaLocation topic = getBillingTopic(job);
    int partitionCount = topic.countPartitions();
    try (Admin admin = fixture.connectAdmin()) {
      admin.deleteTopics(List.of(topic.topic())).all().get();
      admin
          .createTopics(List.of(new NewTopic(topic.topic(), Optional.of(1), Optional.empty())))
          .all()
          .get();
      FaultTestCluster.waitUntil(
          () -> admin.listTopics().names().get(), names -> names.contains(topic.topic()));
    }
    FaultTestCluster.waitUntil(topic::countPartitions, count -> count == 1);

    CommandResult result =
        cluster.runClientCommand(
            List.of(
                "resume",
                job.name,
                "--accept-lost-rows=" + job.readCommits().getLast().checkpoint()));

    assertThat(result.exitCode()).as(result.output()).isNotZero();
    assertThat(result.output()).contains("Add partitions until it has " + partitionCount);
  }

  @Test
  void continuesFromStoredCheckpointOnlyWhereOldOutputEnds() throws Exception {
    MeterJob job = fixture.startMeterJob("predecessor", OutputKind.KAFKA);
    String jobId = fixture.getClient().getJob(job.name).id();
    fixture.getClient().stopJob(job.name);
    long savepoint = job.readCommits().getLast().checkpoint();
    // The new flag gives the job a second definition.
    fixture.runClientCommand("resume", job.name, "--kafka-writer=producer");
    job.generateLoad();
    job.waitUntilCaughtUp();
    fixture.getClient().stopJob(job.name);
    Commit last = job.readCommits().getLast();
    String origin = jobId + ":" + last.checkpoint();

    assertRefusal(
        submitSuccessor(job, "behind", jobId + ":" + savepoint),
        "ends at checkpoint " + last.checkpoint());
    assertThat(submitSuccessor(job, "exact", origin).exitCode()).isZero();

    commitRowWithoutCommitRecord(getBillingTopic(job), last.checkpoint() + 1);
    assertRefusal(
        submitSuccessor(job, "partial", origin),
        "has committed rows after checkpoint " + last.checkpoint());
    assertThat(submitSuccessor(job, "partial", origin, "--ignore-old-output").exitCode()).isZero();
  }

  @ParameterizedTest(name = "writer={0}, hasTwoSinks={1}")
  @CsvSource({"direct,false", "producer,true"})
  void keepsTopicsPartitionsAndSchemasThroughKillAndUpgrade(String writer, boolean hasTwoSinks)
      throws Exception {
    try (BalanceRun run = new BalanceRun(fixture, writer, hasTwoSinks)) {
      run.submitJob();
      run.killBetweenSaveAndPublication();
      run.verifyOutput();
      run.assertChangesRefused();
      run.addNullableColumn();
      run.verifyOutput();
    }
  }

  private CommandResult submitSuccessor(MeterJob job, String name, String origin, String... flags)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "submit",
                "meter",
                "--name=" + name,
                "--input=" + job.input,
                "--input-format=json",
                "--output=" + OutputKind.KAFKA.getLocation(cluster, name),
                "--from-savepoint=" + origin));
    arguments.addAll(List.of(flags));
    return cluster.runClientCommand(arguments);
  }

  private static void assertRefusal(CommandResult result, String expectedCause) {
    assertThat(result.exitCode()).as(result.output()).isNotZero();
    assertThat(result.output()).contains(expectedCause, "--ignore-old-output");
  }

  private static KafkaLocation getBillingTopic(MeterJob job) throws IOException {
    return KafkaLocation.parseLocation(job.output, null).resolveTopic("billing");
  }

  /** Returns the number of rows. */
  private static long collectPartitions(
      KafkaLocation topic, Map<String, Set<Integer>> partitionsByKey) throws IOException {
    List<String> keys = new ArrayList<>();
    for (int partition = 0; partition < topic.countPartitions(); partition++) {
      var _ =
          topic.scanPartition(
              partition,
              row -> {
                keys.add(new String(row.key(), StandardCharsets.UTF_8));
                partitionsByKey
                    .computeIfAbsent(keys.getLast(), _ -> new HashSet<>())
                    .add(row.partition());
              });
    }
    return keys.size();
  }

  /** Leaves what a transaction does that Kafka has committed in only one partition. */
  private static void commitRowWithoutCommitRecord(KafkaLocation topic, long checkpoint) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            topic.createConfig(Map.of("transactional.id", "partial")),
            new StringSerializer(),
            new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      ProducerRecord<String, String> row = new ProducerRecord<>(topic.topic(), 0, "1", "{}");
      row.headers().add("checkpoint", Long.toString(checkpoint).getBytes(StandardCharsets.UTF_8));
      Future<?> _ = producer.send(row);
      producer.commitTransaction();
    }
  }
}
