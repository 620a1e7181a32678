package dev.weir.tools.io;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;

/** Output in the topics {@code PREFIX.STREAM} and {@code PREFIX.commits}. */
record KafkaOutput(KafkaLocation prefix) implements OutputReader {
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(1);

  @Override
  public List<Commit> readCommits() throws IOException {
    KafkaLocation topic = prefix.resolveTopic("commits");
    int partitionCount = topic.countPartitions();
    if (partitionCount > 1)
      throw new VerificationException(
          "%s has %d partitions; expected 1".formatted(topic, partitionCount));
    List<Commit> commits = new ArrayList<>();
    if (partitionCount == 1)
      topic.scanPartition(0, record -> commits.add(Commit.parseJson(record.value())));
    return commits;
  }

  @Override
  public List<Split> listSplits(List<Commit> commits) {
    List<Split> splits = new ArrayList<>();
    for (RowStream stream : RowStream.values()) {
      KafkaLocation topic = prefix.resolveTopic(stream.getName());
      IntStream.range(0, topic.countPartitions())
          .forEach(
              partition ->
                  splits.add(
                      action ->
                          topic.scanPartition(
                              partition,
                              record ->
                                  action.accept(
                                      Row.parseJson(stream, record.value()),
                                      readCheckpoint(record)))));
    }
    return splits;
  }

  @Override
  public CommitFollower followCommits() {
    KafkaLocation topic = prefix.resolveTopic("commits");
    KafkaConsumer<byte[], byte[]> consumer = topic.withShortTimeouts().createConsumer();
    return new CommitFollower() {
      @Override
      public List<Commit> pollCommits() {
        if (consumer.assignment().isEmpty()) {
          if (!hasTopic()) return List.of();
          consumer.assign(List.of(new TopicPartition(topic.topic(), 0)));
        }
        List<Commit> commits = new ArrayList<>();
        consumer
            .poll(Duration.ofMillis(10))
            .forEach(record -> commits.add(Commit.parseJson(record.value())));
        return commits;
      }

      private boolean hasTopic() {
        try {
          return !consumer.partitionsFor(topic.topic(), METADATA_TIMEOUT).isEmpty();
        } catch (TimeoutException _) {
          return false;
        }
      }

      @Override
      public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
      }
    };
  }

  private static long readCheckpoint(ConsumerRecord<byte[], byte[]> record) {
    Header header = record.headers().lastHeader("checkpoint");
    try {
      return Long.parseLong(
          header == null ? "" : new String(header.value(), StandardCharsets.UTF_8));
    } catch (NumberFormatException _) {
      throw new VerificationException(
          "the row at topic=%s partition=%d offset=%d has no decimal checkpoint header"
              .formatted(record.topic(), record.partition(), record.offset()));
    }
  }
}
