package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARDS;
import static dev.weir.connectors.kafka.sink.TestOutput.createCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.RequestProxy.Fault;
import dev.weir.connectors.kafka.sink.TestOutput.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker that accepts rows slowly, or whose limit on their size changes. */
class WriteLimitTest extends TransactionLogFixture {
  @ForBothWriters
  void publishesRowAboveFormerMessageLimit(String writer) throws Exception {
    TestOutput output = createOutput("raised-" + writer, writer);
    output.setTopicConfig(admin, "rows", "max.message.bytes", "20000");
    assertPublicationAfterLimitChange(output, "100000", generateRows(1, 50_000));
  }

  @Test
  void publishesRowsWhoseBatchExceedsNewMessageLimit() throws Exception {
    assertPublicationAfterLimitChange(
        createOutput("lowered", "direct"), "20000", generateRows(100, 1_000));
  }

  @Test
  void sendsSmallerBatchesInNextSessionAfterTimeout() throws Exception {
    TestOutput output = createProxiedOutput(createOutput("timeout", "direct"));
    output.keepSink();
    List<Row> rows = generateRows(600, 1_000);
    Future<byte[]> largeRequest = proxy.injectFault(ApiKeys.PRODUCE, Fault.HOLD_REQUEST);
    try (SinkSession session = output.openSession(1)) {
      var _ = output.writeRows(session, 1, rows);
    }
    Future<byte[]> smallRequest = proxy.injectFault(ApiKeys.PRODUCE, Fault.DROP_REQUEST);
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, rows).commitTransaction();
    }
    assertThat(smallRequest.get().length).isLessThan(largeRequest.get().length / 2);
    assertRows(output, rows);
  }

  @Test
  void returnsToLargeBatchesOfCompressibleRowsAfterTimeout() throws Exception {
    TestOutput output = createProxiedOutput(createOutput("compressible", "direct"));
    output.keepSink();
    List<Row> rows =
        IntStream.range(0, 24_000).mapToObj(id -> new Row(id, "a".repeat(1_000))).toList();
    var _ = proxy.injectFault(ApiKeys.PRODUCE, Fault.HOLD_REQUEST);
    try (SinkSession session = output.openSession(1)) {
      var _ = output.writeRows(session, 1, rows);
    }
    Future<byte[]> request = proxy.injectFault(ApiKeys.PRODUCE, Fault.DROP_REQUEST);
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, rows).commitTransaction();
    }
    assertThat(request.get().length).isGreaterThan(5_000);
    assertRows(output, rows);
  }

  /** A request has one batch for each shard of a group, so the group's size bounds the request. */
  @Test
  void limitsShardGroupsOnlyInRepetitionOfFailedTransaction() throws Exception {
    TestOutput output = createProxiedOutput(createOutput("groups", "direct"));
    output.keepSink();
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 0);
      FutureTask<Void> write;
      try (ShardWriter writer = openSharedWriter(output, transaction)) {
        write =
            new FutureTask<>(
                () -> {
                  writer.writeShards(output.stageShards(1));
                  return null;
                });
        Future<byte[]> repeatedRequest =
            proxy
                .injectFault(ApiKeys.PRODUCE, Fault.HOLD_REQUEST)
                .thenCompose(_ -> proxy.injectFault(ApiKeys.PRODUCE, Fault.HOLD_REQUEST));
        Thread.ofPlatform().daemon().start(write);
        repeatedRequest.get();
        assertMaxGroupBytes(output, transaction, 256 << 10);
      }
      assertThatThrownBy(write::get).hasCauseInstanceOf(IOException.class);
    }
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction repetition = output.writeCheckpoint(session, 1, 0);
      assertMaxGroupBytes(output, repetition, 16 << 10);
      output.writeShards(repetition, 1, 0, SHARDS.size());
      assertMaxGroupBytes(output, repetition, 16 << 10);
      repetition.commitTransaction();

      SinkTransaction nextTransaction = output.writeCheckpoint(session, 2, 0);
      assertMaxGroupBytes(output, nextTransaction, 256 << 10);
      nextTransaction.writeShards(output.stageShards(2));
      nextTransaction.commitTransaction();
    }
    output.assertPublished(1, 2);
  }

  /** The quota stretches the checkpoint to about 40 s. */
  @Test
  void producerPublishesCheckpointThatTakesLongerThanItsTimeout(@TempDir Path directory)
      throws Exception {
    TestOutput output = createOutput("quota", "producer");
    Path config = Files.writeString(directory.resolve("client.properties"), "client.id=slow");
    output.flags.put("kafka-config", config.toString());
    admin
        .alterClientQuotas(
            List.of(
                new ClientQuotaAlteration(
                    new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "slow")),
                    List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 200_000.0)))))
        .all()
        .get();
    List<Row> rows = generateRows(11_000, 1_000);
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, rows).commitTransaction();
    }
    assertRows(output, rows);
  }

  @Test
  void producerStopsReadingRowsWhileBrokerIsSilent() throws Exception {
    TestOutput output = createProxiedOutput(createOutput("silent", "producer"));
    List<List<Row>> chunk = List.of(generateRows(10_000, 0));
    Semaphore readChunks = new Semaphore(0);
    AtomicBoolean isFinished = new AtomicBoolean();
    ChunkIterator chunks =
        () -> {
          readChunks.release();
          return isFinished.get() ? null : output.stageRows(1, chunk).readChunk();
        };
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction =
          session.beginTransaction(createCommit(1), Map.of(SHARDS.getFirst(), 1L));
      Future<byte[]> request = proxy.injectFault(ApiKeys.PRODUCE, Fault.HOLD_REQUEST);
      FutureTask<Void> write =
          new FutureTask<>(
              () -> {
                transaction.writeShard(SHARDS.getFirst(), chunks);
                return null;
              });
      Thread.ofPlatform().daemon().start(write);
      request.get();
      boolean hasReadTooMany = readChunks.tryAcquire(30, 3, TimeUnit.SECONDS);
      isFinished.set(true);
      proxy.disconnectHeldClients();
      write.get();
      assertThat(hasReadTooMany).isFalse();
    }
  }

  private static void assertPublicationAfterLimitChange(
      TestOutput output, String newLimit, List<Row> rows) throws Exception {
    try (SinkSession session = output.openSession(1)) {
      output.setTopicConfig(admin, "rows", "max.message.bytes", newLimit);
      assertThatThrownBy(() -> output.writeRows(session, 1, rows))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("max.message.bytes=" + newLimit);
    }
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, rows).commitTransaction();
    }
    assertRows(output, rows);
  }

  private static ShardWriter openSharedWriter(TestOutput output, SinkTransaction transaction)
      throws IOException {
    return output.createSink().openWriter(transaction.getSharedHandle().orElseThrow());
  }

  private static void assertMaxGroupBytes(
      TestOutput output, SinkTransaction transaction, int expectedBytes) throws IOException {
    assertThat(transaction.getMaxGroupBytes()).isEqualTo(expectedBytes);
    try (ShardWriter writer = openSharedWriter(output, transaction)) {
      assertThat(writer.getMaxGroupBytes()).isEqualTo(expectedBytes);
    }
  }

  private static List<Row> generateRows(int rowCount, int textLength) {
    Random random = new Random(1);
    return IntStream.range(0, rowCount)
        .mapToObj(id -> new Row(id, TestOutput.generateText(random, textLength)))
        .toList();
  }

  private static void assertRows(TestOutput output, List<Row> rows) {
    assertThat(output.readTopic("rows"))
        .isEqualTo(rows.stream().map(row -> TestOutput.createExpectedRecord(0, row, 1)).toList());
  }
}
