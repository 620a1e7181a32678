package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.TRANSACTION_LOG;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One broker that loses the tails of some logs and keeps others, as it may in a power loss. */
@Timeout(180)
class KafkaSinkPowerLossTest {
  private static KafkaCluster cluster;

  private final BrokerLogs logs = new BrokerLogs(cluster.getBroker(0));
  private final TestOutput output =
      new TestOutput(cluster.getBootstrapServers(), cluster.getBootstrapServers(), "direct");

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory)
            .addProperties(
                Map.of("broker.heartbeat.interval.ms", "250", "broker.session.timeout.ms", "2000"))
            .start();
  }

  @AfterAll
  static void stopBroker() {
    cluster.close();
  }

  @BeforeEach
  void prepareStreams() throws IOException {
    output.prepareStreams();
  }

  @Test
  void abortsRowsOfTransactionThatCoordinatorHasLost() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Map<Path, Long> logSizes = logs.readLogSizes(TRANSACTION_LOG);
      output.writeCheckpoint(session, 2, SHARD_COUNT);
      logs.restartWithLogSizes(logSizes);
    }
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void continuesAfterCoordinatorHasLostProducerEpochs() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      Map<Path, Long> logSizes = logs.readLogSizes(TRANSACTION_LOG);
      for (int checkpoint = 1; checkpoint <= 5; checkpoint++)
        output.publishCheckpoint(session, checkpoint);
      logs.restartWithLogSizes(logSizes);
    }
    output.publishInNewSession(6);
    output.assertPublished(1, 2, 3, 4, 5, 6);
  }

  @Test
  void refusesCommitAfterPartitionHasLostAcceptedRows() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Map<Path, Long> logSizes = logs.readLogSizes(output.prefix + ".rows-0");
      SinkTransaction transaction = output.writeCheckpoint(session, 2, SHARD_COUNT);
      logs.restartWithLogSizes(logSizes);
      assertThatThrownBy(transaction::commitTransaction)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has 0 of the 907 rows");
    }
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void haltsOnceIfKafkaLosesWholeCommitThatThisProcessHasRequested() throws IOException {
    output.keepSink();
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Map<Path, Long> logSizes = logs.readLogSizes(TRANSACTION_LOG, output.prefix);
      output.publishCheckpoint(session, 2);
      logs.restartWithLogSizes(logSizes);
    }
    assertThatThrownBy(() -> output.publishInNewSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("consumers may have read its rows");
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void repeatsNoRowsWhoseCommitRecordWasLost() throws IOException {
    loseSecondCommitRecord();
    assertSecondCheckpointHalts();
    assertThat(output.readTopic("rows")).hasSize(2 * SHARD_COUNT * 907);
  }

  @Test
  void repeatsNoRowsThatPrecedeAbortedRowsOfAnotherProducer() throws IOException {
    loseSecondCommitRecord();
    try (KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      for (int index = 0; index < 20 * SHARD_COUNT; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    output.prefix + ".rows", index % SHARD_COUNT, "key", "aborted"));
      }
      producer.flush();
      producer.abortTransaction();
    }
    assertSecondCheckpointHalts();
  }

  @Test
  void repeatsNoRowsInPartitionAddedSinceLastCommitRecord() throws Exception {
    try (Admin admin = TestOutput.createAdmin(cluster)) {
      output.publishInNewSession(1);
      admin
          .createPartitions(
              Map.of(output.prefix + ".rows", NewPartitions.increaseTo(SHARD_COUNT + 1)))
          .all()
          .get();
    }
    TestOutput.waitUntil(() -> output.prepareStreams().get("rows") > SHARD_COUNT);
    try (SinkSession session = output.openSession(1)) {
      Map<Path, Long> logSizes = logs.readLogSizes(output.prefix + ".commits");
      Shard addedShard = new Shard("rows", SHARD_COUNT);
      SinkTransaction transaction =
          session.beginTransaction(TestOutput.createCommit(2), Map.of(addedShard, 907L));
      transaction.writeShard(addedShard, output.stageShard(2, SHARD_COUNT));
      transaction.commitTransaction();
      logs.restartWithLogSizes(logSizes);
    }
    assertSecondCheckpointHalts();
  }

  @Test
  void commitsRowsOfVisibleCommitRecord() throws IOException {
    loseCommitDecisionAndOneMarker();
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void haltsWhenPartitionAbortsRowsOfVisibleCommitRecord() throws Exception {
    loseCommitDecisionAndOneMarker();
    // The coordinator aborts the transaction, as it does after the transaction timeout.
    try (Admin admin = TestOutput.createAdmin(cluster)) {
      admin.fenceProducers(List.of("weir-" + output.prefix)).all().get();
    }
    assertThatThrownBy(() -> output.publishInNewSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("partition=0 has aborted the rows of checkpoint 1");
    assertThat(output.readTopic("commits")).hasSize(1);
  }

  private void loseSecondCommitRecord() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Map<Path, Long> logSizes = logs.readLogSizes(output.prefix + ".commits");
      output.publishCheckpoint(session, 2);
      logs.restartWithLogSizes(logSizes);
    }
  }

  private void assertSecondCheckpointHalts() throws IOException {
    for (int attempt = 0; attempt < 2; attempt++) {
      try (SinkSession session = output.openSession(1)) {
        assertThat(session.getLastCommit()).contains(TestOutput.createCommit(1));
        assertThatThrownBy(() -> output.publishCheckpoint(session, 2))
            .isInstanceOf(JobHaltedException.class)
            .hasMessageContaining("a later commit record was lost");
      }
    }
  }

  private void loseCommitDecisionAndOneMarker() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      Map<Path, Long> logSizes = logs.readLogSizes(TRANSACTION_LOG, output.prefix + ".rows-0");
      transaction.commitTransaction();
      logs.restartWithLogSizes(logSizes);
    }
  }
}
