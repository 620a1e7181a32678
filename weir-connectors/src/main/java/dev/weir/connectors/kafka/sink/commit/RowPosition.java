package dev.weir.connectors.kafka.sink.commit;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * How far one partition of rows reached at a commit. {@link CommitFields} stores it.
 *
 * @param rowEndOffset the high watermark once all rows were written
 * @param leaderEpoch the epoch of the record before {@code rowEndOffset}, or -1 for none. Without a
 *     {@code topicId}, it may be a later epoch: that of the leader that reported the offset.
 * @param endOffset {@code rowEndOffset}, plus 1 if the commit adds a transaction marker
 * @param rowCount the checkpoint's rows in the partition, whichever transaction wrote them
 * @param topicId null if the commit record has none
 */
public record RowPosition(
    long rowEndOffset, int leaderEpoch, long endOffset, long rowCount, @Nullable String topicId) {
  /** The {@code rowCount} of a stored position that has only three elements. */
  public static final long UNKNOWN_ROW_COUNT = -1;

  /** Returns whether the commit record's own transaction wrote rows to the partition. */
  public boolean hasMarker() {
    return endOffset > rowEndOffset;
  }

  /** Returns {@code positions} with {@code rowCounts}, and with 0 for the other partitions. */
  public static Map<String, RowPosition> assignRowCounts(
      Map<String, RowPosition> positions, Map<TopicPartition, Long> rowCounts) {
    Map<String, Long> rowCountsByName = new HashMap<>();
    rowCounts.forEach((partition, count) -> rowCountsByName.put(partition.toString(), count));
    Map<String, RowPosition> result = new TreeMap<>(positions);
    result.replaceAll(
        (name, position) ->
            new RowPosition(
                position.rowEndOffset,
                position.leaderEpoch,
                position.endOffset,
                rowCountsByName.getOrDefault(name, 0L),
                position.topicId));
    return result;
  }

  RowPosition withTopicId(@Nullable String newTopicId) {
    return new RowPosition(rowEndOffset, leaderEpoch, endOffset, rowCount, newTopicId);
  }

  /** {@code partitionName} has the form {@code TOPIC-PARTITION}. */
  static String parseTopicName(String partitionName) {
    return partitionName.substring(0, Math.max(0, partitionName.lastIndexOf('-')));
  }
}
