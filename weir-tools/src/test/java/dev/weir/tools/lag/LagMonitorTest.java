package dev.weir.tools.lag;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.servers.KafkaCluster;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LagMonitorTest {
  @TempDir Path directory;

  /** Broker 1 leads input partition 1, and stays frozen while Kafka elects another leader. */
  @Test
  @Timeout(300)
  void samplesWhileBrokerIsFrozenAndNeverReportsLessThanTheAge() throws Exception {
    try (KafkaCluster cluster =
        KafkaCluster.createBuilder(directory)
            .setBrokerCount(3)
            .addProperties(
                Map.of("broker.session.timeout.ms", "4000", "broker.heartbeat.interval.ms", "500"))
            .start()) {
      String prefix = "kafka://" + cluster.getBootstrapServers();
      KafkaLocation input = KafkaLocation.parseLocation(prefix + "/in", null);
      Map<String, Object> config = input.withShortTimeouts().createConfig(Map.of());
      try (Admin admin = Admin.create(input.createConfig(Map.of()))) {
        admin
            .createTopics(
                List.of(
                    new NewTopic("in", Map.of(0, List.of(0, 2, 1), 1, List.of(1, 0, 2))),
                    new NewTopic("out.commits", Map.of(0, List.of(0, 2)))))
            .all()
            .get();
      }
      try (KafkaProducer<byte[], byte[]> producer =
          new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
        producer.send(new ProducerRecord<>("in", 1, null, new byte[1])).get();
        sendCommit(producer, 1, 1);
        try (LagMonitor monitor =
            new LagMonitor(input, OutputReader.openOutput(prefix + "/out", null))) {
          sampleUntil(monitor, sample -> sample.checkpoint() == 1 && sample.lagSeconds() == 0);

          producer.send(new ProducerRecord<>("in", 1, null, new byte[1])).get();
          double appendSeconds = monitor.getElapsedSeconds();
          cluster.getBroker(1).pause();
          sendCommit(producer, 2, 1);
          sampleUntil(
              monitor,
              sample -> {
                assertThat(sample.lagSeconds()).isGreaterThan(sample.seconds() - appendSeconds);
                return sample.checkpoint() == 2 && sample.lagSeconds() > 2;
              });

          sendCommit(producer, 3, 2);
          sampleUntil(monitor, sample -> sample.checkpoint() == 3 && sample.lagSeconds() == 0);
        }
      }
    }
  }

  /** The commits topic ends with many offsets that hold no commit record. */
  @Test
  @Timeout(300)
  void startsAtLastCommitAndCountsRecordsThatNoJobCanReadYet() throws Exception {
    try (KafkaCluster cluster = KafkaCluster.createBuilder(directory).start()) {
      String prefix = "kafka://" + cluster.getBootstrapServers();
      KafkaLocation input = KafkaLocation.parseLocation(prefix + "/in", null);
      try (Admin admin = Admin.create(input.createConfig(Map.of()));
          var producer = createProducer(input, Map.of());
          var transactional = createProducer(input, Map.of("transactional.id", "other"))) {
        admin
            .createTopics(
                List.of(
                    new NewTopic("in", 1, (short) 1), new NewTopic("out.commits", 1, (short) 1)))
            .all()
            .get();
        producer
            .send(new ProducerRecord<>("out.commits", "must not be read".getBytes(UTF_8)))
            .get();
        for (int checkpoint = 1; checkpoint <= 200; checkpoint++)
          sendCommit(producer, checkpoint, 0);
        transactional.initTransactions();
        transactional.beginTransaction();
        for (int index = 0; index < 40; index++) sendCommit(transactional, 999, 0);
        transactional.abortTransaction();
        try (LagMonitor monitor =
            new LagMonitor(input, OutputReader.openOutput(prefix + "/out", null))) {
          sampleUntil(monitor, sample -> sample.checkpoint() == 200 && sample.lagSeconds() == 0);

          admin.createPartitions(Map.of("in", NewPartitions.increaseTo(2))).all().get();
          producer.send(new ProducerRecord<>("in", 1, null, new byte[1])).get();
          assertLagCoversLastAppend(monitor);
          sendCommit(producer, 201, 1);
          sampleUntil(monitor, sample -> sample.checkpoint() == 201 && sample.lagSeconds() == 0);

          transactional.beginTransaction();
          transactional.send(new ProducerRecord<>("in", 0, null, new byte[1])).get();
          producer.send(new ProducerRecord<>("in", 0, null, new byte[1])).get();
          assertLagCoversLastAppend(monitor);
          transactional.abortTransaction();
        }
      }
    }
  }

  private static void assertLagCoversLastAppend(LagMonitor monitor) throws IOException {
    double appendSeconds = monitor.getElapsedSeconds();
    for (int index = 0; index < 10; index++) {
      LagMonitor.Sample sample = monitor.takeSample();
      assertThat(sample.lagSeconds()).isGreaterThan(sample.seconds() - appendSeconds);
    }
  }

  private static KafkaProducer<byte[], byte[]> createProducer(
      KafkaLocation location, Map<String, Object> properties) {
    return new KafkaProducer<>(
        location.createConfig(properties), new ByteArraySerializer(), new ByteArraySerializer());
  }

  private static void sendCommit(KafkaProducer<byte[], byte[]> producer, int checkpoint, int offset)
      throws Exception {
    String json =
        "{\"checkpoint\": %d, \"offsets\": {\"0\": 0, \"1\": %d}, \"finished\": []}"
            .formatted(checkpoint, offset);
    producer.send(new ProducerRecord<>("out.commits", json.getBytes(UTF_8))).get();
  }

  private static void sampleUntil(LagMonitor monitor, Predicate<LagMonitor.Sample> condition)
      throws IOException {
    while (!condition.test(monitor.takeSample())) {
      if (Thread.interrupted()) throw new IOException("The test has timed out");
    }
  }
}
