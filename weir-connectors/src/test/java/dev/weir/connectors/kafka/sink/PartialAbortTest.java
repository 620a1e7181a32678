package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.TRANSACTION_LOG;
import static dev.weir.connectors.kafka.sink.BrokerLogs.computeTruncatedSize;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.json.CommitRecordJson;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.connectors.kafka.sink.format.KeyFormat;
import dev.weir.connectors.kafka.sink.format.StreamBinding;
import dev.weir.connectors.kafka.sink.format.StreamOptions;
import dev.weir.connectors.kafka.sink.format.ValueFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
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
      for (TestOutput output : outputs) abortThroughCoordinator(output);
    }
    for (TestOutput output : outputs) {
      try (SinkSession session = output.openSession(1)) {
        for (long next = getNextCheckpoint(session); next <= PARTIAL_ABORT_COUNT + 1; next++) {
          output.publishCheckpoint(session, next);
        }
      }
      output.assertPublished(LongStream.rangeClosed(1, PARTIAL_ABORT_COUNT + 1).toArray());
    }
  }

  /** No partition has a new leader epoch, as when only the transaction log's brokers lose power. */
  @ForBothWriters
  void failsCommitWhoseRowsOnePartitionHasAborted(String writer) throws Exception {
    TestOutput output = createOutput("unconfirmed-" + writer, writer);
    commitWithAbortedPartitions(output, 0);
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
  void repairsOtherPartitionsAfterAcceptedLoss() throws Exception {
    TestOutput output = createOutput("partly-accepted", "direct");
    commitWithAbortedPartitions(output, 0, 1);
    deleteRecords(output, 0, -1);
    assertThatThrownBy(() -> publishNextCheckpoint(output))
        .hasMessageContaining("--accept-lost-rows 1");

    output.flags.put("accept-lost-rows", "1");
    try (SinkSession session = output.openSession(1)) {
      for (long next = getNextCheckpoint(session); next <= 2; next++)
        output.publishCheckpoint(session, next);
    }
    output.flags.remove("accept-lost-rows");
    output.publishInNewSession(3);
    assertThat(output.readTopic("rows").stream().filter(row -> row.checkpoint().equals("1")))
        .hasSize((int) (2 * SHARD_ROW_COUNT))
        .noneMatch(row -> row.partition() == 0);
  }

  @Test
  void followerReadsRepairedRowsBeforeTheirClock() throws Exception {
    TestOutput output = createOutput("followed", "direct");
    commitWithAbortedPartitions(output, 0);
    Source<FollowerTest.Row> source =
        new KafkaConnectorFactory()
            .createSource(
                "kafka://%s/%2$s.rows?follow=%2$s"
                    .formatted(cluster.getBootstrapServers(), output.prefix),
                InputFormat.forRecord(FollowerTest.Row.class),
                new JobArguments(Map.of()));
    FollowerTest.RowCollector collector = new FollowerTest.RowCollector();
    PartitionPosition position = source.discoverPartitions(List.of()).getFirst();
    try (SourceReader<FollowerTest.Row> reader = source.openReader(List.of(position), () -> {})) {
      readUntil(reader, 100, collector, () -> reader.getPosition(0).offset() >= SHARD_ROW_COUNT);
      publishNextCheckpoint(output);
      readUntil(reader, 100, collector, () -> !collector.rows.isEmpty());
      position = reader.getPosition(0);
    }
    // The second reader starts within the repaired rows.
    output.publishInNewSession(2);
    try (SourceReader<FollowerTest.Row> reader = source.openReader(List.of(position), () -> {})) {
      readUntil(reader, 10_000, collector, () -> collector.rowCountsAtClocks.size() == 2);
    }
    assertThat(collector.rowCountsAtClocks).containsExactly(SHARD_ROW_COUNT, 2 * SHARD_ROW_COUNT);
  }

  private static void readUntil(
      SourceReader<FollowerTest.Row> reader,
      int maxRecordCount,
      FollowerTest.RowCollector collector,
      BooleanSupplier condition)
      throws Exception {
    TestOutput.waitUntil(
        () -> {
          var _ = reader.readRecords(0, maxRecordCount, collector);
          return condition.getAsBoolean();
        });
  }

  /** The expired records of the earlier producer could have held all rows of a checkpoint. */
  @ForBothWriters
  void repairsFramedRowsInTopicOfEarlierProducer(String writer) throws Exception {
    TestOutput earlier = createOutput("earlier-" + writer, writer);
    String topic = earlier.prefix + ".rows";
    try (KafkaProducer<String, String> producer = earlier.beginStockTransaction(earlier.prefix)) {
      for (int index = 0; index < 3 * SHARD_ROW_COUNT; index++) {
        var _ = producer.send(new ProducerRecord<>(topic, 0, "key", "foreign"));
      }
      producer.commitTransaction();
    }
    deleteRecords(earlier, 0, 3 * SHARD_ROW_COUNT - 1);
    List<TestOutput.VisibleRecord> expectedRecords = new ArrayList<>(earlier.readTopic("rows"));
    TestOutput output = createAvroOutput("successor-" + writer, topic, writer);
    assertThatThrownBy(() -> bindTopic(output, topic + "&partitioner=weir"))
        .hasMessageContaining("would move to other partitions");

    try (SinkSession session = output.openSession(1)) {
      var _ = output.writeCheckpoint(session, 1, 1);
    }
    try (SinkSession session = createProxiedOutput(output).openSession(1)) {
      commitWithAbortedPartitions(earlier, output.writeCheckpoint(session, 1, SHARD_COUNT), 0);
    }
    publishNextCheckpoint(output);
    output.publishInNewSession(2);

    TestOutput reference = createOutput("reference-" + writer, writer);
    TestOutput faultless =
        createAvroOutput("faultless-" + writer, reference.prefix + ".rows", writer);
    faultless.publishInNewSession(1);
    faultless.publishInNewSession(2);
    expectedRecords.addAll(reference.readTopic("rows"));
    assertThat(expectedRecords).hasSize((int) (1 + 2 * SHARD_COUNT * SHARD_ROW_COUNT));
    assertThat(expectedRecords.getLast().value()).startsWith("\0\0\0\0\7");
    assertThat(earlier.readTopic("rows")).isEqualTo(expectedRecords);
    assertThatThrownBy(() -> bindTopic(reference, topic))
        .hasMessageContaining("rows of another Weir job");
  }

  @Test
  void refusesEmptyTopicThatAnotherOutputHasNamed() throws Exception {
    TestOutput owner = createOutput("empty", "direct");
    String topic = owner.prefix + ".rows";
    String location =
        "kafka://%s/first?rows.topic=%s".formatted(cluster.getBootstrapServers(), topic);
    for (int submission = 0; submission < 2; submission++) {
      var sink =
          new KafkaConnectorFactory()
              .createSink(location + "&rows.partitioner=weir", new JobArguments(Map.of()));
      var streams = List.<OutputSchema<?>>of(TestOutput.STREAM);
      sink.withBindings(streams, sink.bindStreams(streams, Map.of(), false))
          .prepareStreams(streams, 1);
    }
    assertThatThrownBy(() -> bindTopic(createOutput("second", "direct"), topic))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("transactional id weir-first.");
    assertThat(owner.readTopic("rows")).isEmpty();
  }

  @Test
  void identifiesOutputByClusterAndPrefix() throws IOException {
    String servers = cluster.getBootstrapServers();
    assertThat(readIdentity(servers, "a"))
        .isEqualTo(readIdentity(servers + "," + servers, "a"))
        .isNotEqualTo(readIdentity(servers, "b"));
  }

  private static String readIdentity(String servers, String prefix) throws IOException {
    return new KafkaConnectorFactory()
        .createSink("kafka://" + servers + "/" + prefix, new JobArguments(Map.of()))
        .readOutputIdentity();
  }

  @Test
  void refusesUpsertsIntoTopicOfAnotherPartitioner() throws Exception {
    TestOutput earlier = createOutput("partitioner", "direct");
    String topic = earlier.prefix + ".rows";
    Sink sink =
        new KafkaConnectorFactory()
            .createSink(
                "kafka://%s/upserts?rows.topic=%s".formatted(cluster.getBootstrapServers(), topic),
                new JobArguments(Map.of()));
    List<OutputSchema<?>> streams =
        List.of(OutputSchema.forUpserts("rows", TestOutput.STREAM.format(), List.of("id")));
    try (KafkaProducer<String, String> producer = earlier.beginStockTransaction(earlier.prefix)) {
      int partition = producer.send(new ProducerRecord<>(topic, "7", "")).get().partition();
      producer.commitTransaction();
      assertThat(sink.bindStreams(streams, Map.of(), false)).containsKey("rows");
      producer.beginTransaction();
      var _ = producer.send(new ProducerRecord<>(topic, (partition + 1) % SHARD_COUNT, "7", ""));
      producer.commitTransaction();
    }
    assertThatThrownBy(() -> sink.bindStreams(streams, Map.of(), false))
        .hasMessageContaining("murmur2 assigns to another partition");
  }

  private static TestOutput createAvroOutput(String prefix, String topic, String writer)
      throws IOException {
    TestOutput output =
        new TestOutput(
            prefix, cluster.getBootstrapServers(), cluster.getBootstrapServers(), writer);
    StreamOptions options =
        new StreamOptions(
            topic,
            StreamOptions.Partitioner.MURMUR2,
            KeyFormat.TEXT,
            ValueFormat.CONFLUENT_AVRO,
            null,
            null);
    StreamBinding binding =
        new StreamBinding(
            options,
            bindTopic(output, topic).startOffsets(),
            new StreamBinding.RegisteredSchema("", 7, List.of(), List.of(1, 1)));
    output.bindings = Map.of("rows", binding.formatBinding());
    output.prepareStreams();
    return output;
  }

  private static StreamBinding bindTopic(TestOutput output, String topic) throws IOException {
    String location =
        "kafka://%s/%s?rows.topic=%s"
            .formatted(cluster.getBootstrapServers(), output.prefix, topic);
    return StreamBinding.parseBinding(
        new KafkaConnectorFactory()
            .createSink(location, new JobArguments(Map.of()))
            .bindStreams(List.of(TestOutput.STREAM), Map.of(), false)
            .get("rows"));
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
    commitWithAbortedPartitions(output, 0);
    try (SinkSession session = output.openSession(1);
        KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      writeFirstShard(output, producer, 1);
      producer.commitTransaction();
      assertThatThrownBy(() -> output.publishCheckpoint(session, 1))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("another session has written there");
    }
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.isLastCommitPartial()).isFalse();
    }
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
  }

  @Test
  void repeatsNoRowsThatUnfencedWriterHasPartlyCommitted() throws Exception {
    TestOutput output = createOutput("unfenced", "direct");
    try (SinkSession session = output.openSession(1);
        KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      writeFirstShard(output, producer, 1);
      producer.send(new ProducerRecord<>(output.prefix + ".commits", "{}")).get();
      writeAbortMarker(listPartitions(output).getLast());
      producer.commitTransaction();
      assertThatThrownBy(() -> output.publishCheckpoint(session, 1))
          .isInstanceOf(FencedException.class);
    }
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
  }

  @ForBothWriters
  void repeatsNoRowsThatPrecedeAbortedAttempt(String writer) throws Exception {
    TestOutput output = createOutput("retried-" + writer, writer);
    output.publishInNewSession(1);
    try (SinkSession session = output.openSession(1);
        KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      writeFirstShard(output, producer, 2);
      String json = new String(CommitRecordJson.encodeCommit(TestOutput.createCommit(2)), UTF_8);
      producer.send(new ProducerRecord<>(output.prefix + ".commits", json)).get();
      writeAbortMarker(listPartitions(output).getLast());
      producer.commitTransaction();
      assertThatThrownBy(() -> output.publishCheckpoint(session, 2))
          .isInstanceOf(FencedException.class);
    }
    output.publishInNewSession(2);
    assertThat(countFirstShardRows(output)).isEqualTo(2 * SHARD_ROW_COUNT);
  }

  @Test
  void continuesAfterRepairThatFollowsAbortedCommitRecord() throws Exception {
    TestOutput output = createOutput("continued", "direct");
    commitWithAbortedPartitions(output, 0);
    assertThatThrownBy(() -> output.publishInNewSession(2)).isInstanceOf(JobHaltedException.class);
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      output.publishCheckpoint(session, 2);
    }
    output.assertPublished(1, 2);
  }

  /** The other writer's marker follows this transaction's rows. */
  @Test
  void repeatsNoRowsThatUnfencedWriterIsReplacing() throws Exception {
    TestOutput output = createOutput("replacing", "direct");
    commitWithAbortedPartitions(output, 0);
    try (SinkSession session = createProxiedOutput(output).openSession(1);
        KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      writeFirstShard(output, producer, 1);
      producer.flush();
      Future<?> commit =
          commitUntilRequest(output.writeCheckpoint(session, 1, SHARD_COUNT), ApiKeys.FETCH);
      producer.commitTransaction();
      proxy.disconnectHeldClients();
      assertThatThrownBy(commit::get)
          .hasCauseInstanceOf(IOException.class)
          .hasMessageContaining("has rows of another writer");
    }
    output.openSession(1).close();
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
  }

  @Test
  void skipsNoRowsThatAreLostWhileSessionOpens() throws Exception {
    TestOutput output = createOutput("opening", "direct");
    commitWithAbortedPartitions(output, SHARD_COUNT);
    output.openSession(1).close();
    var _ = proxy.takeRequestKeys();
    createProxiedOutput(output).openSession(1).close();
    List<ApiKeys> keys = proxy.takeRequestKeys();
    // Holds the last read of the opening. Offsets that it read after the count would hide the loss.
    ApiKeys lastKey =
        keys.stream()
            .filter(List.of(ApiKeys.LIST_OFFSETS, ApiKeys.FETCH)::contains)
            .toList()
            .getLast();
    Future<byte[]> request =
        proxy.injectFault(
            lastKey, RequestProxy.Fault.HOLD_REQUEST, Collections.frequency(keys, lastKey) - 1);
    FutureTask<Void> publication =
        new FutureTask<>(
            () -> {
              createProxiedOutput(output).publishInNewSession(1);
              return null;
            });
    Thread.ofPlatform().daemon().start(publication);
    request.get();
    logs.restartWithLogSizes(Map.of(listSegments(output).getFirst(), 0L));
    proxy.disconnectHeldClients();
    assertThatThrownBy(publication::get)
        .cause()
        .isInstanceOfAny(JobHaltedException.class, IOException.class);
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  @Test
  void repeatsNoRowsThatPrecedeCommitOfAnotherProducer() throws Exception {
    TestOutput output = createOutput("hidden", "direct");
    commitWithAbortedPartitions(output, SHARD_COUNT);
    commitForeignRecord(output);
    output.publishInNewSession(1);
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
  }

  @ForBothWriters
  void replacesRowsBetweenRecordsOfAnotherProducer(String writer) throws Exception {
    TestOutput output = createOutput("interleaved-" + writer, writer);
    limitBatchSize(output);
    commitWithAbortedPartitions(output, 0);
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 0);
      ChunkIterator chunks = output.stageShard(1, 0);
      transaction.writeShard(
          TestOutput.SHARDS.getFirst(),
          () -> {
            commitForeignRecord(output);
            return chunks.readChunk();
          });
      transaction.commitTransaction();
    }
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
  }

  @Test
  void replacesRowsThatCompactionHasRemovedWithTheirAbortMarker() throws Exception {
    TestOutput output = createOutput("compacted", "direct");
    // An administrator's abort would leave two markers, and room for a deleted tombstone.
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      Map<Path, Long> sizes = logs.readLogSizes(TRANSACTION_LOG, output.prefix + ".rows-0");
      transaction.commitTransaction();
      logs.restartWithLogSizes(sizes);
    }
    abortThroughCoordinator(output);
    // A session waits for the coordinator's last marker.
    output.openSession(1).close();
    Path segment = listSegments(output).getFirst();
    int removedSize = Math.toIntExact(Files.size(segment));
    try (KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      writeFirstShard(output, producer, 1);
      producer.flush();
      producer.abortTransaction();
    }
    logs.restartWithoutPrefix(segment, removedSize);
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, getNextCheckpoint(session));
    }
    assertThat(countFirstShardRows(output)).isEqualTo(SHARD_ROW_COUNT);
  }

  @Test
  void haltsAfterTruncationWithinReplacementRows() throws Exception {
    TestOutput output = createOutput("truncated", "direct");
    limitBatchSize(output);
    commitWithAbortedPartitions(output, 0, 1);
    output.publishInNewSession(1);
    Path segment = listSegments(output).getFirst();
    logs.restartWithLogSizes(Map.of(segment, computeTruncatedSize(segment, 3)));
    assertThatThrownBy(() -> output.publishInNewSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("truncated within the rows of checkpoint 1");
  }

  @Test
  void haltsWhenConfirmedRowsAreAbortedDuringSession() throws Exception {
    TestOutput output = createOutput("surviving", "direct");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      Map<Path, Long> sizes = logs.readLogSizes(TRANSACTION_LOG, output.prefix + ".rows-0");
      transaction.commitTransaction();
      logs.restartWithLogSizes(sizes);
      abortThroughCoordinator(output);
      assertThatThrownBy(() -> output.publishCheckpoint(session, 2))
          .isInstanceOf(IOException.class);
    }
    assertThatThrownBy(() -> output.publishInNewSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("has aborted the rows of checkpoint 1");
  }

  @Test
  void completesNoCheckpointWithOtherOffsetsOrRows() throws Exception {
    TestOutput output = createOutput("other-offsets", "direct");
    commitWithAbortedPartitions(output, SHARD_COUNT);
    CommitRecord otherCommit =
        new CommitRecord(1, Map.of("0", 7L), List.of(), TestOutput.JOB_ID, 1);
    assertConflict(output, otherCommit, TestOutput.ROW_COUNTS);
    Map<Shard, Long> otherRowCounts = new HashMap<>(TestOutput.ROW_COUNTS);
    otherRowCounts.put(TestOutput.SHARDS.getFirst(), SHARD_ROW_COUNT + 1);
    assertConflict(output, TestOutput.createCommit(1), otherRowCounts);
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

  private static void assertConflict(
      TestOutput output, CommitRecord commit, Map<Shard, Long> rowCounts) throws IOException {
    try (SinkSession session = output.openSession(1)) {
      assertThatThrownBy(() -> session.beginTransaction(commit, rowCounts))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("has committed rows");
    }
  }
}
