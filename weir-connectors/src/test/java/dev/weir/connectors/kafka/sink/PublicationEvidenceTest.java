package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.computeTruncatedSize;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.TestOutput.Row;
import dev.weir.connectors.kafka.sink.TestOutput.VisibleRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Partly committed checkpoints whose records a broker has since deleted, compacted or lost. */
class PublicationEvidenceTest extends TransactionLogFixture {
  private static final String UNKNOWN_MESSAGE = "Retention or compaction has removed";

  @Test
  void haltsAfterRetentionHasDeletedAbortedRowsOfVisibleCommitRecord() throws Exception {
    TestOutput output = createSettledOutput("deleted-aborted", 0);
    deleteRecords(output, 0, END_OFFSET);
    assertThatThrownBy(() -> publishNextCheckpoint(output))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll(UNKNOWN_MESSAGE, "partition=0", "--accept-repeated-rows 1");
    output.flags.put("accept-repeated-rows", "1");
    publishNextCheckpoint(output);
    publishNextCheckpoint(output);
    output.assertPublished(1, 2);
  }

  @Test
  void haltsAfterRetentionHasDeletedRowsOfAbortedCommitRecord() throws Exception {
    TestOutput output = createSettledOutput("deleted-committed", SHARD_COUNT);
    for (int index = 0; index < SHARD_COUNT; index++) deleteRecords(output, index, END_OFFSET);
    assertThatThrownBy(() -> publishNextCheckpoint(output))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll(UNKNOWN_MESSAGE, "--accept-lost-rows 1");
    output.flags.put("accept-lost-rows", "1");
    publishNextCheckpoint(output);
    assertThat(output.readTopic("rows")).isEmpty();
    publishNextCheckpoint(output);
    assertThat(output.readTopic("rows")).extracting(VisibleRecord::checkpoint).containsOnly("2");
  }

  /** Committed rows would have needed a later record for each of their keys. */
  @Test
  void rewritesDistinctKeysThatAnAdministratorAbortedAndCompactionRemoved() throws Exception {
    TestOutput output = createSettledOutput("compacted-distinct", 0);
    compactFirstPartition(output);
    publishNextCheckpoint(output);
    publishNextCheckpoint(output);
    output.assertPublished(1, 2);
  }

