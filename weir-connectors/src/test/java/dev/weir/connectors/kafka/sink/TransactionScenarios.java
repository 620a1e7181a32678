package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARDS;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static dev.weir.connectors.kafka.sink.TestOutput.createCommit;
import static dev.weir.connectors.kafka.sink.TestOutput.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.RequestProxy.Fault;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

/** Atomicity and fencing, for one {@code transaction.version}, and for both writers. */
abstract class TransactionScenarios {
  abstract TestOutput prepareOutput(String writer) throws IOException;

  abstract RequestProxy getProxy();

  abstract Admin getAdmin();

  @ForBothWriters
  void leavesUnusedEpochBetweenTransactions(String writer) throws Exception {
    TestOutput output = prepareOutput(writer);
    TopicPartition partition = new TopicPartition(output.prefix + ".commits", 0);
    List<Integer> epochs = new ArrayList<>();
    try (SinkSession session = output.openSession(1)) {
      for (int checkpoint = 1; checkpoint <= 2; checkpoint++) {
        output.publishCheckpoint(session, checkpoint);
        epochs.add(
            getAdmin()
                .describeProducers(List.of(partition))
                .partitionResult(partition)
                .get()
                .activeProducers()
                .getFirst()
                .producerEpoch());
      }
    }
    assertThat(epochs.getLast()).isGreaterThan(epochs.getFirst() + 1);
  }

