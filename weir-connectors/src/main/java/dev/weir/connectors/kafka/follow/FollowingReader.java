package dev.weir.connectors.kafka.follow;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.source.BackgroundCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Merges each partition's rows with the commit records.
 *
 * <p>Invariant: a row is passed on after the watermarks of all earlier commits, and before that of
 * its own. Its clock is therefore a function of the two logs, whatever the timing. A partition ends
 * after the rows of a final commit.
 */
final class FollowingReader<T> implements SourceReader<T> {
  /** Bounds one read, because a commit record is much larger than a row. */
  private static final int MAX_COMMITS_PER_READ = 64;

  private static final Duration SEARCH_INTERVAL = Duration.ofSeconds(1);

  private final String topicName;
  private final RowEndSearch endSearch;
  private final BackgroundCalls calls;
  private final SourceReader<T> rows;
  private final Map<Integer, CommitCursor> cursorsByPartition = new HashMap<>();

  /** The offset of a commit record that is final although it does not say so. */
  private final long finalOffset;

  FollowingReader(
      String topicName,
      long finalOffset,
      RowEndSearch endSearch,
      Runnable dataListener,
      SourceReader<T> rows) {
    this.endSearch = endSearch;
    calls =
        new BackgroundCalls(
            dataListener,
            failure ->
                "Cannot follow Kafka topic %s: %s".formatted(topicName, failure.getMessage()));
    this.finalOffset = finalOffset;
    this.topicName = topicName;
    this.rows = rows;
  }

  void addPartition(int partition, SourceReader<FollowedCommit> commits) {
    cursorsByPartition.put(partition, new CommitCursor(commits));
  }

  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    CommitCursor cursor = getCursor(partition);
    long startOffset = rows.getPosition(partition).offset();
    for (int count = 0; count < MAX_COMMITS_PER_READ; count++) {
      if (cursor.commit == null) {
        if (cursor.position.offset() > finalOffset) return ReadStatus.FINISHED;
        ReadStatus status = cursor.reader.readRecords(0, 1, cursor);
        if (cursor.commit == null) {
          // Passes trailing markers and no row, so that the position reaches the log's end.
          if (status == ReadStatus.CAUGHT_UP) {
            var _ = rows.readRecords(partition, 1, new RowLimit<>(0, consumer));
          }
          return status;
        }
      }
      TopicPartition topicPartition = new TopicPartition(topicName, partition);
      long endOffset =
          Math.max(cursor.commit.getRowEndOffset(topicPartition), cursor.foundEnd.offset());
      long offset = rows.getPosition(partition).offset();
      if (offset < endOffset) {
        if (offset - startOffset >= maxRecordCount) return ReadStatus.AVAILABLE;
        RowLimit<T> limit = new RowLimit<>(endOffset, consumer);
        ReadStatus status =
            rows.readRecords(partition, maxRecordCount - (int) (offset - startOffset), limit);
        cursor.rowCount += limit.rowCount;
        if (!limit.isReached && rows.getPosition(partition).offset() < endOffset)
          return status == ReadStatus.AVAILABLE ? status : ReadStatus.FETCHING;
      }
      if (cursor.rowCount < cursor.commit.countWrittenRows(topicPartition)
          && cursor.commit.checkpoint() >= cursor.foundEnd.nextCheckpoint()) {
        if (!pollRowEnd(topicPartition, cursor, cursor.commit)) return ReadStatus.FETCHING;
        continue;
      }
      if (cursor.commit.isFinal()) return ReadStatus.FINISHED;
      consumer.acceptClock(cursor.commit.watermark());
      cursor.commit = null;
      cursor.rowCount = 0;
      cursor.position = cursor.reader.getPosition(0);
    }
    return ReadStatus.AVAILABLE;
  }

  /** Returns true once {@code cursor} has the end of a commit whose rows it has not all read. */
  private boolean pollRowEnd(TopicPartition partition, CommitCursor cursor, FollowedCommit commit) {
    Duration delay = Duration.ZERO;
    if (cursor.search != null) {
      if (!cursor.search.isDone()) return false;
      Optional<RowEndSearch.RowEnd> end =
          Objects.requireNonNull(BackgroundCalls.findResult(cursor.search));
      cursor.search = null;
      if (end.isPresent()) {
        cursor.foundEnd = end.get();
        return true;
      }
      delay = SEARCH_INTERVAL;
    }
    cursor.search = calls.startCall(delay, () -> endSearch.findRowEnd(partition, commit));
    return false;
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    return new FollowPosition(rows.getPosition(partition), getCursor(partition).position)
        .encodePosition();
  }

  @Override
  public void recordBarrier() {
    rows.recordBarrier();
    cursorsByPartition.values().forEach(cursor -> cursor.reader.recordBarrier());
  }

  @Override
  public Optional<String> findOutage() {
    return rows.findOutage()
        .or(calls::findOutage)
        .or(
            () ->
                cursorsByPartition.values().stream()
                    .flatMap(cursor -> cursor.reader.findOutage().stream())
                    .findFirst());
  }

  @Override
  public Optional<Duration> findEndAge(int partition) {
    CommitCursor cursor = getCursor(partition);
    return cursor.search == null ? cursor.reader.findEndAge(0) : Optional.empty();
  }

  @Override
  public List<EndOffset> listEndOffsets() {
    return rows.listEndOffsets();
  }

  @Override
  public void close() {
    calls.close();
    rows.close();
    cursorsByPartition.values().forEach(cursor -> cursor.reader.close());
  }

  private CommitCursor getCursor(int partition) {
    return Objects.requireNonNull(cursorsByPartition.get(partition));
  }

  /** Holds the commit record whose rows are being read. {@code position} is before it. */
  private static final class CommitCursor implements RecordConsumer<FollowedCommit> {
    final SourceReader<FollowedCommit> reader;
    PartitionPosition position;
    @Nullable FollowedCommit commit;

    /** The rows that this reader has read for {@link #commit}. */
    long rowCount;

    RowEndSearch.RowEnd foundEnd = new RowEndSearch.RowEnd(0, 0);
    @Nullable CompletableFuture<Optional<RowEndSearch.RowEnd>> search;

    CommitCursor(SourceReader<FollowedCommit> reader) {
      this.reader = reader;
      position = reader.getPosition(0);
    }

    @Override
    public boolean acceptRecord(long offset, FollowedCommit record) {
      if (commit != null) return false;
      commit = record;
      return true;
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      if (commit != null) return false;
      throw new JobHaltedException(
          "Cannot follow the commits topic at offset=%d: %s. The option follow must name the prefix of a Weir job's output."
              .formatted(offset, detail));
    }
  }

  /** Refuses the rows of later commits. */
  private static final class RowLimit<T> implements RecordConsumer<T> {
    private final long endOffset;
    private final RecordConsumer<T> consumer;
    boolean isReached;
    int rowCount;

    RowLimit(long endOffset, RecordConsumer<T> consumer) {
      this.endOffset = endOffset;
      this.consumer = consumer;
    }

    @Override
    public boolean acceptRecord(long offset, T record) {
      isReached = offset >= endOffset;
      return !isReached && countRow(consumer.acceptRecord(offset, record));
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      isReached = offset >= endOffset;
      return !isReached && countRow(consumer.acceptInvalidRecord(offset, detail));
    }

    private boolean countRow(boolean isConsumed) {
      if (isConsumed) rowCount++;
      return isConsumed;
    }

    @Override
    public void setFailedOffset(long offset) {
      consumer.setFailedOffset(offset);
    }
  }
}
