package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both readers in a process whose heap is far smaller than one batch of each partition. */
final class KafkaSourceMemoryTest {
  private static final int HEAP_MEBIBYTES = 96;
  private static final int RECORD_COUNT = 30;
  private static final Map<String, TestTopic> TOPICS_BY_SHAPE = new HashMap<>();

  @TempDir private static Path directory;
  private static KafkaCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory)
            .addProperties(Map.of("message.max.bytes", Integer.toString(64 << 20)))
            .start();
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  /** Each partition is one batch, of 30 times {@code valueBytes}. */
  @ParameterizedTest
  @CsvSource({
    "direct,   zstd, 100000,  40,  1",
    "consumer, zstd, 100000,  40,  1",
    "direct,   zstd, 100000, 400, 40",
    "consumer, zstd, 100000, 400, 40",
    "direct,   lz4,  300000,  20, 20",
    "consumer, lz4,  300000,  20, 20",
    "direct,   none, 100000,  40, 20",
  })
  void readsLargeBatchesOfManyPartitions(
      String readerName, String compression, int valueBytes, int partitionCount, int readerCount)
      throws Exception {
    TestTopic topic = getTopic(compression, valueBytes, partitionCount);
    assertThat(readInSmallHeap(topic, readerName, readerCount))
        .contains("record_count=" + RECORD_COUNT * partitionCount + "\n");
  }

  @ParameterizedTest
  @CsvSource({
    "direct,   zstd, 1000000, partition=0: the decompressed record batch at offset=0",
    "direct,   none, 1000000, partition=0 offset=0: a stored record batch",
    "consumer, zstd, 13000000, partition=0: the record at offset=0",
  })
  void refusesInputAboveTheLimit(
      String readerName, String compression, int valueBytes, String expectedText) throws Exception {
    assertThat(readInSmallHeap(getTopic(compression, valueBytes, 1), readerName, 1))
        .contains("JobHaltedException", expectedText, "exceeds the limit of 12 MiB", "-Xmx");
  }

  @ParameterizedTest
  @CsvSource({"direct, zstd", "consumer, zstd", "consumer, gzip"})
  void refusesRecordLargerThanHeap(String readerName, String compression) throws Exception {
    TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin).createTopic(1);
    int valueBytes = (HEAP_MEBIBYTES + 1) << 20;
    try (KafkaProducer<String, String> producer =
        topic.createProducer(
            Map.of(
                "compression.type", compression,
                "buffer.memory", 2 * valueBytes,
                "max.request.size", 2 * valueBytes))) {
      for (String value : List.of(PacedReaders.formatPrefix(0, 0), "x".repeat(valueBytes)))
        producer.send(new ProducerRecord<>(topic.name, 0, null, value)).get();
    }
    assertThat(readInSmallHeap(topic, readerName, 1))
        .contains("JobHaltedException", "partition=0", "offset=1", "exceeds the limit of 12 MiB");
  }

  private static String readInSmallHeap(TestTopic topic, String readerName, int readerCount)
      throws Exception {
    Path logFile = Files.createTempFile(directory, "reader", ".log");
    // The batches compress so well that the consumer would wait for more bytes in each fetch.
    Path configFile =
        Files.writeString(directory.resolve("client.properties"), "fetch.min.bytes=1");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_MEBIBYTES + "m",
                "-XX:+UseG1GC",
                "-XX:+ExitOnOutOfMemoryError",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                "-cp",
                System.getProperty("java.class.path"),
                PacedReaders.class.getName(),
                topic.getLocation(),
                readerName,
                Integer.toString(readerCount),
                configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("the readers have ended").isTrue();
      return Files.readString(logFile);
    } finally {
      process.destroyForcibly();
    }
  }

  private static TestTopic getTopic(String compression, int valueBytes, int partitionCount)
      throws Exception {
    String shape = compression + " " + valueBytes + " " + partitionCount;
    TestTopic topic = TOPICS_BY_SHAPE.get(shape);
    if (topic != null) return topic;
    topic = new TestTopic(cluster.getBootstrapServers(), admin).createTopic(partitionCount);
    String padding = "x".repeat(valueBytes);
    try (KafkaProducer<String, String> producer =
        topic.createProducer(
            Map.of(
                "compression.type",
                compression,
                "batch.size",
                Math.min(40 << 20, 40 * valueBytes),
                "buffer.memory",
                100 << 20,
                "max.request.size",
                64 << 20,
                "linger.ms",
                60_000,
                "request.timeout.ms",
                30_000))) {
      for (int partition = 0; partition < partitionCount; partition++) {
        for (int offset = 0; offset < RECORD_COUNT; offset++) {
          String value = PacedReaders.formatPrefix(partition, offset) + padding;
          var _ = producer.send(new ProducerRecord<>(topic.name, partition, null, value));
        }
        producer.flush();
      }
    }
    TOPICS_BY_SHAPE.put(shape, topic);
    return topic;
  }
}
