package dev.weir.connectors.kafka.sink.client;

import dev.weir.api.JobHaltedException;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * What a writer must know of one topic.
 *
 * @param isRecompressed whether brokers may convert batches to another {@code compression.type},
 *     after which they apply {@code maxMessageBytes} again
 */
public record OutputTopic(
    String name, int partitionCount, int maxMessageBytes, boolean isRecompressed) {
  /** Throws {@link JobHaltedException} if the topic was recreated without that partition. */
  public TopicPartition getPartition(int index) {
    if (index >= partitionCount) {
      throw new JobHaltedException(
          "Topic %s has %d partitions, but the job's rows need at least %d. Restore its former partition count with kafka-topics.sh --alter, and resume the job."
              .formatted(name, partitionCount, index + 1));
    }
    return new TopicPartition(name, index);
  }

  public List<TopicPartition> listPartitions() {
    return IntStream.range(0, partitionCount).mapToObj(this::getPartition).toList();
  }

  public static List<TopicPartition> listPartitions(Collection<OutputTopic> topics) {
    return topics.stream().flatMap(topic -> topic.listPartitions().stream()).toList();
  }

  public JobHaltedException createRowTooLargeError(String sizeDescription) {
    return new JobHaltedException(
        "A record for topic %s %s, which exceeds the topic's max.message.bytes=%d. Raise that limit and resume the job."
            .formatted(name, sizeDescription, maxMessageBytes));
  }
}
