package dev.weir.systemtests.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.load.Schedule;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** Changes of the input topic under a job on a cluster. */
class KafkaInputTest extends FaultTest {
  @Test
  void readsNewPartitionThroughWorkerLoss() throws Exception {
    MeterJob job = fixture.startMeterJob("grown", OutputKind.KAFKA);
    int newPartition = FaultTestCluster.PARTITION_COUNT;
    try (Admin admin = fixture.connectAdmin()) {
      admin
          .createPartitions(Map.of(job.input.topic(), NewPartitions.increaseTo(newPartition + 1)))
          .all()
          .get();
    }
    // A new meter has readings from before the job watermark until after it.
    long startMillis = Instant.parse(Schedule.DEFAULT_START).toEpochMilli();
    try (KafkaProducer<byte[], byte[]> producer = createProducer(job.input, Map.of())) {
      for (long timestamp = startMillis;
          timestamp < startMillis + 140 * 15_000;
          timestamp += 15_000) {
        String json =
            """
            {"meter_id":999999,"feeder_id":1,"timestamp":%d,"received_at":%d,"energy_milliwh":7}"""
                .formatted(timestamp, timestamp + 15_000);
        producer
            .send(new ProducerRecord<>(job.input.topic(), newPartition, null, json.getBytes(UTF_8)))
            .get();
      }
    }
    job.waitUntilCaughtUp();
    cluster.listNodes(Role.WORKER).getFirst().process().wipe();
    job.stopAndVerify();
    assertThat(job.readCommits().getLast().getOffset(newPartition)).isEqualTo(140);
  }

  @Test
  void closesWindowsWhilePartitionIsSilent() throws Exception {
    MeterJob job = fixture.new MeterJob("silent", OutputKind.KAFKA);
    KafkaLocation staging = job.input.resolveTopic("staging");
    job.generateLoad();
    job.submitJob("--idle-timeout=2s");
    job.waitUntilCaughtUp();
    long silentWatermark = job.readCommits().getLast().watermark();
    job.generateLoad(staging);
    try (KafkaProducer<byte[], byte[]> producer = createProducer(job.input, Map.of())) {
      for (int partition = 1; partition < FaultTestCluster.PARTITION_COUNT; partition++)
        copyPartition(staging, job.input, partition, producer);
      cluster.listNodes(Role.WORKER).getFirst().process().wipe();
      // An invalid record keeps partition 1 from becoming idle, and has no other effect.
      FaultTestCluster.waitUntil(
          () -> {
            producer.send(new ProducerRecord<>(job.input.topic(), 1, null, new byte[1])).get();
            return job.readCommits().getLast();
          },
          commit -> commit.watermark() > silentWatermark + Duration.ofMinutes(15).toMillis());
      copyPartition(staging, job.input, 0, producer);
    }
    job.waitUntilCaughtUp();
    fixture.getClient().stopJob(job.name);

    job.verifyOutput("--idle-timeout=2s");
    assertThatThrownBy(job::verifyOutput).hasMessageContaining("--idle-timeout is off");
  }

