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
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Like {@link StoredJob}, for a job that reads each topic through a flag of the same name. */
abstract class StoredKafkaJob implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path directory;
  private final String jobName;
  private final List<String> topics;
  private final KafkaCluster kafka;
  private final Producer<String, String> producer;

  StoredKafkaJob(Path directory, String jobName, List<String> topics) throws IOException {
    this.directory = directory;
    this.jobName = jobName;
    this.topics = topics;
    kafka = KafkaCluster.start(directory.resolve("kafka"));
    producer =
        new KafkaProducer<>(createClientConfig(), new StringSerializer(), new StringSerializer());
  }

  /** A null {@code value} is a tombstone. */
  final void writeRecord(String topic, Object key, String value) throws Exception {
    producer.send(new ProducerRecord<>(topic, 0, key.toString(), value)).get();
  }

  /** Leaves the job's state as the only copy of the records of {@code deletedTopics}. */
  final void deleteRecords(List<String> deletedTopics) throws Exception {
    try (Admin admin = Admin.create(createClientConfig())) {
      for (String topic : deletedTopics) {
        admin
            .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
            .all()
            .get();
      }
    }
  }

  /** Runs the job until {@code condition} holds, and then sends SIGTERM. */
  final void runUntil(int parallelism, Callable<Boolean> condition) throws Exception {
    try (WeirProcess job =
        startWeir(
            "run",
            jobName,
            topics.stream()
                .map(topic -> "--%s=kafka://%s/%1$s".formatted(topic, kafka.getBootstrapServers()))
                .toList(),
            "--output=" + directory.resolve("output"),
            "--directory=" + directory.resolve("state"),
            "--checkpoint-interval=200ms",
            "--parallelism=" + parallelism)) {
      job.waitUntil(condition);
      job.process().destroy();
      job.waitForExit().assertFailure("Stopped at checkpoint");
    }
  }

  /** Returns the published rows of {@code stream}, in the order of their checkpoints. */
  final List<JsonNode> readRows(String stream) throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    for (Path checkpoint : listFiles(directory.resolve("output"), "checkpoint-*")) {
      for (Path part : listFiles(checkpoint.resolve(stream), "part-*")) {
        for (String line : Files.readAllLines(part)) rows.add(JSON.readTree(line));
      }
    }
    return rows;
  }

  /** Returns the sum of the offsets of all sources in the last commit record. */
  final long countPublishedRecords() throws IOException {
    List<Path> checkpoints = listFiles(directory.resolve("output"), "checkpoint-*");
    if (checkpoints.isEmpty()) return 0;
    JsonNode commit = JSON.readTree(checkpoints.getLast().resolve("commit.json").toFile());
    return commit.findValues("offsets").stream()
        .flatMap(JsonNode::valueStream)
        .mapToLong(JsonNode::asLong)
        .sum();
  }

  private static List<Path> listFiles(Path parent, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    if (!Files.exists(parent)) return files;
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(parent, glob)) {
      stream.forEach(files::add);
    }
    files.sort(null);
    return files;
  }

  private Map<String, Object> createClientConfig() {
    return Map.of("bootstrap.servers", kafka.getBootstrapServers());
  }

  @Override
  public final void close() throws IOException {
    producer.close();
    kafka.close();
  }
}