  @ForBothWriters
  void exposesEachCheckpointOnlyAtItsCommit(String writer) throws IOException {
    TestOutput output = prepareOutput(writer);
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).isEmpty();
      output.writeCheckpoint(session, 1, SHARD_COUNT);
    }
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).isEmpty();
      output.publishCheckpoint(session, 1);
      SinkTransaction transaction = output.writeCheckpoint(session, 2, SHARD_COUNT);
      assertThat(output.createSink().readLastCommit()).contains(createCommit(1));
      output.assertPublished(1);
      transaction.commitTransaction();
      assertThat(output.createSink().readLastCommit()).contains(createCommit(2));
      output.assertPublished(1, 2);
    }
  }

  /** At the commit, a partition that has lost its tail equals one whose last chunk was not sent. */
  @ForBothWriters
  void refusesCommitWhenPartitionLacksItsLastRow(String writer) throws IOException {
    TestOutput output = prepareOutput(writer);
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      SinkTransaction transaction = output.writeCheckpoint(session, 2, SHARD_COUNT - 1);
      ChunkIterator staged = output.stageShard(2, SHARD_COUNT - 1);
      ArrayDeque<byte[]> chunks = new ArrayDeque<>();
      for (byte[] chunk = staged.readChunk(); chunk != null; chunk = staged.readChunk()) {
        chunks.add(chunk);
      }
      chunks.removeLast();
      transaction.writeShard(TestOutput.SHARDS.getLast(), chunks::poll);
      assertThatThrownBy(transaction::commitTransaction)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("906 of the 907 rows");
    }
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @ForBothWriters
  void refusesCommitOfStaleSession(String writer) throws IOException {
    TestOutput output = prepareOutput(writer);
    try (SinkSession staleSession = output.openSession(1)) {
      SinkTransaction staleTransaction = output.writeCheckpoint(staleSession, 1, SHARD_COUNT);
      try (SinkSession session = output.openSession(1)) {
        SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
        assertThatThrownBy(staleTransaction::commitTransaction).isInstanceOf(FencedException.class);
        transaction.commitTransaction();
      }
    }
    output.assertPublished(1);
  }

  @Test
  void acceptsSharedWriterOnlyWithinItsTransaction() throws IOException {
    TestOutput output = prepareOutput("direct");
    byte[] abortedHandle;
    try (SinkSession session = output.openSession(1)) {
      abortedHandle = output.writeCheckpoint(session, 1, 1).getSharedHandle().orElseThrow();
    }
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction first = output.writeCheckpoint(session, 1, 1);
      byte[] committedHandle = first.getSharedHandle().orElseThrow();
      assertSharedWriterIsFenced(output, abortedHandle);
      try (ShardWriter sharedWriter = output.createSink().openWriter(committedHandle)) {
        output.writeShards(sharedWriter, 1, 1, SHARD_COUNT);
      }
      first.commitTransaction();
      SinkTransaction second = output.writeCheckpoint(session, 2, 1);
      assertSharedWriterIsFenced(output, committedHandle);
      output.writeShards(second, 2, 1, SHARD_COUNT);
      second.commitTransaction();
    }
    output.assertPublished(1, 2);
  }

  @ForBothWriters
  void recoversWhenStaleProcessFencesTheCurrentSession(String writer) throws IOException {
    TestOutput output = prepareOutput(writer);
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      Iterator<Boolean> staleEpochChecks = List.of(true, false).iterator();
      assertThatThrownBy(() -> output.openSession(0, staleEpochChecks::next))
          .isInstanceOf(FencedException.class)
          .hasMessage("stale epoch 0");
      assertThatThrownBy(() -> output.publishCheckpoint(session, 2))
          .isInstanceOf(FencedException.class);
    }
    assertThatThrownBy(() -> output.openSession(0))
        .isInstanceOf(FencedException.class)
        .hasMessageContaining("epoch 1 has published checkpoint 1");
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).contains(createCommit(1));
      output.publishCheckpoint(session, 2);
    }
    output.assertPublished(1, 2);
  }

  @ForBothWriters
  void repeatsNothingAfterLostResponses(String writer) throws Exception {
    TestOutput output = prepareOutput(writer);
    output.limitBatchSize(getAdmin());
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 0);
      for (int index = 0; index < SHARD_COUNT; index++) {
        CompletableFuture<byte[]> produce =
            getProxy().injectFault(ApiKeys.PRODUCE, Fault.DROP_RESPONSE);
        output.writeShards(transaction, 1, index, index + 1);
        assertThat(produce).isDone();
      }
      CompletableFuture<byte[]> endTransaction =
          getProxy().injectFault(ApiKeys.END_TXN, Fault.DROP_RESPONSE);
      transaction.commitTransaction();
      CompletableFuture<byte[]> epochIncrement =
          getProxy().injectFault(ApiKeys.INIT_PRODUCER_ID, Fault.DROP_RESPONSE);
      output.publishCheckpoint(session, 2);
      output.publishCheckpoint(session, 3);
      assertThat(List.of(endTransaction, epochIncrement)).allMatch(CompletableFuture::isDone);
    }
    output.assertPublished(1, 2, 3);
  }

  @Test
  void repeatsNothingAfterLossOfAnyRequestOfSeveralShards() throws Exception {
    TestOutput output = prepareOutput("direct");
    output.limitBatchSize(getAdmin());
    long checkpoint = 0;
    try (SinkSession session = output.openSession(1)) {
      for (Fault fault : List.of(Fault.DROP_REQUEST, Fault.DROP_RESPONSE)) {
        for (int skipCount : List.of(0, 1, 3, 6)) {
          SinkTransaction transaction = output.writeCheckpoint(session, ++checkpoint, 0);
          Future<byte[]> request = getProxy().injectFault(ApiKeys.PRODUCE, fault, skipCount);
          transaction.writeShards(output.stageShards(checkpoint));
          assertThat(request).isDone();
          transaction.commitTransaction();
        }
      }
    }
    output.assertPublished(LongStream.rangeClosed(1, checkpoint).toArray());
  }

  /** The fourth request is lost, so a new leader might lack the second and third batch too. */
  @Test
  void repeatsBatchesThatOnlyTheLeaderHasAcknowledged() throws Exception {
    TestOutput output = prepareOutput("direct");
    output.limitBatchSize(getAdmin());
    List<Integer> acksValues = new CopyOnWriteArrayList<>();
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      SinkTransaction transaction = output.writeCheckpoint(session, 2, 0);
      getProxy().setProduceObserver(request -> acksValues.add((int) request.acks()));
      var _ = getProxy().injectFault(ApiKeys.PRODUCE, Fault.DROP_REQUEST, 3);
      output.writeShards(transaction, 2, 0, 1);
      getProxy().setProduceObserver(null);
      output.writeShards(transaction, 2, 1, TestOutput.SHARD_COUNT);
      transaction.commitTransaction();
    }
    assertThat(acksValues).startsWith(-1, 1, 1, 1, -1, -1, -1).endsWith(-1);
    output.assertPublished(1, 2);
  }

  /** The only broker leads all partitions. */
  @Test
  void writesLaterTransactionWithOneRequestOnTheSameConnection() throws IOException {
    TestOutput output = prepareOutput("direct");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction first = output.writeCheckpoint(session, 1, 0);
      try (ShardWriter writer =
          output.createSink().openWriter(first.getSharedHandle().orElseThrow())) {
        writer.writeShards(output.stageShards(1));
        first.commitTransaction();
        SinkTransaction second = output.writeCheckpoint(session, 2, 0);
        assertThat(writer.joinTransaction(second.getSharedHandle().orElseThrow())).isTrue();
        var _ = getProxy().takeRequestKeys();
        writer.writeShards(output.stageShards(2));
        assertThat(getProxy().takeRequestKeys()).containsExactly(ApiKeys.PRODUCE);
        second.commitTransaction();
        assertThat(getProxy().takeRequestKeys())
            .startsWith(
                ApiKeys.LIST_OFFSETS,
                ApiKeys.LIST_OFFSETS,
                ApiKeys.FETCH,
                ApiKeys.PRODUCE,
                ApiKeys.END_TXN);
      }
    }
    output.assertPublished(1, 2);
  }

  @Test
  void readsOnlyEndsOfAbortedTransactions() throws IOException {
    TestOutput output = prepareOutput("direct");
    output.publishInNewSession(1);
    Random random = new Random(1);
    int batchCount = 30;
    for (int attempt = 0; attempt < 2; attempt++) {
      // A fetch returns only one of these batches.
      List<List<TestOutput.Row>> rows =
          Stream.generate(() -> new TestOutput.Row(1, TestOutput.generateText(random, 600_000)))
              .limit(batchCount)
              .map(List::of)
              .toList();
      try (SinkSession session = output.openSession(1)) {
        output
            .writeCheckpoint(session, 2, 0)
            .writeShard(SHARDS.getFirst(), output.stageRows(2, rows));
      }
    }
    var _ = getProxy().takeRequestKeys();
    try (SinkSession session = output.openSession(1)) {
      assertThat(Collections.frequency(getProxy().takeRequestKeys(), ApiKeys.FETCH))
          .isLessThan(batchCount);
      output.publishCheckpoint(session, 2);
    }
    output.assertPublished(1, 2);
  }

  @ForBothWriters
  void findsCommitOfUnknownOutcomeThatSucceeded(String writer) throws Exception {
    TestOutput output = prepareOutput(writer);
    interruptCommit(output, Fault.HOLD_RESPONSE);
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).contains(createCommit(1));
    }
    output.assertPublished(1);
  }

  @ForBothWriters
  void ignoresCommitOfUnknownOutcomeThatArrivesInTheNextSession(String writer) throws Exception {
    TestOutput output = prepareOutput(writer);
    byte[] delayedCommit = interruptCommit(output, Fault.HOLD_REQUEST);
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).isEmpty();
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 1);
      getProxy().deliverRequest(delayedCommit);
      output.writeShards(transaction, 1, 1, SHARD_COUNT);
      output.assertPublished();
      transaction.commitTransaction();
    }
    output.assertPublished(1);
  }

  @ForBothWriters
  void ignoresDelayedRequestsOfThePreviousTransaction(String writer) throws Exception {
    TestOutput output = prepareOutput(writer);
    try (SinkSession session = output.openSession(1)) {
      CompletableFuture<byte[]> delayedProduce =
          getProxy().injectFault(ApiKeys.PRODUCE, Fault.DROP_REQUEST);
      SinkTransaction first = output.writeCheckpoint(session, 1, SHARD_COUNT);
      CompletableFuture<byte[]> delayedCommit =
          getProxy().injectFault(ApiKeys.END_TXN, Fault.DROP_REQUEST);
      first.commitTransaction();
      SinkTransaction second = output.writeCheckpoint(session, 2, 1);
      getProxy().deliverRequest(delayedProduce.get());
      getProxy().deliverRequest(delayedCommit.get());
      output.writeShards(second, 2, 1, SHARD_COUNT);
      output.assertPublished(1);
      second.commitTransaction();
    }
    output.assertPublished(1, 2);
  }

  @Test
  void haltsAtCheckpointThatKeepsExceedingTheTransactionTimeout() throws Exception {
    TestOutput output = prepareOutput("direct");
    output.flags.put("kafka-transaction-timeout", "1s");
    output.keepSink();
    for (int tryCount = 0; tryCount < 3; tryCount++) {
      try (SinkSession session = output.openSession(1)) {
        var _ = session.beginTransaction(createCommit(1), TestOutput.ROW_COUNTS);
        Thread.sleep(1100);
      }
    }
    try (SinkSession session = output.openSession(1)) {
      assertThatThrownBy(() -> session.beginTransaction(createCommit(1), TestOutput.ROW_COUNTS))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContainingAll("checkpoint 1", "timeout of 1s", "--kafka-transaction-timeout");
    }

    output.flags.remove("kafka-transaction-timeout");
    output.keepSink();
    try (SinkSession session = output.openSession(2)) {
      output.publishCheckpoint(session, 1);
    }
    output.assertPublished(1);
  }

  @ForBothWriters
  void commitsNoPartOfTransactionThatTimedOut(String writer) throws Exception {
    TestOutput output = prepareOutput(writer);
    output.flags.put("kafka-transaction-timeout", "1s");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction =
          session.beginTransaction(createCommit(1), TestOutput.ROW_COUNTS);
      assertThatThrownBy(
              () -> {
                output.writeShards(transaction, 1, 0, 1);
                waitUntil(() -> getTransactionState(output) == TransactionState.COMPLETE_ABORT);
                output.writeShards(transaction, 1, 1, SHARD_COUNT);
              })
          .isInstanceOf(FencedException.class);
      assertThatThrownBy(transaction::commitTransaction).isInstanceOf(IOException.class);
    }
    output.flags.remove("kafka-transaction-timeout");
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).isEmpty();
      output.publishCheckpoint(session, 1);
    }
    output.assertPublished(1);
  }

  private TransactionState getTransactionState(TestOutput output) throws Exception {
    String transactionalId = "weir-" + output.prefix;
    return getAdmin()
        .describeTransactions(List.of(transactionalId))
        .description(transactionalId)
        .get()
        .state();
  }

  /** Interrupts the commit of checkpoint 1 while it waits, and returns its commit request. */
  private byte[] interruptCommit(TestOutput output, Fault fault) throws Exception {
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      CompletableFuture<byte[]> request = getProxy().injectFault(ApiKeys.END_TXN, fault);
      FutureTask<Void> commit =
          new FutureTask<>(
              () -> {
                transaction.commitTransaction();
                return null;
              });
      Thread thread = Thread.ofPlatform().start(commit);
      request.join();
      thread.interrupt();
      assertThatThrownBy(commit::get).hasCauseInstanceOf(InterruptedIOException.class);
      return request.join();
    }
  }

  private static void assertSharedWriterIsFenced(TestOutput output, byte[] handle)
      throws IOException {
    try (ShardWriter staleWriter = output.createSink().openWriter(handle)) {
      // Two rows, because a broker acknowledges a repeat of a recent sequence range as a duplicate.
      ChunkIterator chunks =
          output.stageRows(
              9, List.of(List.of(new TestOutput.Row(1, "a"), new TestOutput.Row(2, "b"))));
      assertThatThrownBy(() -> staleWriter.writeShard(SHARDS.getLast(), chunks))
          .isInstanceOf(FencedException.class);
    }
  }
}
