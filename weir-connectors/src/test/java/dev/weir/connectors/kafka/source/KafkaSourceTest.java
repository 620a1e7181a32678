package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.TestTopic.createSource;
import static dev.weir.connectors.kafka.source.TestTopic.generateValues;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.NativeCodecs;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Both readers against one healthy broker. */
final class KafkaSourceTest {
  static final List<String> READER_NAMES = TestTopic.READER_NAMES;

  private static KafkaCluster cluster;
  private static Admin admin;

  private final TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory)
            .addProperties(Map.of("log.cleaner.backoff.ms", "100"))
            .start();
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  /** The records exceed the quota of one window, so the broker throttles for seconds. */
  @Test
  void reportsNoOutageWhileQuotaThrottlesFetches(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    List<String> expectedRecords = topic.appendValues(0, generateValues("v".repeat(1000), 1500));
    setFetchQuota(ClientQuotaEntity.CLIENT_ID, topic.name, 90_000.0);
    Path configFile =
        Files.writeString(directory.resolve("client.properties"), "client.id=" + topic.name);
    Source<String> source =
        TestTopic.createSource(
            topic.getLocation(),
            "direct",
            "bounded",
            "true",
            "kafka-config",
            configFile.toString());

    try (ReaderDriver driver = new ReaderDriver(source)) {
      ReaderDriver.waitUntil(
          "all records are read",
          () -> {
            assertThat(driver.reader.findOutage()).isEmpty();
            try {
              return driver.reader.readRecords(0, 1_000, driver.getCollector(0))
                  == ReadStatus.FINISHED;
            } catch (IOException exception) {
              throw new AssertionError(exception);
            }
          });
      assertThat(driver.getCollector(0).records).isEqualTo(expectedRecords);
    }
  }

  /** An erasure waits until a checkpoint has reached these ends. */
  @Test
  void fetchesEndBehindOpenTransactionButNotBehindLaterOnes() throws Exception {
    topic.createTopic(1);
    topic.appendValues(0, generateValues("before", 1));
    var source = topic.createUnboundedSource("direct");
    try (var producer = createTransactionalProducer("open");
        ReaderDriver driver = new ReaderDriver(source)) {
      producer.beginTransaction();
      topic.appendValues(producer, 0, generateValues("open", 1));
      topic.appendValues(0, generateValues("committed", 1));

      long endOffset =
          source.fetchEndOffsets(source.discoverPartitions(List.of())).orElseThrow().get(0);

      assertThat(endOffset).isEqualTo(3);
      producer.abortTransaction();
      producer.beginTransaction();
      topic.appendValues(producer, 0, generateValues("later", 1));
      driver.readToOffset(0, 4);
      assertThat(driver.reader.getPosition(0).offset()).isGreaterThanOrEqualTo(endOffset);
    }
  }

  @ParameterizedTest
  @CsvSource({"direct", "consumer"})
  void agesEndOffsetBehindOpenTransaction(String readerName) throws Exception {
    topic.createTopic(1);
    topic.appendValues(0, generateValues("before", 1));
    try (var producer = topic.createProducer(Map.of("transactional.id", topic.name));
        ReaderDriver driver = new ReaderDriver(topic.createUnboundedSource(readerName))) {
      driver.readToOffset(0, 1);
      producer.initTransactions();
      producer.beginTransaction();
      topic.appendValues(producer, 0, generateValues("open", 1));
      topic.appendValues(0, generateValues("committed", 1));
      ReaderDriver.waitUntil(
          "the end has aged through several fetches",
          () -> driver.reader.listEndOffsets().getFirst().ageMillis() > 3000);
      assertThat(driver.reader.listEndOffsets().getFirst().awaitsTransaction()).isTrue();

      producer.abortTransaction();
      driver.readToOffset(0, 4);
      ReaderDriver.waitUntil(
          "the end is current",
          () -> driver.reader.listEndOffsets().equals(List.of(new EndOffset(0, 4, 0))));
    }
  }

  @ParameterizedTest
  @CsvSource({"direct,true", "consumer,false"})
  void loadsTableRowBehindOpenTransaction(String readerName, String isBounded) throws Exception {
    topic.createTopic(1);
    topic.appendValues(0, List.of("before"));
    try (var producer = createTransactionalProducer("open")) {
      producer.beginTransaction();
      topic.appendValues(producer, 0, List.of("open"));
      topic.appendValues(0, List.of("committed"));
      try (ReaderDriver driver =
          new ReaderDriver(
              TestTopic.createTable(topic.getLocation(), readerName, "bounded", isBounded))) {
        driver.readRecords(0, 1);
        ReaderDriver.waitUntil(
            "the reader has observed the transaction",
            () -> driver.reader.listEndOffsets().stream().allMatch(EndOffset::awaitsTransaction));
        assertThat(driver.reader.readRecords(0, 1_000, driver.getCollector(0)))
            .isEqualTo(ReadStatus.FETCHING);

        producer.abortTransaction();
        // A transaction that begins after the load does not delay it.
        producer.beginTransaction();
        topic.appendValues(producer, 0, List.of("later"));
        assertThat(driver.readToOffset(0, 4)).containsExactly("0=before", "2=committed");
        producer.abortTransaction();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"direct,false", "consumer,true"})
  void tableLoadAwaitsOpenTransactionOnlyBeforeCommittedRow(String readerName, String isBounded)
      throws Exception {
    topic.createTopic(1);
    var table = TestTopic.createTable(topic.getLocation(), readerName, "bounded", isBounded);
    try (var openProducer = createTransactionalProducer("open");
        var producer = createTransactionalProducer("other")) {
      producer.beginTransaction();
      topic.appendValues(producer, 0, List.of("before"));
      openProducer.beginTransaction();
      // These batches need several fetches.
      for (int index = 0; index < 3; index++)
        topic.appendValues(openProducer, 0, List.of("x".repeat(600_000)));
      producer.commitTransaction();
      producer.beginTransaction();
      topic.appendValues(producer, 0, List.of("aborted"));
      producer.abortTransaction();
      producer.beginTransaction();
      topic.appendValues(producer, 0, List.of("later"));
      try (ReaderDriver driver = new ReaderDriver(table)) {
        assertThat(driver.readToOffset(0, 1)).containsExactly("0=before");
      }

      producer.commitTransaction();
      // This append completes only after the commit marker is written.
      producer.beginTransaction();
      topic.appendValues(producer, 0, List.of("open"));
      try (ReaderDriver driver = new ReaderDriver(table)) {
        driver.readRecords(0, 1);
        ReaderDriver.waitUntil(
            "the reader has observed the transaction",
            () -> driver.reader.listEndOffsets().stream().allMatch(EndOffset::awaitsTransaction));
        assertThat(driver.reader.readRecords(0, 1_000, driver.getCollector(0)))
            .isEqualTo(ReadStatus.FETCHING);
        openProducer.abortTransaction();
        assertThat(driver.readToOffset(0, 9)).containsExactly("0=before", "7=later");
      }
      producer.abortTransaction();
    }
  }

  @Test
  void tableLoadAwaitsRowBetweenBatchesOfOneOpenTransaction() throws Exception {
    topic.createTopic(1);
    var table = TestTopic.createTable(topic.getLocation(), "direct", "bounded", "false");
    try (var openProducer = createTransactionalProducer("open");
        var producer = topic.createProducer(Map.of())) {
      openProducer.beginTransaction();
      // The first fetch ends before the committed row.
      for (int index = 0; index < 3; index++)
        topic.appendValues(openProducer, 0, List.of("x".repeat(600_000)));
      topic.appendValues(producer, 0, List.of("committed"));
      topic.appendValues(openProducer, 0, List.of("open"));
      try (ReaderDriver driver = new ReaderDriver(table)) {
        ReaderDriver.waitUntil(
            "the reader has observed the transaction",
            () -> driver.reader.listEndOffsets().stream().anyMatch(EndOffset::awaitsTransaction));
        assertThat(driver.reader.readRecords(0, 1_000, driver.getCollector(0)))
            .isEqualTo(ReadStatus.FETCHING);
        openProducer.abortTransaction();
        assertThat(driver.readToOffset(0, 6)).containsExactly("3=committed");
      }
    }
  }

  /** The committed row lies in a range that the search first skips. */
  @Test
  void findsCommittedEndAmongAlternatingOpenTransactions() throws Exception {
    topic.createTopic(2);
    var table = TestTopic.createTable(topic.getLocation(), "direct", "bounded", "false");
    try (var first = createTransactionalProducer("first");
        var second = createTransactionalProducer("second");
        var committer = createTransactionalProducer("committer")) {
      for (var producer : List.of(first, second, committer)) producer.beginTransaction();
      for (int index = 0; index < 40; index++) {
        for (int partition = 0; partition < 2; partition++)
          topic.appendValues(
              index % 2 == 0 ? first : second, partition, List.of("x".repeat(400_000)));
        if (index != 27) continue;
        topic.appendValues(committer, 1, List.of("committed"));
        committer.commitTransaction();
      }
      assertThat(table.fetchEndOffsets(table.discoverPartitions(List.of())))
          .contains(Map.of(0, 0L, 1, 42L));
    }
  }

  /** The consumer's own fetch uses the principal's quota up before a marker is fetched again. */
  @Test
  void passesTransactionMarkerUnderQuota() throws Exception {
    topic.createTopic(1);
    List<String> expectedRecords = new ArrayList<>();
    try (var producer = topic.createProducer(Map.of("transactional.id", topic.name))) {
      producer.initTransactions();
      for (int recordCount : List.of(1, 1500)) {
        producer.beginTransaction();
        expectedRecords.addAll(
            topic.appendValues(producer, 0, generateValues("v".repeat(1000), recordCount)));
        producer.commitTransaction();
      }
    }
    setFetchQuota(ClientQuotaEntity.USER, "ANONYMOUS", 150_000.0);
    try (ReaderDriver driver = new ReaderDriver(topic.createUnboundedSource("consumer"))) {
      ReaderDriver.waitUntil(
          "the record after the marker is read", () -> driver.pollRecords(0).size() >= 2);
      assertThat(driver.getCollector(0).records)
          .startsWith(expectedRecords.get(0), expectedRecords.get(1));
    } finally {
      setFetchQuota(ClientQuotaEntity.USER, "ANONYMOUS", null);
    }
  }

  @ParameterizedTest
  @CsvSource({"direct,zstd", "direct,snappy", "consumer,zstd"})
  void waitsForSpaceToUnpackCodec(String readerName, String codecName) throws Exception {
    topic.createTopic(1);
    List<String> expectedRecords;
    try (var producer = topic.createProducer(Map.of("compression.type", codecName))) {
      expectedRecords = topic.appendValues(producer, 0, generateValues("value", 10));
    }
    AtomicLong freeBytes = new AtomicLong();
    InputMemory memory = new InputMemory(12 << 20, new NativeCodecs(_ -> freeBytes.get()));
    try (ReaderDriver driver =
        new ReaderDriver((KafkaSource<String>) topic.createUnboundedSource(readerName), memory)) {
      ReaderDriver.waitUntil(
          "the full disk is reported",
          () -> {
            assertThat(driver.pollRecords(0)).isEmpty();
            return driver.reader.findOutage().orElse("").contains("library cannot be unpacked");
          });
      assertThatThrownBy(() -> memory.codecs.loadAwaitedCodecs(topic.name))
          .hasMessageContaining(codecName);
      memory.codecs.loadAwaitedCodecs("other-topic");
      freeBytes.set(Long.MAX_VALUE);
      assertThat(driver.readToOffset(0, 10)).isEqualTo(expectedRecords);
    }
  }

  /**
   * A broker before Kafka 4 may lose records in a crash and append others in the same epoch. Here
   * the batch is replaced in the file, because this broker would begin a new epoch.
   */
  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void haltsOnBatchThatWasReplacedWithinItsEpoch(String readerName) throws Exception {
    topic.createTopic(1).appendValues(0, List.of("old"));
    Source<String> source = topic.createUnboundedSource(readerName);
    Source<String> boundedSource = topic.createBoundedSource(readerName);
    List<PartitionPosition> boundedPositions = boundedSource.discoverPartitions(List.of());
    List<PartitionPosition> latestPositions =
        TestTopic.createSource(topic.getLocation() + "?start=latest", readerName)
            .discoverPartitions(List.of());
    List<PartitionPosition> readPositions;
    try (ReaderDriver driver = new ReaderDriver(source)) {
      driver.readToOffset(0, 1);
      readPositions = List.of(driver.reader.getPosition(0));
    }
    MemoryRecords replacement =
        MemoryRecords.withRecords(
            0,
            Compression.NONE,
            0,
            new SimpleRecord(1, "key".getBytes(UTF_8), "new".getBytes(UTF_8)));
    try (FileChannel channel = FileChannel.open(getLogFile(), StandardOpenOption.WRITE)) {
      assertThat(channel.size()).isEqualTo(replacement.sizeInBytes());
      channel.write(replacement.buffer(), 0);
    }
    topic.appendValues(0, List.of("later"));

    try (ReaderDriver resumed = new ReaderDriver(source, readPositions);
        ReaderDriver latest = new ReaderDriver(source, latestPositions);
        ReaderDriver bounded = new ReaderDriver(boundedSource, boundedPositions)) {
      for (ReaderDriver driver : List.of(resumed, latest, bounded))
        assertHalts(() -> driver.readRecords(0, 1), "truncated below offset=1");
    }
  }

  /**
   * The second transaction holds the position before the marker of the first. The position is then
   * edited as if it had been read from a log whose marker has the other outcome.
   */
  @ParameterizedTest
  @CsvSource({"direct,true", "direct,false", "consumer,true", "consumer,false"})
  void haltsIfTransactionBeforePositionHasAnotherOutcome(String readerName, boolean isCommitted)
      throws Exception {
    topic.createTopic(1);
    Source<String> source = topic.createUnboundedSource(readerName);
    PartitionPosition position;
    try (var first = topic.createProducer(Map.of("transactional.id", topic.name + "-1"));
        var second = topic.createProducer(Map.of("transactional.id", topic.name + "-2"));
        ReaderDriver driver = new ReaderDriver(source)) {
      for (var producer : List.of(first, second)) {
        producer.initTransactions();
        producer.beginTransaction();
        topic.appendValues(producer, 0, List.of("value"));
      }
      if (isCommitted) first.commitTransaction();
      else first.abortTransaction();
      driver.readToOffset(0, 1);
      position = driver.reader.getPosition(0);
      second.commitTransaction();
    }
    KafkaPosition saved = KafkaPosition.decodePosition(position);
    BatchId batch = saved.lastBatch();
    assertThat(batch.abortedProducerIds()).hasSize(isCommitted ? 0 : 1);
    BatchId otherBatch =
        new BatchId(batch.leaderEpoch(), batch.checksum(), isCommitted ? Set.of(0L) : Set.of());
    PartitionPosition secondVersion =
        new PartitionPosition(
            0, 1, false, position.details().replaceFirst("kafka3 \\S+ \\S+", "kafka2"));

    for (PartitionPosition intact : List.of(position, secondVersion)) {
      try (ReaderDriver driver = new ReaderDriver(source, List.of(intact))) {
        assertThat(driver.readToOffset(0, 4)).containsExactly("1=value");
      }
    }
    try (ReaderDriver driver =
        new ReaderDriver(source, List.of(saved.withOffset(1, otherBatch).encodePosition(false)))) {
      assertHalts(() -> driver.readRecords(0, 1), "below offset=1 has another outcome");
    }
  }

  @ParameterizedTest
  @CsvSource({"direct,true", "direct,false", "consumer,true", "consumer,false"})
  void haltsTableIfTransactionBeforePositionHasAnotherOutcome(
      String readerName, boolean isCommitted) throws Exception {
    topic.createTopic(1);
    Source<String> table = TestTopic.createTable(topic.getLocation(), readerName);
    PartitionPosition read;
    try (var first = topic.createProducer(Map.of("transactional.id", topic.name + "-1"));
        var second = topic.createProducer(Map.of("transactional.id", topic.name + "-2"));
        ReaderDriver driver = new ReaderDriver(table)) {
      for (var producer : List.of(first, second)) {
        producer.initTransactions();
        producer.beginTransaction();
        topic.appendValues(producer, 0, List.of("value"));
        if (producer.equals(first)) topic.appendValues(0, List.of("plain"));
      }
      if (isCommitted) first.commitTransaction();
      else first.abortTransaction();
      driver.readToOffset(0, 2);
      read = driver.reader.getPosition(0);
      second.commitTransaction();
      driver.readToOffset(0, 5);
      assertThat(driver.reader.getPosition(0).details()).doesNotContain("/");
    }
    TablePosition saved = TablePosition.decodePosition(read);
    KafkaPosition position = KafkaPosition.decodePosition(saved.logPosition());
    BatchId batch = position.lastBatch();
    var open = batch.openTransactions().transactionsByProducerId();
    assertThat(open.values()).containsExactly(new OpenTransactions.Transaction(1, !isCommitted));
    long producerId = open.keySet().iterator().next();

    // Replicas may differ in their aborted transactions by compaction alone.
    var compacted =
        Map.of(
            producerId,
            open.get(producerId),
            Long.MAX_VALUE,
            new OpenTransactions.Transaction(1, true));
    try (ReaderDriver driver = openTable(table, position, Set.of(Long.MAX_VALUE), compacted)) {
      assertThat(driver.readRecords(0, 1)).containsExactly("2=value");
    }
    var other = Map.of(producerId, new OpenTransactions.Transaction(1, isCommitted));
    try (ReaderDriver driver =
        openTable(table, position, isCommitted ? Set.of(producerId) : Set.of(), other)) {
      assertHalts(() -> driver.readRecords(0, 1), "below offset=2 has another outcome");
    }
  }

  private static ReaderDriver openTable(
      Source<String> table,
      KafkaPosition saved,
      Set<Long> abortedIds,
      Map<Long, OpenTransactions.Transaction> open)
      throws IOException {
    BatchId batch =
        new BatchId(
            saved.leaderEpoch(),
            saved.lastBatch().checksum(),
            abortedIds,
            new OpenTransactions(open));
    PartitionPosition position = saved.withOffset(saved.offset(), batch).encodePosition(false);
    return new ReaderDriver(
        table, List.of(TablePosition.createStart(position, true).encodePosition(false)));
  }

  @Test
  void reportsBatchWhoseLengthExceedsTheLog() throws Exception {
    topic.createTopic(1).appendValues(0, List.of("intact"));
    long batchIndex = Files.size(getLogFile());
    topic.appendValues(0, List.of("damaged"));
    topic.appendValues(0, List.of("later"));
    try (FileChannel channel = FileChannel.open(getLogFile(), StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {1}), batchIndex + 9); // Adds 64 KiB to the length.
    }
    try (ReaderDriver direct = new ReaderDriver(topic.createUnboundedSource("direct"));
        ReaderDriver consumer = new ReaderDriver(topic.createUnboundedSource("consumer"))) {
      for (ReaderDriver driver : List.of(direct, consumer)) {
        ReaderDriver.waitUntil(
            "the batch is reported",
            () ->
                driver.pollRecords(0).equals(List.of("0=intact"))
                    && driver
                        .reader
                        .findOutage()
                        .orElse("")
                        .contains("partition=0: the leader returns no record batch at offset=1"));
      }
    }
  }

  @Test
  void reopensWithCachedMetadataAndReplacesItWhenItLacksAPartition() throws Exception {
    List<String> expectedRecords =
        topic.createTopic(1).appendValues(0, generateValues("first", 10));
    Source<String> source = topic.createUnboundedSource("direct");
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    TopicIdentity identity = KafkaPosition.decodePosition(positions.getFirst()).topic();
    KafkaLocation location = KafkaLocation.parseLocation(topic.getLocation());
    List<MetadataCache.Entry> entries = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      try (ReaderDriver driver = new ReaderDriver(source, positions)) {
        assertThat(driver.readToOffset(0, 10)).isEqualTo(expectedRecords);
      }
      entries.add(MetadataCache.PROCESS.findEntry(location, identity, Long.MIN_VALUE));
    }
    assertThat(entries).doesNotContainNull().containsOnly(entries.getFirst());

    admin.createPartitions(Map.of(topic.name, NewPartitions.increaseTo(2))).all().get();
    topic.waitForDescription(description -> description.partitions().size() == 2);
    List<String> addedRecords = topic.appendValues(1, generateValues("second", 10));
    try (ReaderDriver driver = new ReaderDriver(source, source.discoverPartitions(positions))) {
      assertThat(driver.readToOffset(1, 10)).isEqualTo(addedRecords);
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void readsEveryCompressionTypeAndResumesInsideBatches(String readerName) throws Exception {
    topic.createTopic(1);
    List<String> expectedRecords = new ArrayList<>();
    for (String compression : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
      try (KafkaProducer<String, String> producer =
          topic.createProducer(Map.of("compression.type", compression, "batch.size", 200_000))) {
        expectedRecords.addAll(topic.appendValues(producer, 0, generateValues(compression, 9_000)));
      }
    }
    Source<String> source = topic.createBoundedSource(readerName);
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    List<String> records = new ArrayList<>();
    while (records.size() < expectedRecords.size()) {
      try (ReaderDriver driver = new ReaderDriver(source, source.discoverPartitions(positions))) {
        records.addAll(
            driver.readRecords(0, Math.min(7_777, expectedRecords.size() - records.size())));
        positions = List.of(driver.reader.getPosition(0));
        assertThat(positions.getFirst().offset()).isEqualTo(records.size());
      }
    }
    assertThat(records).isEqualTo(expectedRecords);
    assertThat(positions.getFirst().isFinished()).isTrue();
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void boundedInputKeepsTheEndOffsetsAndPartitionsOfItsFirstStart(String readerName)
      throws Exception {
    List<String> expectedRecords = topic.createTopic(2).appendValues(0, generateValues("old", 10));
    Source<String> source = topic.createBoundedSource(readerName);
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    topic.appendValues(0, generateValues("new", 10));
    topic.appendValues(1, generateValues("new", 10));
    addPartitions(3);
    assertThat(source.discoverPartitions(positions)).isEqualTo(positions);
    try (ReaderDriver driver = new ReaderDriver(source, positions)) {
      assertThat(driver.readToEnd(0)).isEqualTo(expectedRecords);
      assertThat(driver.readToEnd(1)).isEmpty();
      assertThat(driver.reader.getPosition(0).offset()).isEqualTo(10);
      assertThat(driver.reader.getPosition(1).isFinished()).isTrue();
    }
    assertHalts(
        () -> topic.createUnboundedSource(readerName).discoverPartitions(positions), "--bounded");
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void readsOnlyCommittedRecordsAndAdvancesToTheLastStableOffset(String readerName)
      throws Exception {
    topic.createTopic(1);
    try (KafkaProducer<String, String> first = createTransactionalProducer("first");
        KafkaProducer<String, String> second = createTransactionalProducer("second");
        ReaderDriver driver = new ReaderDriver(topic.createUnboundedSource(readerName))) {
      assertThat(driver.readToOffset(0, 0)).isEmpty();
      topic.appendValues(0, List.of("plain"));
      first.beginTransaction();
      second.beginTransaction();
      topic.appendValues(first, 0, List.of("committed-1"));
      topic.appendValues(second, 0, List.of("aborted-1"));
      topic.appendValues(first, 0, List.of("committed-2"));
      assertThat(driver.readToOffset(0, 1)).containsExactly("0=plain");
      Source<String> boundedSource = topic.createBoundedSource(readerName);
      List<PartitionPosition> boundedPositions = boundedSource.discoverPartitions(List.of());

      second.abortTransaction();
      first.commitTransaction();
      assertThat(driver.readToOffset(0, 6)).hasSize(3);
      second.beginTransaction();
      topic.appendValues(second, 0, List.of("committed-3"));
      second.commitTransaction();
      second.beginTransaction();
      topic.appendValues(second, 0, List.of("aborted-2", "aborted-3"));
      second.abortTransaction();
      List<String> expectedRecords =
          List.of("0=plain", "1=committed-1", "3=committed-2", "6=committed-3");
      assertThat(driver.readToOffset(0, 11)).isEqualTo(expectedRecords);

      try (ReaderDriver bounded = new ReaderDriver(boundedSource, boundedPositions)) {
        assertThat(bounded.readToEnd(0)).containsExactly("0=plain");
      }
      PartitionPosition position;
      try (ReaderDriver bounded = new ReaderDriver(boundedSource)) {
        bounded.readRecords(0, 2);
        position = bounded.reader.getPosition(0);
      }
      try (ReaderDriver resumed = new ReaderDriver(boundedSource, List.of(position))) {
        assertThat(resumed.readToEnd(0)).isEqualTo(expectedRecords.subList(2, 4));
        assertThat(resumed.reader.getPosition(0).offset()).isEqualTo(11);
      }
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void reportsNullAndUndecodableValuesAsInvalid(String readerName) throws Exception {
    topic.createTopic(1).appendValues(0, Arrays.asList(null, "bad", "", "{\"text\":\"é\"}"));
    try (ReaderDriver driver = new ReaderDriver(topic.createBoundedSource(readerName))) {
      assertThat(driver.readToEnd(0))
          .containsExactly(
              "0!the record value is null", "1!the text is bad", "2=", "3={\"text\":\"é\"}");
    }
    Source<String> jsonSource =
        createSource(topic.getLocation(), readerName, "bounded", "true", "input-format", "json");
    try (ReaderDriver driver = new ReaderDriver(jsonSource)) {
      assertThat(driver.readToEnd(0))
          .map(record -> record.replaceAll("!.*", "!"))
          .containsExactly("0!", "1!", "2!", "3=é");
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void unreadPartitionNeitherStarvesOthersNorIsBufferedWhole(String readerName) throws Exception {
    topic.createTopic(32);
    Random random = new Random(1);
    List<List<String>> expectedRecords = new ArrayList<>();
    try (KafkaProducer<String, String> producer = topic.createProducer(Map.of())) {
      for (int valueBytes : new int[] {1_000, 700_000, 300_000}) { // Two exceed the fetch size.
        List<String> values =
            Stream.generate(() -> generateText(random, valueBytes))
                .limit(6_000_000 / valueBytes)
                .toList();
        expectedRecords.add(topic.appendValues(producer, expectedRecords.size(), values));
      }
    }
    try (ReaderDriver driver = new ReaderDriver(topic.createUnboundedSource(readerName))) {
      for (int partition : new int[] {2, 1}) {
        List<String> expected = expectedRecords.get(partition);
        assertThat(driver.readToOffset(partition, expected.size())).isEqualTo(expected);
      }
      // If the reader had buffered all of partition 0, it would not miss these records.
      deleteRecords(0, 5_000);
      assertHalts(() -> driver.readToOffset(0, 6_000), "was deleted");
      List<String> records = driver.getCollector(0).records;
      assertThat(records).isEqualTo(expectedRecords.getFirst().subList(0, records.size()));
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void refusedRecordStaysAtThePosition(String readerName) throws Exception {
    topic.createTopic(1).appendValues(0, List.of("a", "bad", "c"));
    try (ReaderDriver driver = new ReaderDriver(topic.createBoundedSource(readerName))) {
      driver.readRecords(0, 1);
      RecordCollector refusingCollector = new RecordCollector();
      refusingCollector.maxRecordCount = 0;
      assertThat(driver.reader.readRecords(0, 10, refusingCollector))
          .isIn(ReadStatus.AVAILABLE, ReadStatus.FETCHING);
      assertThat(driver.reader.getPosition(0).offset()).isEqualTo(1);
      assertThat(driver.readToEnd(0)).containsExactly("0=a", "1!the text is bad", "2=c");
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void readsNewPartitionFromOffsetZero(String readerName) throws Exception {
    Source<String> source = topic.createTopic(1).createUnboundedSource(readerName);
    List<PartitionPosition> savedPositions = source.discoverPartitions(List.of());
    addPartitions(3);
    List<String> expectedRecords = topic.appendValues(1, List.of("a", "b"));
    topic.appendValues(2, List.of("a", "b"));
    deleteRecords(2, 1);
    List<PartitionPosition> positions = source.discoverPartitions(savedPositions);
    assertThat(positions).hasSize(3).startsWith(savedPositions.getFirst());
    try (ReaderDriver intact = new ReaderDriver(source, List.of(positions.get(1)));
        ReaderDriver trimmed = new ReaderDriver(source, List.of(positions.get(2)))) {
      assertThat(intact.readToOffset(1, 2)).isEqualTo(expectedRecords);
      assertHalts(() -> trimmed.readUntilFailure(2), "offset=0 was deleted");
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void haltsOnlyIfAnUnreadOffsetWasDeleted(String readerName) throws Exception {
    List<String> records = topic.createTopic(1).appendValues(0, generateValues("value", 10));
    Source<String> source = topic.createBoundedSource(readerName);
    List<PartitionPosition> positions;
    try (ReaderDriver driver = new ReaderDriver(source)) {
      driver.readRecords(0, 4);
      positions = List.of(driver.reader.getPosition(0));
    }
    deleteRecords(0, 4);
    try (ReaderDriver resumed = new ReaderDriver(source, positions);
        ReaderDriver started = new ReaderDriver(source)) {
      assertThat(resumed.readToEnd(0)).isEqualTo(records.subList(4, 10));
      assertThat(started.readToEnd(0)).isEqualTo(records.subList(4, 10));
    }
    deleteRecords(0, 5);
    try (ReaderDriver driver = new ReaderDriver(source, positions)) {
      assertHalts(() -> driver.readUntilFailure(0), "partition=0: offset=4 was deleted");
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void haltsOnCorruptBatch(String readerName) throws Exception {
    topic.createTopic(1).appendValues(0, List.of("intact"));
    topic.appendValues(0, List.of("damaged"));
    try (FileChannel channel = FileChannel.open(getLogFile(), StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {'X'}), channel.size() - 3);
    }
    topic.appendValues(0, List.of("later"));
    try (ReaderDriver driver = new ReaderDriver(topic.createBoundedSource(readerName))) {
      assertHalts(() -> driver.readToEnd(0), "corrupt");
      assertHalts(() -> driver.readToEnd(0), "corrupt");
      assertThat(driver.getCollector(0).records).isSubsetOf("0=intact");
      assertThat(driver.reader.getPosition(0).offset()).isLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void haltsOnRecreatedTopicWithoutReadingIt(String readerName) throws Exception {
    List<String> records = topic.createTopic(1).appendValues(0, generateValues("old", 3));
    Source<String> source = topic.createUnboundedSource(readerName);
    try (ReaderDriver running = new ReaderDriver(source)) {
      running.readToOffset(0, 3);
      List<PartitionPosition> positions = List.of(running.reader.getPosition(0));
      topic.deleteTopic();
      topic.createTopic(1).appendValues(0, generateValues("new", 10));
      try (ReaderDriver resumed = new ReaderDriver(source, positions)) {
        assertHalts(() -> source.discoverPartitions(positions), "was recreated");
        assertHalts(() -> resumed.readUntilFailure(0), "was recreated");
        assertThat(resumed.getCollector(0).records).isEmpty();
      }
      assertThatThrownBy(() -> running.readUntilFailure(0))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageMatching(".*(was recreated|was deleted).*");
      assertThat(running.getCollector(0).records).isEqualTo(records);
    }
  }

  @Test
  void haltsOnMissingTopicAndNeverCreatesIt() throws Exception {
    Source<String> source = topic.createTopic(1).createUnboundedSource("direct");
    try (ReaderDriver direct = new ReaderDriver(source);
        ReaderDriver consumer = new ReaderDriver(topic.createUnboundedSource("consumer"))) {
      direct.readToOffset(0, 0);
      consumer.readToOffset(0, 0);
      topic.deleteTopic();
      assertHalts(() -> direct.readUntilFailure(0), "was deleted");
      assertHalts(() -> consumer.readUntilFailure(0), "was deleted");
    }
    assertHalts(() -> source.discoverPartitions(List.of()), topic.name + " does not exist");
    assertThat(admin.listTopics().names().get()).doesNotContain(topic.name);
  }

  @Test
  void haltsOnCompactedTopic() throws Exception {
    topic.createTopic(1);
    Source<String> source = topic.createUnboundedSource("direct");
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    setTopicConfig("cleanup.policy", "delete,compact");
    addPartitions(2); // The broker applies metadata changes in order.
    assertHalts(() -> source.discoverPartitions(positions), "is compacted");
    assertHalts(() -> source.discoverPartitions(List.of()), "is compacted");
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void haltsOnRecordsThatWereCompactedWhileStopped(String readerName) throws Exception {
    topic.createTopic(1).appendValues(0, generateValues("read", 3));
    Source<String> source = topic.createUnboundedSource(readerName);
    List<PartitionPosition> positions;
    try (ReaderDriver driver = new ReaderDriver(source)) {
      driver.readToOffset(0, 3);
      positions = List.of(driver.reader.getPosition(0));
    }
    topic.appendValues(0, generateValues("unread", 10));
    setTopicConfig("min.cleanable.dirty.ratio", "0");
    setTopicConfig("segment.ms", "1");
    setTopicConfig("cleanup.policy", "compact");
    TopicPartition partition = new TopicPartition(topic.name, 0);
    OffsetSpec firstRecord = OffsetSpec.forTimestamp(0);
    long firstOffset = 0;
    for (int attempt = 0; attempt < 500 && firstOffset <= 3; attempt++) {
      topic.appendValues(0, List.of("starts a segment"));
      Thread.sleep(100);
      firstOffset =
          admin.listOffsets(Map.of(partition, firstRecord)).all().get().get(partition).offset();
    }
    assertThat(firstOffset).isGreaterThan(3);
    setTopicConfig("cleanup.policy", "delete");
    try (ReaderDriver driver = new ReaderDriver(source, positions)) {
      assertHalts(() -> driver.readRecords(0, 1), "partition=0: offset=3 is missing");
      assertThat(driver.reader.getPosition(0).offset()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void namesTheSchemaRegistryPrefix(String readerName) throws Exception {
    topic.createTopic(1).appendValues(0, List.of("\0\0\0\0\7{\"text\":\"a\"}", "not JSON"));
    Source<String> source =
        createSource(topic.getLocation(), readerName, "bounded", "true", "input-format", "json");
    try (ReaderDriver driver = new ReaderDriver(source)) {
      List<String> records = driver.readToEnd(0);
      assertThat(records.get(0)).contains("0!", "Schema Registry prefix (schema id 7)");
      assertThat(records.get(1)).startsWith("1!").doesNotContain("Schema Registry");
    }
  }

  @Test
  void haltsOnPositionsOfAnotherInput() throws Exception {
    Source<String> source = topic.createTopic(1).createUnboundedSource("direct");
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    Source<String> otherSource =
        new TestTopic(cluster.getBootstrapServers(), admin)
            .createTopic(1)
            .createUnboundedSource("direct");
    assertHalts(() -> otherSource.discoverPartitions(positions), "has read topic " + topic.name);
    Uuid topicId = KafkaPosition.decodePosition(positions.getFirst()).topic().topicId();
    PartitionPosition otherClusterPosition =
        KafkaPosition.createUnbounded(new TopicIdentity("other id", topic.name, topicId), 0, 0, -1)
            .encodePosition(false);
    assertHalts(
        () -> source.discoverPartitions(List.of(otherClusterPosition)), "Kafka cluster other id");
    assertHalts(
        () -> source.discoverPartitions(List.of(new PartitionPosition(0, 0, false, "1 file"))),
        "not a Kafka position");
  }

  static void assertHalts(ThrowingCallable action, String expectedText) {
    assertThatThrownBy(action)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining("\n");
  }

  private KafkaProducer<String, String> createTransactionalProducer(String suffix) {
    KafkaProducer<String, String> producer =
        topic.createProducer(
            Map.of("transactional.id", topic.name + suffix, "compression.type", "lz4"));
    producer.initTransactions();
    return producer;
  }

  private Path getLogFile() {
    return cluster
        .getBroker(0)
        .getDataDirectory()
        .resolve(topic.name + "-0/" + "0".repeat(20) + ".log");
  }

  private static void setFetchQuota(
      String entityType, String entityName, @Nullable Double bytesPerSecond) throws Exception {
    ClientQuotaAlteration alteration =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(entityType, entityName)),
            List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond)));
    admin.alterClientQuotas(List.of(alteration)).all().get();
  }

  private void setTopicConfig(String name, String value) throws Exception {
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
  }

  private void addPartitions(int partitionCount) throws Exception {
    admin
        .createPartitions(Map.of(topic.name, NewPartitions.increaseTo(partitionCount)))
        .all()
        .get();
    topic.waitForDescription(description -> description.partitions().size() == partitionCount);
  }

  private void deleteRecords(int partition, long offset) throws Exception {
    TopicPartition topicPartition = new TopicPartition(topic.name, partition);
    admin.deleteRecords(Map.of(topicPartition, RecordsToDelete.beforeOffset(offset))).all().get();
  }

  private static String generateText(Random random, int length) {
    byte[] bytes = new byte[length * 3 / 4];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
