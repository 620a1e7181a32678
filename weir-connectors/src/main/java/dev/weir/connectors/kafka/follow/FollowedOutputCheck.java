package dev.weir.connectors.kafka.follow;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.CommitLog;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import java.io.IOException;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks that the offsets in the commit records are those of the followed topic. They are not for a
 * mirror, or for the topic of another job. Thread-safe.
 *
 * <p>Invariant: it is part of each check for added partitions until it has passed, so no checkpoint
 * saves a watermark from the commit records of other rows.
 */
final class FollowedOutputCheck {
  private static final int SCAN_OFFSET_COUNT = 1024;

  private final KafkaLocation commits;
  private final KafkaClientConfig config;
  private final TopicPartition firstPartition;
  private volatile boolean hasPassed;

  FollowedOutputCheck(KafkaLocation commits, KafkaClientConfig config, String topicName) {
    this.commits = commits;
    this.config = config;
    firstPartition = new TopicPartition(topicName, 0);
  }

  /** Blocks. It decides nothing before the first commit record. */
  void checkTopic(String topicId) throws IOException {
    if (hasPassed) return;
    try (RetryingClient client = new RetryingClient(commits, config)) {
      CommitLog log = new CommitLog(client, commits.name());
      Optional<CommitEntry> last = log.findLastStableCommit();
      if (last.isEmpty()) return;
      RowPosition position =
          findLatestPosition(log, last.get()).orElseThrow(() -> createFailure("do not list it"));
      if (position.topicId() != null && !position.topicId().equals(topicId))
        throw createFailure(
            "list it with topic_id=%s, but it has %s".formatted(position.topicId(), topicId));
      hasPassed = true;
    }
  }

  /** Blocks. */
  Optional<CommitEntry> readLastCommit() throws IOException {
    try (RetryingClient client = new RetryingClient(commits, config)) {
      return new CommitLog(client, commits.name()).findLastStableCommit();
    }
  }

  /** Returns the offset of the last commit record, which must have {@code checkpoint}. Blocks. */
  long findFinalOffset(long checkpoint) throws IOException {
    return readLastCommit()
        .filter(last -> last.commit().checkpoint() == checkpoint)
        .filter(last -> last.commit().watermark() == null && !last.commit().finished().isEmpty())
        .orElseThrow(
            () ->
                new JobHaltedException(
                    "The last commit record in %s is not that of a job which has finished with final-checkpoint=%d. Correct or remove that option."
                        .formatted(commits.name(), checkpoint)))
        .offset();
  }

  /** Only earlier records list a stream that the followed job has removed, and maybe only one. */
  private Optional<RowPosition> findLatestPosition(CommitLog log, CommitEntry last)
      throws IOException {
    Optional<RowPosition> position = last.findPosition(firstPartition);
    for (long end = last.offset(); position.isEmpty() && end > 0; end -= SCAN_OFFSET_COUNT) {
      position =
          log
              .listEntries(last.commit().jobId(), Math.max(0, end - SCAN_OFFSET_COUNT), end)
              .reversed()
              .stream()
              .flatMap(entry -> entry.findPosition(firstPartition).stream())
              .findFirst();
    }
    return position;
  }

  private JobHaltedException createFailure(String cause) {
    return new JobHaltedException(
        ("Cannot follow Kafka topic %s, because the commit records in %s %s. The option follow needs"
                + " the topics that the followed job writes, and no mirror, whose offsets differ. If"
                + " the stream is new, wait for that job's next commit.")
            .formatted(firstPartition.topic(), commits.name(), cause));
  }
}
