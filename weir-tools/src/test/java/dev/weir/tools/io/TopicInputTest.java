package dev.weir.tools.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopicInputTest {
  @Test
  void refusesToSkipDeletedRecords(@TempDir Path directory) throws Exception {
    try (KafkaCluster cluster = KafkaCluster.createBuilder(directory).start()) {
      String location = "kafka://" + cluster.getBootstrapServers() + "/in";
      Map<String, Object> config =
          KafkaLocation.parseLocation(location, null).createConfig(Map.of());
      try (Admin admin = Admin.create(config);
          KafkaProducer<byte[], byte[]> producer =
              new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
        admin.createTopics(List.of(new NewTopic("in", 1, (short) 1))).all().get();
        for (int index = 0; index < 3; index++)
          producer.send(new ProducerRecord<>("in", new byte[0])).get();
        admin
            .deleteRecords(Map.of(new TopicPartition("in", 0), RecordsToDelete.beforeOffset(2)))
            .all()
            .get();
      }
      InputReader input =
          InputReader.openInput(
              location, ValueFormat.PROTOBUF, new ReadingDecoder(List.of()), null, false);
      List<Long> offsets = new ArrayList<>();

      assertThatThrownBy(() -> input.scanPartition(0, 0, (_, offset) -> offsets.add(offset)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("deleted the offsets 0 to 1 of in-0");
      assertThat(input.scanPartition(0, 2, (_, offset) -> offsets.add(offset))).isEqualTo(3);
      assertThat(offsets).containsExactly(2L);
    }
  }
}
