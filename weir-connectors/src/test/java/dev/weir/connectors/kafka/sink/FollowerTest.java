package dev.weir.connectors.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.json.CommitRecordJson;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source with the option {@code follow} on the output of a real sink. */
final class FollowerTest {
  record Row(long id, String text) {}

  private static KafkaCluster cluster;

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    cluster = KafkaCluster.start(directory);
  }

  @AfterAll
  static void stopBroker() {
    cluster.close();
  }

  @Test
  void endsEachPartitionAfterTheRowsOfTheFinalCommit() throws Exception {
    TestOutput output = createFinishedOutput(/* isFinal= */ true);
    assertThat(readToEnd(createFollower(output))).hasSameSizeAs(output.readTopic("rows"));
    assertThat(readToEnd(createFollower(output, "&start=latest"))).isEmpty();
  }

  @Test
  void endsAtCommitThatOptionDeclaresFinal() throws Exception {
    TestOutput output = createFinishedOutput(/* isFinal= */ false);
    assertThat(readToEnd(createFollower(output, "&final-checkpoint=2")))
        .hasSameSizeAs(output.readTopic("rows"));
    assertThat(readToEnd(createFollower(output, "&final-checkpoint=2&start=latest"))).isEmpty();
    assertThatThrownBy(() -> readToEnd(createFollower(output, "&final-checkpoint=1")))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("final-checkpoint=1");
  }

  private static TestOutput createFinishedOutput(boolean isFinal) throws Exception {
    TestOutput output = createOutput();
    output.publishInNewSession(1);
    try (SinkSession session = output.openSession(1)) {
      CommitRecord last =
          new CommitRecord(
              2,
              Map.of("0", 200L),
              Map.of(),
              List.of(0),
              TestOutput.JOB_ID,
              null,
              1,
              true,
              null,
              List.of(),
              List.of(),
              isFinal);
      SinkTransaction transaction = session.beginTransaction(last, TestOutput.ROW_COUNTS);
      transaction.writeShards(output.stageShards(2));
      transaction.commitTransaction();
    }
    return output;
  }

  private static List<Row> readToEnd(Source<Row> source) throws Exception {
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    RowCollector collector = new RowCollector();
    try (SourceReader<Row> reader = source.openReader(positions, () -> {})) {
      for (PartitionPosition start : positions)
        TestOutput.waitUntil(
            () -> reader.readRecords(start.partition(), 10_000, collector) == ReadStatus.FINISHED);
    }
    return collector.rows;
  }

  @Test
  void refusesMirrorWithAnotherNameOrTopicId() throws Exception {
    TestOutput original = createOutput();
    original.publishInNewSession(1);
    String commit = original.readTopic("commits").getFirst().value();

    TestOutput renamed = createOutput();
    appendCommit(renamed, commit);
    assertThatThrownBy(() -> createFollower(renamed).discoverPartitions(List.of()))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("do not list it");

    // This follower starts before the first commit record, so a later check decides.
    TestOutput sameName = createOutput();
    Source<Row> follower = createFollower(sameName);
    List<PartitionPosition> positions = follower.discoverPartitions(List.of());
    appendCommit(sameName, commit.replace(original.prefix, sameName.prefix));
    assertThatThrownBy(() -> follower.discoverPartitions(positions))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("list it with topic_id=");
  }

  @Test
  void acceptsRemovedStreamThatOnlyOneCommitLists() throws Exception {
    TestOutput output = createOutput();
    for (int checkpoint = 1; checkpoint <= 6; checkpoint++) {
      if (checkpoint == 5) output.publishInNewSession(checkpoint);
      else
        appendCommit(
            output,
            new String(CommitRecordJson.encodeCommit(TestOutput.createCommit(checkpoint)), UTF_8));
    }
    assertThat(createFollower(output).discoverPartitions(List.of()))
        .hasSize(TestOutput.SHARD_COUNT);
  }

  private static void appendCommit(TestOutput output, String json) throws Exception {
    int commitCount = output.readTopic("commits").size();
    try (var producer = output.beginStockTransaction("mirror")) {
      producer.send(new ProducerRecord<>(output.prefix + ".commits", json)).get();
      producer.commitTransaction();
    }
    TestOutput.waitUntil(() -> output.readTopic("commits").size() > commitCount);
  }

  private static TestOutput createOutput() throws IOException {
    String servers = cluster.getBootstrapServers();
    TestOutput output = new TestOutput(servers, servers, "direct");
    output.prepareStreams();
    return output;
  }

  private static Source<Row> createFollower(TestOutput output) {
    return createFollower(output, "");
  }

  private static Source<Row> createFollower(TestOutput output, String options) {
    return new KafkaConnectorFactory()
        .createSource(
            "kafka://%s/%2$s.rows?follow=%2$s%3$s"
                .formatted(cluster.getBootstrapServers(), output.prefix, options),
            InputFormat.forRecord(Row.class),
            new JobArguments(Map.of()));
  }

  static final class RowCollector implements RecordConsumer<Row> {
    final List<Row> rows = new ArrayList<>();
    final List<Long> rowCountsAtClocks = new ArrayList<>();

    @Override
    public boolean acceptRecord(long offset, Row row) {
      return rows.add(row);
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      throw new AssertionError("offset=" + offset + ": " + detail);
    }

    @Override
    public void acceptClock(long clock) {
      rowCountsAtClocks.add((long) rows.size());
    }
  }
}
