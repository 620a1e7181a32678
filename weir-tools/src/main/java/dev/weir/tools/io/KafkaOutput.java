package dev.weir.tools.io;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** Output in the topics {@code PREFIX.STREAM} and {@code PREFIX.commits}. */
record KafkaOutput(KafkaLocation prefix, boolean hasDefaultLayout) implements OutputReader {
  private record PartitionSplit(KafkaLocation topic, int partition, RowStream stream)
      implements Split {
    @Override
    public void scanRows(ObjLongConsumer<Row> action) throws IOException {
      scanRowsUpTo(Long.MAX_VALUE, action);
    }

    @Override
    public void scanRowsUpTo(long lastCheckpoint, ObjLongConsumer<Row> action) throws IOException {
      topic.scanPartitionWhile(
          partition,
          KafkaLocation.FIRST_OFFSET,
          record -> {
            long checkpoint = readCheckpoint(record);
            if (checkpoint > lastCheckpoint) return false;
            action.accept(Row.parseJson(stream, record.value()), checkpoint);
            return true;
          });
    }
  }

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
  public List<Split> listSplits(List<Commit> commits, Set<RowStream> streams) {
    if (!hasDefaultLayout)
      throw new ConfigurationException(
          "The rows of %s cannot be checked: they are read only as JSON, from the default topics"
              .formatted(prefix));
    List<Split> splits = new ArrayList<>();
    for (RowStream stream : streams) {
      KafkaLocation topic = prefix.resolveTopic(stream.getName());
      IntStream.range(0, topic.countPartitions())
          .forEach(partition -> splits.add(new PartitionSplit(topic, partition, stream)));
    }
    return splits;
  }

  @Override
  public CommitFollower followCommits() {
    return new KafkaCommitFollower(prefix.resolveTopic("commits"));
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