  @Test
  void keepsItsStartThroughFailuresAndCommitsToAGroup() throws Exception {
    MeterJob job = fixture.new MeterJob("latest", OutputKind.DIRECTORY);
    job.generateLoad();
    long startOffsetSum = job.input.sumEndOffsets();
    job.inputOptions = "?start=latest&group=latest";
    try (KafkaConsumer<byte[], byte[]> groupMember =
        new KafkaConsumer<>(
            job.input.createConfig(Map.of("group.id", "latest", "enable.auto.commit", false)),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      groupMember.subscribe(List.of(job.input.topic()));
      FaultTestCluster.waitUntil(
          () -> groupMember.poll(Duration.ofMillis(100)), _ -> !groupMember.assignment().isEmpty());
      job.submitJob();
      fixture.killNodes(Role.WORKER);
      job.generateLoad();
      fixture.startProcesses();
      job.waitUntilCaughtUp();
      job.waitWhileActive(status -> status.message().contains("it has active consumers"));
    }
    job.stopAndVerify();

    assertThat(job.readCommits())
        .allSatisfy(
            commit ->
                assertThat(
                        commit.startOffsets().values().stream().mapToLong(offset -> offset).sum())
                    .isEqualTo(startOffsetSum));
    long endOffsetSum = job.input.sumEndOffsets();
    try (Admin admin = fixture.connectAdmin()) {
      FaultTestCluster.waitUntil(
          () -> admin.listConsumerGroupOffsets("latest").partitionsToOffsetAndMetadata().get(),
          offsets ->
              offsets.values().stream().mapToLong(each -> each.offset()).sum() == endOffsetSum);
    }
  }

  @Test
  void ratesReadingsWithCompactedTablesThroughWorkerLossAndRescale() throws Exception {
    try (RatingRun run = new RatingRun(fixture)) {
      run.writeCompactedTables();
      run.submitJob();
      long epoch = run.writeUntilEpochAfter(0);
      cluster.listNodes(Role.WORKER).getFirst().process().wipe();
      epoch = run.writeUntilEpochAfter(epoch);
      fixture.startProcesses();
      fixture.getClient().rescaleJob(RatingRun.JOB_NAME, 5);
      run.writeUntilEpochAfter(epoch);
      run.stopAndVerify();
    }
  }

  @Test
  void skipsAbortedTransactions() throws Exception {
    MeterJob job = fixture.startMeterJob("transactional", OutputKind.KAFKA);
    KafkaLocation staging = job.input.resolveTopic("staging");
    job.generateLoad(staging);
    try (KafkaProducer<byte[], byte[]> producer =
        createProducer(job.input, Map.of("transactional.id", "input"))) {
      producer.initTransactions();
      for (int partition = 0; partition < FaultTestCluster.PARTITION_COUNT; partition++) {
        producer.beginTransaction();
        copyPartition(staging, job.input, partition, producer);
        // The job recovers while the transaction is open.
        if (partition == 0) cluster.listNodes(Role.WORKER).getFirst().process().kill();
        job.waitUntilCaughtUp();
        producer.abortTransaction();
        producer.beginTransaction();
        copyPartition(staging, job.input, partition, producer);
        producer.commitTransaction();
        producer.beginTransaction();
        copyPartition(staging, job.input, partition, producer);
        producer.abortTransaction();
      }
    }
    job.stopAndVerify();
  }

  @Test
  void haltsWhenTopicIsRecreated() throws Exception {
    MeterJob job = fixture.startMeterJob("recreated", OutputKind.DIRECTORY);
    List<Long> offsets = job.readCommits().getLast().offsets();
    fixture.killNodes(Role.WORKER);
    try (Admin admin = fixture.connectAdmin()) {
      admin.deleteTopics(List.of(job.input.topic())).all().get();
      FaultTestCluster.waitUntil(
          () -> admin.listTopics().names().get(), names -> !names.contains(job.input.topic()));
    }
    // The new topic grows past the saved offsets, so only its id shows the change.
    job.generateLoad();
    job.generateLoad();
    fixture.startProcesses();
    assertThat(job.waitForHalt()).contains(job.input.topic(), "recreated");
    assertThat(job.readCommits().getLast().offsets()).isEqualTo(offsets);
  }

  @Test
  void haltsWhenTopicIsDeletedUnderRunningJob() throws Exception {
    MeterJob job = fixture.startMeterJob("deleted", OutputKind.DIRECTORY);
    try (Admin admin = fixture.connectAdmin()) {
      admin.deleteTopics(List.of(job.input.topic())).all().get();
    }
    assertThat(job.waitForHalt()).contains(job.input.topic());
  }

  @Test
  void haltsWhenUnreadOffsetsAreDeleted() throws Exception {
    MeterJob job = fixture.startMeterJob("expired", OutputKind.DIRECTORY);
    long offset = job.readCommits().getLast().getOffset(1);
    fixture.killNodes(Role.WORKER);
    job.generateLoad();
    try (Admin admin = fixture.connectAdmin()) {
      admin
          .deleteRecords(
              Map.of(
                  new TopicPartition(job.input.topic(), 1),
                  RecordsToDelete.beforeOffset(offset + 1)))
          .all()
          .get();
    }
    fixture.startProcesses();
    assertThat(job.waitForHalt()).contains("partition=1", "offset=" + offset, "deleted");
    assertThat(job.readCommits().getLast().getOffset(1)).isEqualTo(offset);
  }

  private static void copyPartition(
      KafkaLocation source,
      KafkaLocation target,
      int partition,
      KafkaProducer<byte[], byte[]> producer)
      throws IOException {
    source.scanPartition(
        partition,
        record -> {
          Future<?> _ =
              producer.send(
                  new ProducerRecord<>(target.topic(), partition, record.key(), record.value()));
        });
    producer.flush();
  }

  private static KafkaProducer<byte[], byte[]> createProducer(
      KafkaLocation topic, Map<String, ?> properties) {
    return new KafkaProducer<>(
        topic.createConfig(properties), new ByteArraySerializer(), new ByteArraySerializer());
  }
}
