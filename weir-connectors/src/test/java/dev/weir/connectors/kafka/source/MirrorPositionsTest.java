package dev.weir.connectors.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A position continues in a mirror at exactly the same record, or is refused. */
final class MirrorPositionsTest {
  private static final long START_MILLIS = System.currentTimeMillis() - 3_600_000;

  private record Entry(long timestamp, String value) {}

  private static KafkaCluster cluster;
  private static Admin admin;

  private final TestTopic original = new TestTopic(cluster.getBootstrapServers(), admin);
  private final TestTopic mirror = new TestTopic(cluster.getBootstrapServers(), admin);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = KafkaCluster.start(directory);
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void findsEachPositionAmongEqualRecordsAndAbortedTransactions() throws Exception {
    // Runs of 700 records are equal, and every tenth record is late.
    List<Entry> entries =
        IntStream.range(0, 3000)
            .mapToObj(index -> new Entry(START_MILLIS + (index % 10 == 9 ? 0 : index / 700), "x"))
            .toList();
    appendEntries(original.createTopic(1), entries);
    List<Long> mirrorOffsets = new ArrayList<>();
    try (var producer =
        mirror.createTopic(1).createProducer(Map.of("transactional.id", "mirror"))) {
      producer.initTransactions();
      for (int start = 0; start < entries.size(); start += 1000) {
        producer.beginTransaction();
        sendEntries(producer, mirror, entries.subList(start, start + 500));
        producer.abortTransaction();
        producer.beginTransaction();
        mirrorOffsets.addAll(sendEntries(producer, mirror, entries.subList(start, start + 1000)));
        producer.commitTransaction();
      }
    }
    ReaderDriver.waitUntil(
        "the last transaction is stable",
        () -> findStart(mirror, "latest").offset() > mirrorOffsets.getLast());

    assertThat(translateOffset(0)).isZero();
    for (int offset : List.of(1, 10, 700, 701, 1000, 1999, 3000))
      assertThat(translateOffset(offset)).isEqualTo(mirrorOffsets.get(offset - 1) + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "behind, ends before",
    "missing, differ from",
    "repeated, differ from",
    "reordered, differ from",
    "retimed, differ from",
    "deleted, has deleted",
    "original deleted, has no fingerprint"
  })
  void refusesMirrorThatIs(String fault, String expectedMessage) throws Exception {
    List<Entry> entries =
        IntStream.range(0, 2000)
            .mapToObj(index -> new Entry(START_MILLIS + index, "value" + index))
            .toList();
    appendEntries(original.createTopic(1), entries);
    List<Entry> mirrored = new ArrayList<>(entries);
    switch (fault) {
      case "behind" -> mirrored.subList(1499, 2000).clear();
      case "missing" -> mirrored.remove(1400);
      case "repeated" -> mirrored.addAll(1450, entries.subList(1400, 1450));
      case "reordered" -> Collections.swap(mirrored, 1499, 1500);
      case "retimed" ->
          mirrored.replaceAll(entry -> new Entry(entry.timestamp() + 5, entry.value()));
      default -> {}
    }
    appendEntries(mirror.createTopic(1), mirrored);
    if (fault.equals("deleted")) deleteRecords(mirror, 1200);
    if (fault.equals("original deleted")) deleteRecords(original, 1500);

    assertThatThrownBy(() -> translateOffset(1500))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("partition=0 offset=1500", expectedMessage);
  }

  /** The time of record 10 is ahead of all others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void findsPositionInMirrorWithOrWithoutAnEarlyRecordFromTheFuture(int firstMirroredIndex)
      throws Exception {
    List<Entry> entries =
        IntStream.range(0, 3000)
            .mapToObj(
                index ->
                    new Entry(
                        START_MILLIS + (index == 10 ? 1_800_000 : index / 10), "value" + index))
            .toList();
    appendEntries(original.createTopic(1), entries);
    appendEntries(mirror.createTopic(1), entries.subList(firstMirroredIndex, 3000));

    assertThat(translateOffset(2900)).isEqualTo(2900 - firstMirroredIndex);
  }

  @Test
  void findsPositionInSecondCopyOfRecordsWithTheSameTimes() throws Exception {
    List<Entry> entries =
        IntStream.range(0, 4000)
            .mapToObj(index -> new Entry(START_MILLIS + index % 2000, "value" + index % 2000))
            .toList();
    appendEntries(original.createTopic(1), entries);
    appendEntries(mirror.createTopic(1), entries);

    assertThat(translateOffset(3900)).isEqualTo(3900);
  }

  @Test
  void keepsThePositionInTheSameTopicWithoutAFingerprint() throws Exception {
    appendEntries(original.createTopic(1), List.of(new Entry(START_MILLIS, "x")));
    List<PartitionPosition> saved = List.of(findStart(original, "latest"));

    assertThat(original.createUnboundedSource("direct").translatePositions(saved, List.of("")))
        .isEqualTo(saved);
  }

  @Test
  void keepsTheFormatOfStoredFingerprints() throws Exception {
    appendEntries(original.createTopic(1), List.of(new Entry(START_MILLIS, "x")));
    ByteBuffer record = ByteBuffer.allocate(20).putLong(START_MILLIS).putInt(3).putInt(1);
    byte[] digest =
        MessageDigest.getInstance("SHA-256").digest(record.put("keyx".getBytes(UTF_8)).array());

    assertThat(
            original
                .createUnboundedSource("direct")
                .fingerprintPositions(List.of(findStart(original, "latest"))))
        .containsExactly(
            "kafkarecords1 " + START_MILLIS + " 1 " + HexFormat.of().formatHex(digest));
  }

  private long translateOffset(long offset) throws IOException {
    List<PartitionPosition> saved = List.of(findStart(original, "0:" + offset));
    List<String> fingerprints =
        original.createUnboundedSource("direct").fingerprintPositions(saved);
    Source<String> source = mirror.createUnboundedSource("direct");
    List<PartitionPosition> translated = source.translatePositions(saved, fingerprints);
    assertThat(source.discoverPartitions(translated)).isEqualTo(translated);
    return translated.getFirst().offset();
  }

  private static PartitionPosition findStart(TestTopic topic, String start) {
    try {
      return TestTopic.createSource(topic.getLocation() + "?start=" + start, "direct")
          .discoverPartitions(List.of())
          .getFirst();
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  private static void appendEntries(TestTopic topic, List<Entry> entries) throws Exception {
    try (var producer = topic.createProducer(Map.of("compression.type", "lz4"))) {
      sendEntries(producer, topic, entries);
    }
  }

  /** Returns the offsets. */
  private static List<Long> sendEntries(
      KafkaProducer<String, String> producer, TestTopic topic, List<Entry> entries)
      throws Exception {
    var results =
        entries.stream()
            .map(
                entry ->
                    new ProducerRecord<>(topic.name, 0, entry.timestamp(), "key", entry.value()))
            .map(producer::send)
            .toList();
    producer.flush();
    List<Long> offsets = new ArrayList<>();
    for (var result : results) offsets.add(result.get().offset());
    return offsets;
  }

  private static void deleteRecords(TestTopic topic, long endOffset) throws Exception {
    admin
        .deleteRecords(
            Map.of(new TopicPartition(topic.name, 0), RecordsToDelete.beforeOffset(endOffset)))
        .all()
        .get();
  }
}