  /**
   * The two markers leave room for committed rows of one key, their marker and an expired
   * tombstone.
   */
  @Test
  void haltsAfterCompactionHasRemovedRowsThatAnAdministratorAborted() throws Exception {
    TestOutput output = createOutput("compacted-aborted", "direct");
    List<Row> rows = List.of(new Row(1, "first"), new Row(1, "second"));
    try (SinkSession session = createProxiedOutput(output).openSession(1)) {
      commitWithAbortedPartitions(output, output.writeRows(session, 1, rows), 0);
    }
    output.openSession(1).close();
    compactFirstPartition(output);
    try (SinkSession session = output.openSession(1)) {
      assertThatThrownBy(() -> output.writeRows(session, 1, rows).commitTransaction())
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContainingAll(UNKNOWN_MESSAGE, "--accept-repeated-rows 1");
    }
    assertThat(countFirstShardRows(output)).isZero();
    output.flags.put("accept-repeated-rows", "1");
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, rows).commitTransaction();
    }
    assertThat(countFirstShardRows(output)).isEqualTo(rows.size());
  }

  /** Removes all its records and markers, and leaves a later, aborted transaction. */
  private static void compactFirstPartition(TestOutput output) throws Exception {
    Path segment = listSegments(output).getFirst();
    int removedSize = Math.toIntExact(Files.size(segment));
    try (KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      writeFirstShard(output, producer, 1);
      producer.flush();
      producer.abortTransaction();
    }
    logs.restartWithoutPrefix(segment, removedSize);
  }

  @Test
  void haltsAfterRetentionHasDeletedRowsOfLostCommitRecord() throws Exception {
    TestOutput output = createOutput("deleted-lost", "direct");
    output.publishInNewSession(1);
    Map<Path, Long> sizes = logs.readLogSizes(output.prefix + ".commits");
    output.publishInNewSession(2);
    logs.restartWithLogSizes(sizes);
    for (int index = 0; index < SHARD_COUNT; index++) deleteRecords(output, index, END_OFFSET);
    assertThatThrownBy(() -> output.publishInNewSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(UNKNOWN_MESSAGE);
  }

  @Test
  void continuesAfterRetentionHasDeletedPublishedRowsAndUncommittedAttempt() throws Exception {
    TestOutput output = createOutput("deleted-published", "direct");
    output.publishInNewSession(1);
    deleteRecords(output, 1, END_OFFSET);
    output.publishInNewSession(2);
    try (SinkSession session = output.openSession(1)) {
      output.writeCheckpoint(session, 3, SHARD_COUNT);
    }
    output.openSession(1).close();
    deleteRecords(output, 0, END_OFFSET);
    output.lastUncertainCheckpoint = 2;
    output.publishInNewSession(3);
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
  }

  @Test
  void decidesByMarkersThatOutliveTheirRows() throws Exception {
    TestOutput output = createSettledOutput("markers", 0);
    deleteRecords(output, 0, SHARD_ROW_COUNT);
    deleteRecords(output, 1, SHARD_ROW_COUNT);
    publishNextCheckpoint(output);
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
    assertThat(output.readTopic("rows")).noneMatch(row -> row.partition() == 1);
  }

  @Test
  void haltsAfterTruncationOfRepairWhoseAbortedRowsAreDeleted() throws Exception {
    TestOutput output = createOutput("repair-deleted", "direct");
    limitBatchSize(output);
    commitWithAbortedPartitions(output, 0, 1);
    output.publishInNewSession(1);
    truncateRepair(output);
    deleteRecords(output, 0, SHARD_ROW_COUNT);
    assertHaltAtTruncatedRepair(output);
  }

  @Test
  void haltsAfterTruncationOfRepairWhoseAbortedRowsPrecedeForeignRecord() throws Exception {
    TestOutput output = createOutput("repair-foreign", "direct");
    limitBatchSize(output);
    try (SinkSession session = createProxiedOutput(output).openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      commitForeignRecord(output);
      commitWithAbortedPartitions(output, transaction, 0, 1);
    }
    output.publishInNewSession(1);
    truncateRepair(output);
    assertHaltAtTruncatedRepair(output);
  }

  @Test
  void repeatsNoRowsThatCompactionHasRemovedForRecordsOfAnotherProducer() throws Exception {
    TestOutput output = createOutput("overwritten", "direct");
    output.publishInNewSession(1);
    Path segment = listSegments(output).getFirst();
    int removedSize = Math.toIntExact(Files.size(segment));
    try (KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      for (VisibleRecord row : output.readTopic("rows")) {
        if (row.partition() != 0) continue;
        var _ =
            producer.send(new ProducerRecord<>(output.prefix + ".rows", 0, row.key(), "foreign"));
      }
      producer.commitTransaction();
    }
    logs.restartWithoutPrefix(segment, removedSize);
    // The job has not recorded the checkpoint as published.
    assertThatThrownBy(() -> publishNextCheckpoint(output))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(UNKNOWN_MESSAGE);
    assertThat(countFirstShardRows(output)).isZero();
    // It has.
    output.publishInNewSession(2);
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
  }

  @Test
  void completesNoCheckpointOfClonedState() throws Exception {
    CommitRecord original = TestOutput.createCommit(1);
    CommitRecord clone =
        new CommitRecord(1, original.offsets(), List.of(), TestOutput.JOB_ID, "clone", 1);
    for (int abortedIndex : new int[] {0, SHARD_COUNT}) {
      TestOutput output = createSettledOutput("cloned-" + abortedIndex, abortedIndex);
      try (SinkSession session = output.openSession(1)) {
        assertThatThrownBy(() -> session.beginTransaction(clone, TestOutput.ROW_COUNTS))
            .isInstanceOf(JobHaltedException.class);
      }
      output.publishInNewSession(1);
      output.assertPublished(1);
    }
  }

  @Test
  void repairsCheckpointInPartitionThatNoEarlierCommitRecordLists() throws Exception {
    TestOutput output = createOutput("added", "direct");
    output.publishInNewSession(1);
    admin
        .createPartitions(
            Map.of(output.prefix + ".rows", NewPartitions.increaseTo(SHARD_COUNT + 1)))
        .all()
        .get();
    TestOutput.waitUntil(() -> output.prepareStreams().get("rows") > SHARD_COUNT);
    Shard shard = new Shard("rows", SHARD_COUNT);
    for (boolean isRecordAborted : new boolean[] {true, false}) {
      try (SinkSession session = createProxiedOutput(output).openSession(1)) {
        SinkTransaction transaction =
            session.beginTransaction(TestOutput.createCommit(2), Map.of(shard, SHARD_ROW_COUNT));
        transaction.writeShard(shard, output.stageShard(2, SHARD_COUNT));
        if (isRecordAborted) commitWithAbortedPartitions(output, transaction, SHARD_COUNT);
        else transaction.commitTransaction();
      }
    }
    assertThat(output.readTopic("rows")).hasSize((SHARD_COUNT + 1) * (int) SHARD_ROW_COUNT);
    assertThat(output.readTopic("commits")).hasSize(2);
  }

  @Test
  void repairsCheckpointWhoseCommitRecordHasNoRowCounts() throws Exception {
    TestOutput output = createOutput("uncounted", "direct");
    try (KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      writeFirstShard(output, producer, 1);
      String json =
          """
          {"checkpoint":1,"offsets":{"0":100},"finished":[],"job_id":"job-1","epoch":1,\
          "format_version":1,"row_positions":{"uncounted.rows-0":[907,0,908],"uncounted.rows-1":[0,0,0]}}\
          """;
      producer.send(new ProducerRecord<>(output.prefix + ".commits", json)).get();
      producer.flush();
      writeAbortMarker(listPartitions(output).getFirst());
      producer.commitTransaction();
    }
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.isLastCommitPartial()).isTrue();
      Shard shard = TestOutput.SHARDS.getFirst();
      SinkTransaction transaction =
          session.beginTransaction(TestOutput.createCommit(1), Map.of(shard, SHARD_ROW_COUNT));
      transaction.writeShard(shard, output.stageShard(1, 0));
      transaction.commitTransaction();
    }
    publishNextCheckpoint(output);
    assertThat(countFirstShardRows(output)).isEqualTo(2 * SHARD_ROW_COUNT);
  }

  @Test
  void hasNoFinalCommitUntilAbortedRowsAreRepaired() throws Exception {
    TestOutput output = createSettledOutput("final-partial", 0);
    assertThatThrownBy(() -> readFinalCommit(output))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("partition=0 has aborted the rows of checkpoint 1");
    output.publishInNewSession(1);
    assertThat(readFinalCommit(output)).contains(TestOutput.createCommit(1));
  }

  @Test
  void hasNoFinalCommitBeforeRowsOfAbortedCommitRecord() throws Exception {
    TestOutput output = createOutput("final-ahead", "direct");
    output.publishInNewSession(1);
    try (SinkSession session = createProxiedOutput(output).openSession(1)) {
      commitWithAbortedPartitions(
          output, output.writeCheckpoint(session, 2, SHARD_COUNT), SHARD_COUNT);
    }
    assertThatThrownBy(() -> readFinalCommit(output))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("has committed rows after checkpoint 1");
  }

  @Test
  void abortsOpenTransactionBeforeReturningFinalCommit() throws Exception {
    TestOutput output = createOutput("final-open", "direct");
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      SinkTransaction transaction = output.writeCheckpoint(session, 2, SHARD_COUNT);
      assertThat(readFinalCommit(output)).contains(TestOutput.createCommit(1));
      assertThatThrownBy(transaction::commitTransaction).isInstanceOf(FencedException.class);
    }
    output.assertPublished(1);
  }

  /** Returns an output whose first checkpoint has all of its markers, one of them an abort. */
  private static TestOutput createSettledOutput(String prefix, int abortedPartitionIndex)
      throws Exception {
    TestOutput output = createOutput(prefix, "direct");
    commitWithAbortedPartitions(output, abortedPartitionIndex);
    output.openSession(1).close();
    return output;
  }

  private static Optional<CommitRecord> readFinalCommit(TestOutput output) throws IOException {
    return output.createSink().readFinalCommit(TestOutput.JOB_ID, List.of(TestOutput.STREAM));
  }

  /** The second partition's marker then commits the rest. */
  private static void truncateRepair(TestOutput output) throws IOException {
    Path segment = listSegments(output).getFirst();
    logs.restartWithLogSizes(Map.of(segment, computeTruncatedSize(segment, 3)));
  }

  private static void assertHaltAtTruncatedRepair(TestOutput output) {
    assertThatThrownBy(() -> output.publishInNewSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("truncated within the rows of checkpoint 1");
  }
}
