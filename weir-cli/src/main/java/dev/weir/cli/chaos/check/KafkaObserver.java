package dev.weir.cli.chaos.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.chaos.check.VisibleOutput.RowDigest;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.Hashes;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.io.VerificationException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/** Follows all output topics with one {@code read_committed} consumer. */
public final class KafkaObserver implements OutputObserver {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(3);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final List<String> topics = new ArrayList<>();
  private final String commitTopic;
  private final List<Commit> commits = new ArrayList<>();
  private final Map<Long, RowDigest> rowsByCheckpoint = new HashMap<>();
  private final Map<TopicPartition, Long> lastCheckpoints = new HashMap<>();

  public KafkaObserver(String location, Set<RowStream> streams) throws IOException {
    KafkaLocation prefix = KafkaLocation.parseLocation(location, null);
    consumer = prefix.createConsumer();
    commitTopic = prefix.resolveTopic("commits").topic();
    topics.add(commitTopic);
    for (RowStream stream : streams) {
      topics.add(prefix.resolveTopic(stream.getName()).topic());
    }
  }

  @Override
  public VisibleOutput pollOutput() throws IOException {
    try {
      if (consumer.assignment().isEmpty()) assignPartitions();
      var records = consumer.poll(POLL_TIMEOUT);
      for (TopicPartition partition : records.partitions()) {
        for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
          if (partition.topic().equals(commitTopic)) commits.add(Commit.parseJson(record.value()));
          else addRow(partition, record);
        }
      }
      return new VisibleOutput(commits, rowsByCheckpoint);
    } catch (RetriableException exception) {
      throw new IOException("Cannot read " + topics, exception);
    }
  }

  @Override
  public VisibleOutput readToEnd() throws IOException {
    VisibleOutput output = pollOutput();
    // A transaction's markers reach the partitions one by one, so the ends are read twice.
    for (int pass = 0; pass < 2; pass++) {
      long deadlineNanos = System.nanoTime() + STALL_TIMEOUT.toNanos();
      for (var end : consumer.endOffsets(consumer.assignment()).entrySet()) {
        while (consumer.position(end.getKey()) < end.getValue()) {
          VisibleOutput previous = output;
          output = pollOutput();
          if (!output.equals(previous)) deadlineNanos = System.nanoTime() + STALL_TIMEOUT.toNanos();
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new IOException("Cannot read up to the end offset " + end);
          }
        }
      }
    }
    return output;
  }

  @Override
  public boolean seesWholeCheckpoints() {
    return false;
  }

  @Override
  public void close() {
    consumer.close();
  }

  private void assignPartitions() throws IOException {
    List<TopicPartition> partitions = new ArrayList<>();
    for (String topic : topics) {
      int partitionCount = consumer.partitionsFor(topic).size();
      if (partitionCount == 0) throw new IOException("The topic " + topic + " does not exist");
      IntStream.range(0, partitionCount)
          .forEach(index -> partitions.add(new TopicPartition(topic, index)));
    }
    consumer.assign(partitions);
  }

  private void addRow(TopicPartition partition, ConsumerRecord<byte[], byte[]> record) {
    long checkpoint =
        Long.parseLong(new String(record.headers().lastHeader("checkpoint").value(), UTF_8));
    Long previous = lastCheckpoints.put(partition, checkpoint);
    if (previous != null && previous > checkpoint) {
      throw new VerificationException(
          "%s offset=%d: a row of checkpoint=%d follows one of checkpoint=%d"
              .formatted(partition, record.offset(), checkpoint, previous));
    }
    long location = Hashes.addValue(partition.hashCode(), record.offset());
    rowsByCheckpoint.merge(
        checkpoint, RowDigest.digestRow(location, record.value()), RowDigest::addDigest);
  }
}
