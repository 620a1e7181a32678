package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.TRANSACTION_LOG;
import static dev.weir.connectors.kafka.sink.BrokerLogs.computeTruncatedSize;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static dev.weir.connectors.kafka.sink.TestOutput.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

/**
 * One broker with default settings that loses power. It keeps the rows, which it syncs, but loses
 * any tail of the transaction log and any of the last transaction's markers.
 */
class TransactionRecoveryTest extends TransactionLogFixture {
  private static final int POWER_LOSS_COUNT = 3;

  @Test
  void publishesEachCheckpointOnceAfterRandomPowerLosses() throws Exception {
    Random random = new Random(SEED);
    List<TestOutput> outputs = createOutputs("random-");
    long checkpoint = 0;
    for (int round = 0; round < POWER_LOSS_COUNT; round++) {
      checkpoint += 3;
      Map<Path, Long> syncedSizes = round == 0 ? Map.of() : logs.readLogSizes(TRANSACTION_LOG);
      Map<Path, Long> sizes = new HashMap<>();
      for (TestOutput output : outputs) {
        try (SinkSession session = output.openSession(1)) {
          publishUpTo(output, session, checkpoint - 1);
          if (random.nextInt(4) == 0) {
            output.writeCheckpoint(session, checkpoint, random.nextInt(SHARD_COUNT + 1));
          } else {
            output.publishCheckpoint(session, checkpoint);
            for (Path segment : listSegments(output)) {
              if (random.nextBoolean()) sizes.put(segment, computeTruncatedSize(segment, 1));
            }
          }
        }
        for (String suffix : List.of("", "#1", "#2").subList(0, round + 1)) {
          Path segment = getTransactionLog("weir-" + output.prefix + suffix);
          long size = computeTruncatedSize(segment, random.nextInt(random.nextBoolean() ? 8 : 30));
          sizes.merge(segment, Math.max(size, syncedSizes.getOrDefault(segment, 0L)), Math::min);
        }
      }
      logs.restartWithLogSizes(sizes);
    }
    for (TestOutput output : outputs) {
      try (SinkSession session = output.openSession(1)) {
        publishUpTo(output, session, checkpoint + 1);
      }
      output.assertPublished(LongStream.rangeClosed(1, checkpoint + 1).toArray());
    }
    assertThat(admin.listTransactions().all().get())
        .extracting(TransactionListing::transactionalId)
        .anyMatch(id -> id.matches("weir-random-\\d+#1"));
  }

  @ForBothWriters
  void completesPartialCommitAfterLossOfWholeTransactionLog(String writer) throws Exception {
    TestOutput output = createOutput("partial-" + writer, writer);
    output.publishInNewSession(1);
    loseTransactionLogAndMarkers(output);
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).contains(TestOutput.createCommit(1));
      output.publishCheckpoint(session, 2);
    }
    output.assertPublished(1, 2);
  }

  @Test
  void completesPartialCommitAfterProducerIdHasExpired() throws Exception {
    TestOutput output = createOutput("expired", "direct");
    output.publishInNewSession(1);
    loseTransactionLogAndMarkers(output);
    expireProducerIds(output);
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void keepsFirstIdAfterLossOfLastDecision() throws Exception {
    TestOutput output = createOutput("decision", "producer");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      Map<Path, Long> sizes = logs.readLogSizes(TRANSACTION_LOG);
      transaction.commitTransaction();
      logs.restartWithLogSizes(sizes);
    }
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
    assertThat(readState("weir-" + output.prefix)).isEqualTo(TransactionState.EMPTY);
  }

  @Test
  void failsCommitThatCoordinatorHasConfirmedAndLost() throws Exception {
    TestOutput output = createOutput("confirmed", "direct");
    try (SinkSession session = output.openSession(1)) {
      Future<?> commit =
          commitUntilRequest(
              output.writeCheckpoint(session, 1, SHARD_COUNT), ApiKeys.WRITE_TXN_MARKERS);
      logs.restartWithLogSizes(Map.of(getTransactionLog("weir-" + output.prefix), 0L));
      assertThatThrownBy(commit::get).hasCauseInstanceOf(IOException.class);
    }
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  @Test
  void usesFallbackIdUntilBrokerRestartReleasesBlockedId() throws Exception {
    TestOutput output = createOutput("blocked", "direct");
    String firstId = "weir-" + output.prefix;
    output.flags.put("kafka-transaction-timeout", "10s");
    long logSize;
    try (SinkSession session = output.openSession(1)) {
      output.writeCheckpoint(session, 1, 0);
      logSize = Files.size(getTransactionLog(firstId));
    }
    output.flags.remove("kafka-transaction-timeout");
    output.publishInNewSession(1);
    logs.restartWithLogSizes(Map.of(getTransactionLog(firstId), logSize));
    output.publishInNewSession(2);
    waitUntil(() -> readState(firstId) == TransactionState.PREPARE_ABORT);
    output.publishInNewSession(3);
    expireProducerIds(output);
    try (SinkSession staleSession = output.openSession(1)) {
      output.publishCheckpoint(staleSession, 4);
      assertThat(readState(firstId)).isEqualTo(TransactionState.PREPARE_ABORT);
      // After a kill, the broker would rebuild the expired producer ids from its logs.
      ProcessHandle.of(cluster.getBroker(0).getPid()).orElseThrow().destroy();
      var _ = cluster.getBroker(0).waitForExit();
      cluster.getBroker(0).restart();
      waitUntil(() -> readState(firstId) == TransactionState.COMPLETE_ABORT);
      output.publishInNewSession(5);
      loseTransactionLogAndMarkers(output);

      // The first id has not fenced the fallback, whose forgotten rows now follow the partial
      // commit.
      Map<Path, Long> sizes = logs.readLogSizes(TRANSACTION_LOG);
      output.writeCheckpoint(staleSession, 5, SHARD_COUNT);
      logs.restartWithLogSizes(sizes);
    }
    output.publishInNewSession(6);
    output.assertPublished(1, 2, 3, 4, 5, 6);
  }

  /** Recovery completes a partly committed transaction, so no rows are written twice. */
  private static void publishUpTo(TestOutput output, SinkSession session, long lastCheckpoint)
      throws IOException {
    assertThat(session.isLastCommitPartial()).isFalse();
    long published = session.getLastCommit().map(CommitRecord::checkpoint).orElse(0L);
    while (published < lastCheckpoint) {
      SinkTransaction transaction = output.writeCheckpoint(session, ++published, SHARD_COUNT);
      assertThat(transaction.getSharedHandle().isPresent())
          .isEqualTo("direct".equals(output.flags.get("kafka-writer")));
      transaction.commitTransaction();
    }
  }

  private static TransactionState readState(String transactionalId) throws Exception {
    return admin
        .describeTransactions(List.of(transactionalId))
        .description(transactionalId)
        .get()
        .state();
  }

  private static void expireProducerIds(TestOutput output) throws Exception {
    alterProducerIdExpiration(AlterConfigOp.OpType.SET);
    waitUntil(
        () ->
            admin.describeProducers(listPartitions(output)).all().get().values().stream()
                .flatMap(partition -> partition.activeProducers().stream())
                .allMatch(producer -> producer.currentTransactionStartOffset().isPresent()));
    alterProducerIdExpiration(AlterConfigOp.OpType.DELETE);
  }

  private static void alterProducerIdExpiration(AlterConfigOp.OpType type) throws Exception {
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.BROKER, ""),
                List.of(
                    new AlterConfigOp(new ConfigEntry("producer.id.expiration.ms", "1"), type))))
        .all()
        .get();
  }
}
