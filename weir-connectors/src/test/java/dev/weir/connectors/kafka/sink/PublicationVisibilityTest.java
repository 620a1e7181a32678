package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.computeTruncatedSize;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.RequestProxy.Fault;
import dev.weir.connectors.kafka.sink.TestOutput.VisibleRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.junit.jupiter.api.Test;

/** A checkpoint counts as published only if a {@code read_committed} consumer can read its rows. */
class PublicationVisibilityTest extends TransactionLogFixture {
  @ForBothWriters
  void commitsNothingBehindOpenTransactionOfAnotherProducer(String writer) throws Exception {
    TestOutput output = createOutput("behind-" + writer, writer);
    try (SinkSession session = output.openSession(1);
        KafkaProducer<String, String> other = output.beginStockTransaction("other")) {
      output.publishCheckpoint(session, 1);
      other.send(new ProducerRecord<>(output.prefix + ".rows", 0, "key", "open")).get();
      SinkTransaction transaction = output.writeCheckpoint(session, 2, SHARD_COUNT);
      Future<?> commit =
          startBlockedCall(
              () -> {
                transaction.commitTransaction();
                return null;
              });
      output.assertPublished(1);
      other.abortTransaction();
      commit.get();
    }
    output.assertPublished(1, 2);
  }

  /** An earlier release committed rows behind an open transaction. */
  @Test
  void opensNoSessionWhileCommittedRowsAreBehindOpenTransaction() throws Exception {
    TestOutput output = createOutput("blocked", "direct");
    try (KafkaProducer<String, String> other = output.beginStockTransaction("other");
        KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      other.send(new ProducerRecord<>(output.prefix + ".rows", 0, "key", "open")).get();
      writeFirstShard(output, producer, 1);
      String json =
          """
          {"checkpoint":1,"offsets":{"0":100},"finished":[],"job_id":"job-1","epoch":1,\
          "format_version":1,"row_positions":{"blocked.rows-0":[908,0,909,907]}}\
          """;
      producer.send(new ProducerRecord<>(output.prefix + ".commits", json)).get();
      producer.commitTransaction();
      Future<SinkSession> opening = startBlockedCall(() -> output.openSession(1));
      other.abortTransaction();
      try (SinkSession session = opening.get()) {
        assertThat(session.isLastCommitPartial()).isFalse();
        assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
      }
    }
  }

  @Test
  void abortsLostTransactionWhoseRowsRetentionHasDeleted() throws Exception {
    TestOutput output = createOutput("lost", "direct");
    output.publishInNewSession(1);
    loseTransactionAndDeleteRows(output, 2);
    output.publishInNewSession(2);
    assertOnlyRowsOf(output, 2);
  }

