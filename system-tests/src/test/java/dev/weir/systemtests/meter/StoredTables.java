package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.MeterCommands.startWeir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.servers.KafkaCluster;
import dev.weir.systemtests.meter.MeterCommands.WeirProcess;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Like {@link StoredJob}, for a {@link TableFixtureJob} whose inputs are Kafka topics. */
final class StoredTables implements AutoCloseable {
  static final String ARCHIVE_NAME = "tables.zip";
  static final int METER_COUNT = 4;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path directory;
  private final KafkaCluster kafka;
  private final Producer<String, String> producer;

  StoredTables(Path directory) throws IOException {
    this.directory = directory;
    kafka = KafkaCluster.start(directory.resolve("kafka"));
    producer =
        new KafkaProducer<>(createClientConfig(), new StringSerializer(), new StringSerializer());
  }

  /** A null {@code tariff} deletes the contract. */
  void writeContract(int meterId, String tariff) throws Exception {
    writeRecord("contracts", meterId, tariff == null ? null : "{\"tariff\":\"" + tariff + "\"}");
  }

  void writeTariff(String tariff, String price) throws Exception {
    writeRecord("tariffs", tariff, "{\"price\":" + price + "}");
  }

  /** Leaves the job's state as the only copy of the tables. */
  void deleteTableRecords() throws Exception {
    RecordsToDelete all = RecordsToDelete.beforeOffset(-1);
    try (Admin admin = Admin.create(createClientConfig())) {
      admin
          .deleteRecords(
              Map.of(
                  new TopicPartition("contracts", 0), all, new TopicPartition("tariffs", 0), all))
          .all()
          .get();
    }
  }

  /** Runs the job on one more reading of each meter, with an energy of 10, and sends SIGTERM. */
  void runRound(int parallelism) throws Exception {
    int expectedRowCount = readTotals().size() + METER_COUNT;
    for (int meterId = 1; meterId <= METER_COUNT; meterId++) {
      writeRecord("readings", meterId, "{\"meter_id\":%d,\"energy\":10}".formatted(meterId));
    }
    try (WeirProcess job =
        startWeir(
            "run",
            TableFixtureJob.NAME,
            List.of("readings", "contracts", "tariffs").stream()
                .map(topic -> "--%s=kafka://%s/%1$s".formatted(topic, kafka.getBootstrapServers()))
                .toList(),
            "--output=" + directory.resolve("output"),
            "--directory=" + directory.resolve("state"),
            "--checkpoint-interval=200ms",
            "--parallelism=" + parallelism)) {
      job.waitUntil(() -> readTotals().size() >= expectedRowCount);
      job.process().destroy();
      job.waitForExit().assertFailure("Stopped at checkpoint");
    }
  }

  /** Returns all published rows, as {@code METER_ID READING_COUNT CHARGE}. */
  List<String> readTotals() throws IOException {
    List<String> totals = new ArrayList<>();
    for (Path checkpoint : listFiles(directory.resolve("output"), "checkpoint-*")) {
      for (Path part : listFiles(checkpoint.resolve("totals"), "part-*")) {
        for (String line : Files.readAllLines(part)) {
          JsonNode row = JSON.readTree(line);
          totals.add(
              "%s %s %s"
                  .formatted(
                      row.get("meter_id"), row.get("reading_count"), row.get("charge").asDouble()));
        }
      }
    }
    return totals;
  }

  private static List<Path> listFiles(Path parent, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    if (!Files.exists(parent)) return files;
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(parent, glob)) {
      stream.forEach(files::add);
    }
    return files;
  }

  private void writeRecord(String topic, Object key, String value) throws Exception {
    producer.send(new ProducerRecord<>(topic, 0, key.toString(), value)).get();
  }

  private Map<String, Object> createClientConfig() {
    return Map.of("bootstrap.servers", kafka.getBootstrapServers());
  }

  @Override
  public void close() throws IOException {
    producer.close();
    kafka.close();
  }
}
