package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds rows that Kafka may have deleted before it committed them, after their session has ended.
 *
 * <p>Invariant: a session requests a commit only if all its rows existed at most {@link
 * #MAX_UNCHECKED_TIME} before the commit record's append. So the brokers' timestamps of that record
 * and of the markers bound the time in which nobody could read rows that are now deleted.
 */
public final class SlowCommitCheck {
  /** Rows that expire within this time after their commit are lost to most consumers anyway. */
  public static final Duration MAX_UNCHECKED_TIME = Duration.ofSeconds(1);

  private SlowCommitCheck() {}

  /** Returns the {@code partitions} that lack rows of {@code entry}, if its commit was slow. */
  static List<TopicPartition> findDeletedRows(
      CommittedRecordReader reader,
      TopicPartition commits,
      List<TopicPartition> partitions,
      CommitEntry entry,
      long commitsEndOffset)
      throws IOException {
    List<TopicPartition> written =
        partitions.stream()
            .filter(each -> entry.findPosition(each).filter(RowPosition::hasMarker).isPresent())
            .toList();
    Map<TopicPartition, Long> markerOffsets = new HashMap<>();
    reader
        .readStartOffsets(written)
        .forEach(
            (partition, startOffset) -> {
              RowPosition position = entry.findPosition(partition).orElseThrow();
              if (startOffset > position.rowEndOffset() - Math.max(1, position.rowCount()))
                markerOffsets.put(partition, position.rowEndOffset());
            });
    if (markerOffsets.isEmpty()) return List.of();
    long maxMillis =
        reader.readUncommittedBatch(commits, entry.offset()).maxTimestamp()
            + MAX_UNCHECKED_TIME.toMillis();
    long commitMillis =
        reader
            .findBatch(
                commits,
                entry.offset() + 1,
                commitsEndOffset,
                IsolationLevel.READ_UNCOMMITTED,
                (batch, _) -> batch.isControlBatch() && batch.producerId() == entry.producer().id())
            .map(RecordBatch::maxTimestamp)
            .orElse(Long.MIN_VALUE);
    Map<TopicPartition, RecordBatch> markers = reader.readMarkers(markerOffsets, false);
    return written.stream()
        .filter(markerOffsets::containsKey)
        .filter(
            partition ->
                commitMillis > maxMillis
                    || (markers.containsKey(partition)
                        && Objects.requireNonNull(markers.get(partition)).maxTimestamp()
                            > maxMillis))
        .toList();
  }

  /** {@code deletion} names the rows. */
  public static String formatHaltMessage(String deletion, long checkpoint) {
    return "%s, possibly before their slow commit, so consumers may have missed them. Raise the topic's retention above the time and size of a publication, and resume the job with --accept-lost-rows %d."
        .formatted(deletion, checkpoint);
  }
}
