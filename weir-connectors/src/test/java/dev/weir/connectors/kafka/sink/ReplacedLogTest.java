package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.computeTruncatedSize;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static dev.weir.connectors.kafka.sink.TestOutput.createCommit;
import static dev.weir.connectors.kafka.sink.TestOutput.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.transaction.TransactionRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

/** Partitions whose log is not the one to which the job has published, although it is as long. */
class ReplacedLogTest extends TransactionLogFixture {
  @Test
  void haltsOnRecreatedTopicThatItsOwnRowsHaveGrownBack() throws Exception {
    TestOutput output = createOutput("recreated", "direct");
    try (SinkSession session = output.openSession(1)) {
      output.writeRow(session, 1).commitTransaction();
      session.beginTransaction(createCommit(2), Map.of()).commitTransaction();
      recreateTopic(output, SHARD_COUNT);
      assertThatThrownBy(() -> output.publishCheckpoint(session, 3))
          .isInstanceOfAny(IOException.class, JobHaltedException.class);
    }
    assertThatThrownBy(() -> output.publishInNewSession(3))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("recreated.rows was recreated", "--accept-lost-rows 2");
    output.flags.put("accept-lost-rows", "2");
    output.publishInNewSession(3);
    output.publishInNewSession(4);
    assertThat(countFirstShardRows(output)).isEqualTo(2 * SHARD_ROW_COUNT);
  }

  @Test
  void continuesOnRecreatedTopicThatHadNoRows() throws Exception {
    TestOutput output = createOutput("empty", "direct");
    try (SinkSession session = output.openSession(1)) {
      session.beginTransaction(createCommit(1), Map.of()).commitTransaction();
      recreateTopic(output, SHARD_COUNT);
      assertThatThrownBy(() -> output.publishCheckpoint(session, 2))
          .isInstanceOf(IOException.class);
    }
    output.publishInNewSession(2);
    assertThat(output.readTopicConfig(admin, "rows", "flush.messages")).isEqualTo("1");
    output.publishInNewSession(3);
    assertThat(countFirstShardRows(output)).isEqualTo(2 * SHARD_ROW_COUNT);
  }

  @Test
  void namesPartitionCountThatStagedRowsNeed() throws Exception {
    TestOutput output = createOutput("smaller", "direct");
    recreateTopic(output, SHARD_COUNT - 1);
    assertThatThrownBy(() -> output.publishInNewSession(1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("smaller.rows has 2 partitions", "at least 3");
  }

  /** The files of one partition are replaced as two unclean elections replace its log. */
  @Test
  void haltsOnLongerLogOfOlderLeaderEpoch() throws Exception {
    TestOutput output = createOutput("divergent", "direct");
    Path segment = listSegments(output).getFirst();
    output.publishInNewSession(1);
    byte[] longerLog = Files.readAllBytes(segment);
    logs.restartWithLogSizes(Map.of(segment, 0L));
    output.flags.put("accept-lost-rows", "1");
    try (SinkSession session = output.openSession(1)) {
      output.writeRow(session, 2).commitTransaction();
      session.beginTransaction(createCommit(3), Map.of()).commitTransaction();
    }
    cluster.getBroker(0).kill();
    try (Stream<Path> files = Files.list(segment.getParent())) {
      for (Path file : files.filter(path -> !path.endsWith("partition.metadata")).toList()) {
        Files.delete(file);
      }
    }
    Files.write(segment, longerLog);
    logs.restartWithLogSizes(Map.of());
    assertThatThrownBy(() -> output.publishInNewSession(4))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("Kafka has lost published rows", "partition=0", "leader_epoch");
  }

  @Test
  void continuesAfterLeaderEpochsWithoutRecords() throws Exception {
    TestOutput output = createOutput("idle", "direct");
    output.publishInNewSession(1);
    for (long checkpoint = 2; checkpoint <= 3; checkpoint++) {
      logs.restartWithLogSizes(Map.of());
      try (SinkSession session = output.openSession(1)) {
        session.beginTransaction(createCommit(checkpoint), Map.of()).commitTransaction();
      }
    }
    output.publishInNewSession(4);
    assertThat(countFirstShardRows(output)).isEqualTo(2 * SHARD_ROW_COUNT);
  }

  @Test
  void restoresLostCommitMarkerOfEarlierCheckpoint() throws Exception {
    TestOutput output = createOutput("earlier", "direct");
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      output.publishCheckpoint(session, 2);
    }
    try (SinkSession session = output.openSession(1)) {
      Map<Shard, Long> rowCounts = new HashMap<>(TestOutput.ROW_COUNTS);
      rowCounts.remove(TestOutput.SHARDS.getLast());
      SinkTransaction transaction = session.beginTransaction(createCommit(3), rowCounts);
      output.writeShards(transaction, 3, 0, SHARD_COUNT - 1);
      transaction.commitTransaction();
    }
    Path segment = listSegments(output).get(SHARD_COUNT - 1);
    logs.restartWithLogSizes(Map.of(segment, computeTruncatedSize(segment, 1)));
    settleTransactions(output);
    assertThat(output.readTopic("rows")).hasSize((3 * SHARD_COUNT - 1) * (int) SHARD_ROW_COUNT);
  }

  /** The later rows join the transaction that has lost its marker, and an abort would hide both. */
  @Test
  void abortsNoTransactionThatStartsBeforeLastCommit() throws Exception {
    TestOutput output = createOutput("joined", "direct");
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Path segment = listSegments(output).getFirst();
      logs.restartWithLogSizes(Map.of(segment, computeTruncatedSize(segment, 1)));
      output.writeCheckpoint(session, 2, 1);
    }
    assertThatThrownBy(() -> settleTransactions(output))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("partition=0 was truncated", "--accept-lost-rows 1");
  }

  /** Leaves out the comparison of leader epochs, which shows nothing before Kafka 4. */
  private static void settleTransactions(TestOutput output) throws IOException {
    KafkaLocation location =
        KafkaLocation.parseLocation(
            "kafka://" + cluster.getBootstrapServers() + "/" + output.prefix);
    SinkSettings settings =
        SinkSettings.parseSettings(location, KafkaClientConfig.EMPTY, new JobArguments(Map.of()));
    try (RetryingClient client = new RetryingClient(location, KafkaClientConfig.EMPTY)) {
      var _ =
          new TransactionRecovery(client, settings, listPartitions(output)).settleTransactions();
    }
  }

  private static void recreateTopic(TestOutput output, int partitionCount) throws Exception {
    String topic = output.prefix + ".rows";
    admin.deleteTopics(List.of(topic)).all().get();
    waitUntil(() -> !admin.listTopics().names().get().contains(topic));
    admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all().get();
    waitUntil(() -> admin.listTopics().names().get().contains(topic));
  }
}