  /** No commit record has the producer id of an output's first transaction. */
  @Test
  void writesNothingBehindLostTransactionOfUnknownProducer() throws Exception {
    TestOutput output = createOutput("unknown", "direct");
    loseTransactionAndDeleteRows(output, 1);
    Future<SinkSession> opening = startBlockedCall(() -> output.openSession(1));
    for (int index = 0; index < SHARD_COUNT; index++) {
      writeAbortMarker(listPartitions(output).get(index));
    }
    opening.get().close();
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  /** A broker that is deposed as the coordinator reports a transaction of its successor as lost. */
  @Test
  void writesNoMarkerWhileBrokersDisagreeOnCoordinator() throws Exception {
    TestOutput output = createProxiedOutput(createOutput("disputed", "direct"));
    try (SinkSession session = output.openSession(1)) {
      output.writeCheckpoint(session, 1, SHARD_COUNT);
    }
    logs.restartWithLogSizes(Map.of(getTransactionLog("weir-disputed"), 0L));
    long logSize = Files.size(listSegments(output).getFirst());
    Semaphore editCount = new Semaphore(0);
    proxy.setCoordinatorEditor(
        response -> {
          var coordinators = ((FindCoordinatorResponse) response).data().coordinators();
          if (coordinators.size() == 1) return;
          coordinators.forEach(coordinator -> coordinator.setNodeId(1));
          editCount.release();
        });
    Future<SinkSession> opening;
    try {
      opening = startBlockedCall(() -> output.openSession(1));
      TestOutput.waitUntil(() -> editCount.availablePermits() > 1 || opening.isDone());
      assertThat(listSegments(output).getFirst()).hasSize(logSize);
    } finally {
      proxy.setCoordinatorEditor(null);
    }
    opening.get().close();
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  @Test
  void rewritesRowsThatRetentionHasDeletedBeforeTheirCommitMarker() throws Exception {
    TestOutput output = createOutput("unmarked", "direct");
    output.publishInNewSession(1);
    loseTransactionLogAndMarkers(output);
    deleteRecords(output, 1, END_OFFSET);
    publishNextCheckpoint(output);
    output.assertPublished(1);
  }

  @Test
  void refusesCommitWhenRepeatedMarkerHasTheOffsetOfLostRow() throws Exception {
    TestOutput output = createOutput("repeated", "direct");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction first = output.writeRow(session, 1);
      Future<byte[]> markers = proxy.injectFault(ApiKeys.WRITE_TXN_MARKERS, Fault.DROP_RESPONSE);
      first.commitTransaction();
      markers.get();
      SinkTransaction second = output.writeRow(session, 2);
      Path segment = listSegments(output).getFirst();
      logs.restartWithLogSizes(Map.of(segment, computeTruncatedSize(segment, 1)));
      assertThatThrownBy(second::commitTransaction)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has 0 of the 1 rows");
    }
    try (SinkSession session = output.openSession(1)) {
      output.writeRow(session, 2).commitTransaction();
    }
    assertThat(output.readTopic("rows")).extracting(VisibleRecord::key).containsExactly("1", "2");
  }

  @ForBothWriters
  void rewritesDeletedRowsOfTransactionWithoutCommitRecord(String writer) throws Exception {
    TestOutput output = createOutput("uncommitted-" + writer, writer);
    abortSecondCheckpoint(output);
    deleteAllRows(output);
    output.publishInNewSession(2);
    assertOnlyRowsOf(output, 2);
  }

  @Test
  void trustsOnlySyncedCommitsTopicAfterBrokerRestart() throws Exception {
    TestOutput synced = createOutput("synced", "direct");
    TestOutput unsynced = createOutput("unsynced", "direct");
    unsynced.flags.put("kafka-sync", "off");
    abortSecondCheckpoint(synced);
    abortSecondCheckpoint(unsynced);
    logs.restartWithLogSizes(Map.of());
    deleteAllRows(synced);
    deleteAllRows(unsynced);
    synced.publishInNewSession(2);
    assertOnlyRowsOf(synced, 2);
    unsynced.flags.remove("kafka-sync");
    assertThatThrownBy(() -> unsynced.publishInNewSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("--accept-repeated-rows 2");
  }

  private static <R> Future<R> startBlockedCall(Callable<R> call) {
    FutureTask<R> task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().start(task);
    assertThatThrownBy(() -> task.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    return task;
  }

  private static void loseTransactionAndDeleteRows(TestOutput output, long checkpoint)
      throws Exception {
    try (SinkSession session = output.openSession(1)) {
      output.writeCheckpoint(session, checkpoint, SHARD_COUNT);
    }
    logs.restartWithLogSizes(Map.of(getTransactionLog("weir-" + output.prefix), 0L));
    deleteAllRows(output);
  }

  private static void abortSecondCheckpoint(TestOutput output) throws Exception {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      output.writeCheckpoint(session, 2, SHARD_COUNT);
    }
    output.openSession(1).close();
  }

  private static void deleteAllRows(TestOutput output) throws Exception {
    for (int index = 0; index < SHARD_COUNT; index++) deleteRecords(output, index, END_OFFSET);
  }

  private static void assertOnlyRowsOf(TestOutput output, long checkpoint) {
    assertThat(output.readTopic("rows"))
        .extracting(VisibleRecord::checkpoint)
        .hasSize(SHARD_COUNT * (int) SHARD_ROW_COUNT)
        .containsOnly("" + checkpoint);
  }
}
