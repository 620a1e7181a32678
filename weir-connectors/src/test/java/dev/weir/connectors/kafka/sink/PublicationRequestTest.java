package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARDS;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.TestOutput.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of a publication, and batches that only the leader has acknowledged. */
class PublicationRequestTest extends TransactionLogFixture {
  /** About 9 MB, in chunks of about 50 KB that LZ4 cannot compress. */
  private static final List<List<Row>> LARGE_SHARD = generateChunks(180);

  private static final List<List<Row>> THREE_BATCH_SHARD = LARGE_SHARD.subList(0, 50);

  @AfterEach
  void resetProxy() {
    proxy.setProduceResponder(null);
    proxy.setResponseEditor(null);
  }

  @Test
  void newWriterLooksUpNoTopicDespiteRefusedVerifications() throws IOException {
    TestOutput output = createProxiedOutput(createOutput("routes", "direct"));
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 0);
      try (ShardWriter writer =
          output.createSink().openWriter(transaction.getSharedHandle().orElseThrow())) {
        List<Integer> topicCounts = new CopyOnWriteArrayList<>();
        proxy.setResponseEditor(
            response -> {
              if (response instanceof MetadataResponse metadata)
                topicCounts.add(metadata.data().topics().size());
            });
        AtomicInteger requestCount = new AtomicInteger();
        proxy.setProduceResponder(
            _ -> requestCount.incrementAndGet() <= 4 ? Errors.NOT_ENOUGH_REPLICAS : null);
        output.writeShards(writer, 1, 0, SHARD_COUNT);
        assertThat(requestCount).hasValue(4 + SHARD_COUNT);
        assertThat(topicCounts).containsExactly(0); // The connection's check of the cluster id.
      }
      transaction.commitTransaction();
    }
    output.assertPublished(1);
  }

  /** Either broker's request may be the older one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void repeatsRefusedBatchWhileAnotherBrokerAwaitsReplicas(int refusedIndex) throws IOException {
    TestOutput output = createProxiedOutput(createOutput("overlap" + refusedIndex, "direct"));
    proxy.setResponseEditor(PublicationRequestTest::addLeaderOfSecondPartition);
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 0);
      AtomicBoolean hasRefused = new AtomicBoolean();
      CompletableFuture<Boolean> wasRepeatedFirst = new CompletableFuture<>();
      proxy.setProduceResponder(
          request -> {
            if (!hasPartition(request, refusedIndex))
              wasRepeatedFirst.completeOnTimeout(false, 8, TimeUnit.SECONDS).join();
            else if (hasRefused.getAndSet(true)) wasRepeatedFirst.complete(true);
            else return Errors.NOT_ENOUGH_REPLICAS;
            return null;
          });
      transaction.writeShards(output.stageShards(1));
      assertThat(wasRepeatedFirst).isCompletedWithValue(true);
      proxy.setProduceResponder(null);
      transaction.commitTransaction();
    }
    output.assertPublished(1);
  }

  /** The added broker is the only one under another host name, so it has its own connection. */
  private static void addLeaderOfSecondPartition(AbstractResponse response) {
    if (!(response instanceof MetadataResponse metadata)) return;
    MetadataResponseBroker broker = metadata.data().brokers().iterator().next();
    int addedId = broker.nodeId() + 1;
    metadata.data().brokers().add(broker.duplicate().setNodeId(addedId).setHost("localhost"));
    metadata.data().topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(partition -> partition.partitionIndex() == 1)
        .forEach(partition -> partition.setLeaderId(addedId));
  }

  private static boolean hasPartition(ProduceRequest request, int index) {
    return request.data().topicData().stream()
        .flatMap(topic -> topic.partitionData().stream())
        .anyMatch(partition -> partition.index() == index);
  }

  @Test
  void renewsFlushCheckDuringCommitAndFailsOnlyTheNextBegin() throws Exception {
    TestOutput output = createProxiedOutput(createOutput("flush", "direct"));
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      Thread.sleep(KafkaSinkSession.SYNC_CHECK_PERIOD.dividedBy(2));
      proxy.setResponseEditor(
          response -> {
            if (response instanceof DescribeConfigsResponse configs)
              configs.data().results().forEach(result -> result.setConfigs(List.of()));
          });
      var _ = proxy.takeRequestKeys();
      transaction.commitTransaction();
      assertThat(proxy.takeRequestKeys())
          .containsSubsequence(ApiKeys.END_TXN, ApiKeys.DESCRIBE_CONFIGS);
      assertThatThrownBy(() -> output.publishCheckpoint(session, 2))
          .hasMessageContaining("no longer has flush.messages=1");
    }
    output.assertPublished(1);
  }

  @Test
  void awaitsReplicasOnlyForFirstAndLastBatch() throws IOException {
    TestOutput output = createProxiedOutput(createOutput("acks", "direct"));
    List<Integer> acksValues = new CopyOnWriteArrayList<>();
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = beginTransaction(session, THREE_BATCH_SHARD);
      proxy.setProduceResponder(
          request -> {
            acksValues.add((int) request.acks());
            return acksValues.size() <= 2 ? Errors.NOT_ENOUGH_REPLICAS : null;
          });
      transaction.writeShard(SHARDS.getFirst(), output.stageRows(1, THREE_BATCH_SHARD));
      proxy.setProduceResponder(null);
      transaction.commitTransaction();
    }
    // The first batch is sent three times.
    assertThat(acksValues).containsExactly(-1, -1, -1, 1, -1);
    assertOnlyRows(output, THREE_BATCH_SHARD);
  }

  /** A leader without the first batch accepts any sequence number. */
  @Test
  void commitsNothingAfterUnnoticedLossOfFirstBatch() throws IOException {
    TestOutput output = createProxiedOutput(createOutput("unnoticed", "direct"));
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = beginTransaction(session, THREE_BATCH_SHARD);
      AtomicInteger requestCount = new AtomicInteger();
      proxy.setProduceResponder(_ -> requestCount.getAndIncrement() == 0 ? Errors.NONE : null);
      assertThatThrownBy(() -> publishRows(output, transaction, THREE_BATCH_SHARD))
          .isInstanceOf(IOException.class);
    }
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).isEmpty();
      publishRows(output, beginTransaction(session, THREE_BATCH_SHARD), THREE_BATCH_SHARD);
    }
    assertOnlyRows(output, THREE_BATCH_SHARD);
  }

  /**
   * The power fails while three outputs write. The first loses all batches after the one that is
   * confirmed. The second loses all after the six that are confirmed. The third loses one of those
   * too, as an unsynced topic may.
   */
  @Test
  void repeatsAcknowledgedBatchesAfterPowerLoss() throws Exception {
    List<TestOutput> outputs = new ArrayList<>();
    List<Integer> keptBatchCounts = List.of(1, 6, 5);
    List<Integer> minBatchCounts = List.of(3, 7, 7);
    for (int index = 0; index < 3; index++) outputs.add(createOutput("power" + index, "direct"));
    CyclicBarrier powerLoss =
        new CyclicBarrier(outputs.size(), () -> restartWithBatchCounts(outputs, keptBatchCounts));
    List<Callable<Void>> publications = new ArrayList<>();
    for (TestOutput output : outputs) {
      ChunkIterator chunks =
          insertBarrier(output, minBatchCounts.get(outputs.indexOf(output)), powerLoss);
      publications.add(
          () -> {
            try (SinkSession session = output.openSession(1)) {
              SinkTransaction transaction = beginTransaction(session, LARGE_SHARD);
              transaction.writeShard(SHARDS.getFirst(), chunks);
              transaction.commitTransaction();
            }
            return null;
          });
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Void>> results = executor.invokeAll(publications);
      results.get(0).get();
      results.get(1).get();
      assertThatThrownBy(results.get(2)::get).hasCauseInstanceOf(IOException.class);
    }
    TestOutput failed = outputs.getLast();
    try (SinkSession session = failed.openSession(1)) {
      publishRows(failed, beginTransaction(session, LARGE_SHARD), LARGE_SHARD);
    }
    for (TestOutput output : outputs) assertOnlyRows(output, LARGE_SHARD);
  }

  /** Returns the chunks of the large shard, which wait once its log has {@code minBatchCount}. */
  private static ChunkIterator insertBarrier(
      TestOutput output, int minBatchCount, CyclicBarrier barrier) {
    ChunkIterator chunks = output.stageRows(1, LARGE_SHARD);
    Path segment = listSegments(output).getFirst();
    AtomicBoolean hasWaited = new AtomicBoolean();
    return () -> {
      if (!hasWaited.get() && BrokerLogs.listPrefixSizes(segment).size() > minBatchCount) {
        hasWaited.set(true);
        try {
          barrier.await(1, TimeUnit.MINUTES);
        } catch (Exception exception) {
          throw new IllegalStateException(exception);
        }
      }
      return chunks.readChunk();
    };
  }

  private static void restartWithBatchCounts(List<TestOutput> outputs, List<Integer> batchCounts) {
    try {
      Map<Path, Long> sizes = new HashMap<>();
      for (int index = 0; index < outputs.size(); index++) {
        Path segment = listSegments(outputs.get(index)).getFirst();
        sizes.put(segment, BrokerLogs.listPrefixSizes(segment).get(batchCounts.get(index)));
      }
      logs.restartWithLogSizes(sizes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<List<Row>> generateChunks(int chunkCount) {
    Random random = new Random(SEED);
    Supplier<Row> rowSupplier =
        () -> new Row(random.nextLong(), TestOutput.generateText(random, 1000));
    return Stream.generate(() -> Stream.generate(rowSupplier).limit(50).toList())
        .limit(chunkCount)
        .toList();
  }

  private static SinkTransaction beginTransaction(SinkSession session, List<List<Row>> chunks)
      throws IOException {
    return session.beginTransaction(
        TestOutput.createCommit(1),
        Map.of(SHARDS.getFirst(), chunks.stream().mapToLong(List::size).sum()));
  }

  private static void publishRows(
      TestOutput output, SinkTransaction transaction, List<List<Row>> chunks) throws IOException {
    transaction.writeShard(SHARDS.getFirst(), output.stageRows(1, chunks));
    transaction.commitTransaction();
  }

  private static void assertOnlyRows(TestOutput output, List<List<Row>> chunks) {
    assertThat(output.readTopic("rows"))
        .isEqualTo(
            chunks.stream()
                .flatMap(List::stream)
                .map(row -> TestOutput.createExpectedRecord(0, row, 1))
                .toList());
  }

  /** The only broker leads all partitions, of which half have rows of the open transaction. */
  @Test
  void abortsTransactionWithRequestCountThatIsIndependentOfPartitions() throws IOException {
    assertThat(countRecoveryReads(24)).isEqualTo(countRecoveryReads(2));
  }

  private static long countRecoveryReads(int partitionCount) throws IOException {
    TestOutput output = new TestOutput(proxy.getAddress(), cluster.getBootstrapServers(), "direct");
    output.flags.put("output-partitions", "" + partitionCount);
    output.prepareStreams();
    try (SinkSession session = output.openSession(1)) {
      writeSingleRows(output, session, 1, partitionCount).commitTransaction();
      writeSingleRows(output, session, 2, partitionCount / 2);
    }
    var _ = proxy.takeRequestKeys();
    output.openSession(1).close();
    return proxy.takeRequestKeys().stream()
        .filter(List.of(ApiKeys.LIST_OFFSETS, ApiKeys.FETCH)::contains)
        .count();
  }

  private static SinkTransaction writeSingleRows(
      TestOutput output, SinkSession session, long checkpoint, int shardCount) throws IOException {
    Map<Shard, Long> rowCounts = new HashMap<>();
    for (int index = 0; index < shardCount; index++) rowCounts.put(new Shard("rows", index), 1L);
    SinkTransaction transaction =
        session.beginTransaction(TestOutput.createCommit(checkpoint), rowCounts);
    for (Shard shard : rowCounts.keySet())
      transaction.writeShard(shard, output.stageRows(checkpoint, List.of(List.of(new Row(1, "")))));
    return transaction;
  }
}
