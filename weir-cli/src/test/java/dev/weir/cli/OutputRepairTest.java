package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.PartitionPosition;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.publish.OutputRepair;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.servers.KafkaCluster;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Checksums;
import dev.weir.tools.io.KafkaLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A Kafka output has a commit record without its row, and only the snapshot store remains. */
@Timeout(300)
class OutputRepairTest {
  private static final OutputSchema<Long> STREAM =
      new OutputSchema<>("rows", new RowFormat<Long>().withLong("id", id -> id), List.of(), false);
  private static final List<OutputSchema<?>> STREAMS = List.of(STREAM);
  private static final String COMMIT_JSON =
      """
      {"checkpoint":1,"offsets":{"0":1},"finished":[],"job_id":"job","checkpoint_id":"original",\
      "epoch":4,"format_version":1,"row_positions":{"out.rows-0":[0,-1,0,1]}}\
      """;

  @Test
  void publishesMissingRowOnceAndOnlyFromItsOwnCheckpoint(@TempDir Path directory)
      throws Exception {
    try (KafkaCluster cluster = KafkaCluster.start(directory.resolve("kafka"))) {
      String location = "kafka://" + cluster.getBootstrapServers() + "/out";
      Sink sink = new KafkaConnectorFactory().createSink(location, new JobArguments(Map.of()));
      var _ = sink.prepareStreams(STREAMS, 1);
      KafkaLocation output = KafkaLocation.parseLocation(location, null);
      try (var producer =
          new KafkaProducer<>(
              output.createConfig(Map.of()), new StringSerializer(), new StringSerializer())) {
        producer.send(new ProducerRecord<>("out.commits", COMMIT_JSON)).get();
      }
      ObjectStore objects = new DirectoryObjectStore(directory.resolve("objects"));
      StagedPart part = stageRow(sink, objects);

      assertThatThrownBy(
              () ->
                  OutputRepair.completeOutput(
                      new NamedSink("default", sink, STREAMS),
                      createManifest("copy", part),
                      objects))
          .isInstanceOf(JobHaltedException.class);
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(
                OutputRepair.completeOutput(
                    new NamedSink("default", sink, STREAMS),
                    createManifest("original", part),
                    objects))
            .hasValueSatisfying(commit -> assertThat(commit.checkpoint()).isEqualTo(1));
      }

      List<String> rows = new ArrayList<>();
      var _ =
          output
              .resolveTopic("rows")
              .scanPartition(0, row -> rows.add(new String(row.value(), UTF_8)));
      assertThat(rows).containsExactly("{\"id\":7}");
    }
  }

  private static StagedPart stageRow(Sink sink, ObjectStore objects) throws IOException {
    ChunkEncoder<Long> encoder = sink.createEncoder(STREAM, 1);
    encoder.appendRow(7L);
    byte[] chunk = encoder.finishChunk();
    byte[] bytes =
        ByteBuffer.allocate(Integer.BYTES + chunk.length).putInt(chunk.length).put(chunk).array();
    objects.putObject("staged", bytes);
    int checksum = Checksums.computeChecksum(bytes, 0, bytes.length);
    return new StagedPart(new Shard("rows", 0), "staged", 0, bytes.length, checksum, 1);
  }

  private static CheckpointManifest createManifest(String checkpointId, StagedPart part) {
    PartitionState partition =
        new PartitionState(new PartitionPosition(0, 1, false, ""), 0, 0, null, null);
    List<SourceSnapshot> sources = List.of(new SourceSnapshot("input", List.of(partition)));
    JobShape shape =
        new JobShape(
            "type", Map.of(), null, null, Map.of(), "", Map.of(), null, Map.of(), null, null, "",
            List.of(), null);
    return new CheckpointManifest("job", 1, checkpointId, shape, sources, List.of(), List.of(part));
  }
}
