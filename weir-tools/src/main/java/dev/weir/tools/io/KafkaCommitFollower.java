package dev.weir.tools.io;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Follows {@code PREFIX.commits} from shortly before its last commit record. The topic holds all
 * records of its job, and may end with any number of markers and aborted records.
 */
final class KafkaCommitFollower implements OutputReader.CommitFollower {
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(1);
  private static final int FIRST_SEARCH_OFFSET_COUNT = 16;

  private final TopicPartition partition;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private boolean isSearching = true;
  private long firstOffset;
  private long searchStartOffset;
  private long searchEndOffset;

  KafkaCommitFollower(KafkaLocation topic) {
    partition = new TopicPartition(topic.topic(), 0);
    consumer = topic.withShortTimeouts().createConsumer();
  }

  @Override
  public List<Commit> pollCommits() {
    try {
      if (consumer.assignment().isEmpty() && !tryAssignPartition()) return List.of();
      if (isSearching && consumer.position(partition, METADATA_TIMEOUT) >= searchEndOffset)
        extendSearch();
    } catch (TimeoutException _) {
      return List.of();
    }
    List<Commit> commits = new ArrayList<>();
    consumer
        .poll(Duration.ofMillis(10))
        .forEach(record -> commits.add(Commit.parseJson(record.value())));
    isSearching &= commits.isEmpty();
    return commits;
  }

  private boolean tryAssignPartition() {
    if (consumer.partitionsFor(partition.topic(), METADATA_TIMEOUT).isEmpty()) return false;
    List<TopicPartition> partitions = List.of(partition);
    firstOffset =
        Objects.requireNonNull(
            consumer.beginningOffsets(partitions, METADATA_TIMEOUT).get(partition));
    searchEndOffset =
        Objects.requireNonNull(consumer.endOffsets(partitions, METADATA_TIMEOUT).get(partition));
    searchStartOffset = searchEndOffset;
    consumer.assign(partitions);
    extendSearch();
    return true;
  }

  /** Doubles the range before the end that has had no commit record. */
  private void extendSearch() {
    long offsetCount =
        Math.max(FIRST_SEARCH_OFFSET_COUNT, 2 * (searchEndOffset - searchStartOffset));
    searchStartOffset = Math.max(firstOffset, searchEndOffset - offsetCount);
    isSearching = searchStartOffset > firstOffset;
    consumer.seek(partition, searchStartOffset);
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
