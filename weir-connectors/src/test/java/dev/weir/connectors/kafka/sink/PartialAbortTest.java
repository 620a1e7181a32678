package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.TRANSACTION_LOG;
import static dev.weir.connectors.kafka.sink.BrokerLogs.computeTruncatedSize;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

/** Transactions that Kafka commits in some partitions and aborts in the others. */
class PartialAbortTest extends TransactionLogFixture {
  private static final int PARTIAL_ABORT_COUNT = 5;

  /** Each round has one transaction, so most of the later rounds interrupt a repair. */
  @Test
  void publishesEachCheckpointOnceAfterRandomPartialAborts() throws Exception {
    Random random = new Random(SEED);
    List<TestOutput> outputs = createOutputs("aborted-");
    for (int round = 0; round < PARTIAL_ABORT_COUNT; round++) {
      List<SinkSession> sessions = new ArrayList<>();
      List<SinkTransaction> transactions = new ArrayList<>();
      for (TestOutput output : outputs) {
        SinkSession session = output.openSession(1);
        sessions.add(session);
        transactions.add(output.writeCheckpoint(session, getNextCheckpoint(session), SHARD_COUNT));
      }
      Map<Path, Long> sizes = logs.readLogSizes(TRANSACTION_LOG);
      for (int index = 0; index < outputs.size(); index++) {
        for (Path segment :
            commitAndListChangedSegments(outputs.get(index), transactions.get(index))) {
          if (random.nextInt(3) > 0) sizes.put(segment, computeTruncatedSize(segment, 1));
        }
        sessions.get(index).close();
      }
      logs.restartWithLogSizes(sizes);
      // Fencing has the effect of the transaction timeout.
      for (TestOutput output : outputs) {
        admin.fenceProducers(List.of("weir-" + output.prefix)).all().get();
      }
    }
    for (TestOutput output : outputs) {
      try (SinkSession session = output.openSession(1)) {
        publishUpTo(output, session, PARTIAL_ABORT_COUNT + 1);
      }
      output.assertPublished(LongStream.rangeClosed(1, PARTIAL_ABORT_COUNT + 1).toArray());
    }
  }

  /** No partition has a new leader epoch, as when only the transaction log's brokers lose power. */
  @ForBothWriters
  void failsCommitWhoseRowsOnePartitionHasAborted(String writer) throws Exception {
    TestOutput output = createOutput("unconfirmed-" + writer, writer);
    commitWithAbortedPartition(output, 0);
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.isLastCommitPartial()).isTrue();
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      assertThat(transaction.getSharedHandle()).isEmpty();
      transaction.commitTransaction();
    }
    output.assertPublished(1);
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void refusesCommitAfterPartitionHasAbortedAcceptedRows() throws Exception {
    TestOutput output = createOutput("accepted", "direct");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      writeAbortMarker(listPartitions(output).getFirst());
      assertThatThrownBy(transaction::commitTransaction)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has aborted rows that it accepted");
    }
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  @Test
  void repeatsNoRowsThatUnfencedWriterHasReplaced() throws Exception {
    TestOutput output = createOutput("replaced", "direct");
    commitWithAbortedPartition(output, 0);
    try (SinkSession session = output.openSession(1);
        KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      var record = new ProducerRecord<>(output.prefix + ".rows", 0, "key", "replacement");
      record.headers().add("checkpoint", new byte[] {'1'});
      var _ = producer.send(record);
      producer.commitTransaction();
      assertThatThrownBy(() -> output.publishCheckpoint(session, 1))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has rows of another writer");
    }
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.isLastCommitPartial()).isFalse();
    }
    assertThat(output.readTopic("rows")).filteredOn(row -> row.partition() == 0).hasSize(1);
  }

  @Test
  void completesNoCheckpointWithOtherOffsets() throws Exception {
    TestOutput output = createOutput("other-offsets", "direct");
    commitWithAbortedPartition(output, SHARD_COUNT);
    CommitRecord otherCommit =
        new CommitRecord(1, Map.of("0", 7L), List.of(), TestOutput.JOB_ID, 1);
    try (SinkSession session = output.openSession(1)) {
      assertThatThrownBy(() -> session.beginTransaction(otherCommit, TestOutput.ROW_COUNTS))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("has committed rows");
    }
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  private static List<Path> commitAndListChangedSegments(
      TestOutput output, SinkTransaction transaction) throws IOException {
    Map<Path, Long> sizes = logs.readLogSizes(output.prefix + ".");
    transaction.commitTransaction();
    return listSegments(output).stream()
        .filter(segment -> segment.toFile().length() > sizes.get(segment))
        .toList();
  }

  private static void commitWithAbortedPartition(TestOutput output, int partitionIndex)
      throws Exception {
    TestOutput proxiedOutput =
        new TestOutput(output.prefix, proxy.getAddress(), cluster.getBootstrapServers(), "direct");
    try (SinkSession session = proxiedOutput.openSession(1)) {
      Future<?> commit =
          commitUntilRequest(output.writeCheckpoint(session, 1, SHARD_COUNT), ApiKeys.END_TXN);
      writeAbortMarker(listPartitions(output).get(partitionIndex));
      assertThatThrownBy(commit::get)
          .hasCauseInstanceOf(IOException.class)
          .hasMessageContaining("Kafka has aborted the");
    }
  }

  private static void writeAbortMarker(TopicPartition partition) throws Exception {
    var producer =
        admin
            .describeProducers(List.of(partition))
            .partitionResult(partition)
            .get()
            .activeProducers()
            .getFirst();
    admin
        .abortTransaction(
            new AbortTransactionSpec(
                partition, producer.producerId(), (short) producer.producerEpoch(), 0))
        .all()
        .get();
  }
}
