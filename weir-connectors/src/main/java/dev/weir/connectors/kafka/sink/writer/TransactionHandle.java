package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** All that a worker needs to write shards of an open transaction. It holds no secret. */
public record TransactionHandle(
    String transactionalId, ProducerIdentity producer, Map<String, OutputTopic> topicsByStream) {
  private static final int VERSION = 2;

  byte[] encodeHandle() {
    ByteArrayOutput output = new ByteArrayOutput(256);
    output.writeInt(VERSION);
    output.writeString(transactionalId);
    output.writeLong(producer.id());
    output.writeInt(producer.epoch());
    output.writeInt(topicsByStream.size());
    topicsByStream.forEach(
        (stream, topic) -> {
          output.writeString(stream);
          output.writeString(topic.name());
          output.writeInt(topic.partitionCount());
          output.writeInt(topic.maxMessageBytes());
          output.writeInt(topic.isRecompressed() ? 1 : 0);
        });
    return output.toByteArray();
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
    Map<String, OutputTopic> topicsByStream = new HashMap<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      topicsByStream.put(
          input.readString(),
          new OutputTopic(
              input.readString(), input.readInt(), input.readInt(), input.readInt() == 1));
    }
    return new TransactionHandle(transactionalId, producer, topicsByStream);
  }

  OutputTopic getTopic(Shard shard) {
    return Objects.requireNonNull(topicsByStream.get(shard.stream()), shard.stream());
  }
}
