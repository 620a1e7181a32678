package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * All that a worker needs to write shards of an open transaction. It holds no secret.
 *
 * @param leaders those that the session knew at the transaction's begin, so that the writers need
 *     not ask all brokers
 */
public record TransactionHandle(
    String transactionalId,
    ProducerIdentity producer,
    Compression compression,
    Map<String, OutputTopic> topicsByStream,
    Map<TopicPartition, Node> leaders) {
  private static final int VERSION = 4;

  byte[] encodeHandle() {
    ByteArrayOutput output = new ByteArrayOutput(256);
    output.writeInt(VERSION);
    output.writeString(transactionalId);
    output.writeLong(producer.id());
    output.writeInt(producer.epoch());
    output.writeInt(compression.type().id);
    output.writeInt(topicsByStream.size());
    topicsByStream.forEach(
        (stream, topic) -> {
          output.writeString(stream);
          output.writeString(topic.name());
          output.writeInt(topic.partitionCount());
          output.writeInt(topic.maxMessageBytes());
          output.writeInt(topic.isRecompressed() ? 1 : 0);
        });
    writeLeaders(output);
    return output.toByteArray();
  }

  private void writeLeaders(ByteArrayOutput output) {
    Map<Node, List<TopicPartition>> partitionsByLeader =
        leaders.keySet().stream().collect(Collectors.groupingBy(leaders::get));
    output.writeInt(partitionsByLeader.size());
    partitionsByLeader.forEach(
        (leader, partitions) -> {
          output.writeInt(leader.id());
          output.writeString(leader.host());
          output.writeInt(leader.port());
          output.writeInt(partitions.size());
          for (TopicPartition partition : partitions) {
            output.writeString(partition.topic());
            output.writeInt(partition.partition());
          }
        });
  }

  private static Map<TopicPartition, Node> readLeaders(ByteArrayInput input) {
    Map<TopicPartition, Node> leaders = new HashMap<>();
    for (int leaderCount = input.readInt(); leaderCount > 0; leaderCount--) {
      Node leader = new Node(input.readInt(), input.readString(), input.readInt());
      for (int partitionCount = input.readInt(); partitionCount > 0; partitionCount--)
        leaders.put(new TopicPartition(input.readString(), input.readInt()), leader);
    }
    return leaders;
  }

  public static TransactionHandle decodeHandle(byte[] bytes) throws IOException {
    ByteArrayInput input = new ByteArrayInput(bytes);
    int version = input.readInt();
    if (version != VERSION) {
      throw new IOException(
          "The Kafka transaction handle has version %d, expected %d; run the same release on all workers"
              .formatted(version, VERSION));
    }
    String transactionalId = input.readString();
    ProducerIdentity producer = new ProducerIdentity(input.readLong(), (short) input.readInt());
    Compression compression =
        SinkSettings.createCompression(CompressionType.forId(input.readInt()));
    Map<String, OutputTopic> topicsByStream = new HashMap<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      topicsByStream.put(
          input.readString(),
          new OutputTopic(
              input.readString(), input.readInt(), input.readInt(), input.readInt() == 1));
    }
    return new TransactionHandle(
        transactionalId, producer, compression, topicsByStream, readLeaders(input));
  }

  OutputTopic getTopic(Shard shard) {
    return Objects.requireNonNull(topicsByStream.get(shard.stream()), shard.stream());
  }
}
