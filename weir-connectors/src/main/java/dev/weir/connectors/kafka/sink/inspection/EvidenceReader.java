package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader.BatchEnd;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader.EndsAndMarkers;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader.OffsetRange;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.CommitLog;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Reads the {@link PublicationEvidence} of an output. It decides nothing. */
final class EvidenceReader {
  private final CommittedRecordReader reader;
  private final PartitionLogReader logReader;
  private final CommitLog commitLog;
  private final List<TopicPartition> partitions;

  /** The ends of the partitions that had records before the job first wrote there. */
  private final Map<TopicPartition, Long> startOffsets;

  EvidenceReader(
      RetryingClient client,
      CommitLog commitLog,
      List<TopicPartition> partitions,
      Map<TopicPartition, Long> startOffsets) {
    this.startOffsets = startOffsets;
    reader = new CommittedRecordReader(client);
    logReader = new PartitionLogReader(reader);
    this.commitLog = commitLog;
    this.partitions = partitions;
  }

  /**
   * Returns the evidence for the checkpoint of a visible commit record. A partition whose commit
   * marker directly follows its rows is not in question, so this usually takes one request to each
   * broker.
   *
   * @param isolation selects the end offset up to which the other partitions are read
   */
  PublicationEvidence readCommitEvidence(CommitEntry entry, IsolationLevel isolation)
      throws IOException {
    List<TopicPartition> unconfirmedPartitions =
        listPartitionsWithoutMarker(entry, /* awaitsMarkers= */ false);
    if (unconfirmedPartitions.isEmpty()) return PublicationEvidence.EMPTY;
    Optional<CommitEntry> previous = commitLog.findLastCommit(entry.offset());
    return readEvidence(
        previous,
        commitLog.listEntries(entry.commit().jobId(), getEndOffset(previous), entry.offset()),
        Optional.of(entry),
        reader.readEndOffsets(unconfirmedPartitions, isolation));
  }

  /**
   * Is like {@link #readCommitEvidence}, for a transaction whose markers may be on their way.
   *
   * @param rowEndOffsets the ends of the transaction's rows
   */
  PublicationEvidence awaitCommitEvidence(
      CommitEntry entry, Map<TopicPartition, Long> rowEndOffsets) throws IOException {
    if (listPartitionsWithoutMarker(entry, /* awaitsMarkers= */ true).isEmpty()) {
      return PublicationEvidence.EMPTY;
    }
    reader.awaitStableOffsets(rowEndOffsets);
    return readCommitEvidence(entry, IsolationLevel.READ_COMMITTED);
  }

  /**
   * Returns the evidence for the checkpoint that follows {@code lastEntry}.
   *
   * @param endOffsets the partitions' ends, which were read after {@code commitEndOffset}
   */
  PublicationEvidence readNextEvidence(
      String jobId,
      Optional<CommitEntry> lastEntry,
      long commitEndOffset,
      Map<TopicPartition, Long> endOffsets)
      throws IOException {
    return readEvidence(
        lastEntry,
        commitLog.listEntries(jobId, getEndOffset(lastEntry), commitEndOffset),
        Optional.empty(),
        endOffsets);
  }

  /** Returns the partitions' ends, and the markers of {@code entry}. */
  EndsAndMarkers readEndsAndMarkers(Optional<CommitEntry> entry) throws IOException {
    return reader.readEndsAndMarkers(
        partitions, entry.map(this::getMarkerOffsets).orElse(Map.of()));
  }

  private Map<TopicPartition, Long> getMarkerOffsets(CommitEntry entry) {
    Map<TopicPartition, Long> markerOffsets = new HashMap<>();
    for (TopicPartition partition : partitions) {
      entry
          .findPosition(partition)
          .filter(RowPosition::hasMarker)
          .ifPresent(position -> markerOffsets.put(partition, position.rowEndOffset()));
    }
    return markerOffsets;
  }

  private List<TopicPartition> listPartitionsWithoutMarker(CommitEntry entry, boolean awaitsMarkers)
      throws IOException {
    return listPartitionsWithoutMarker(
        entry, reader.readMarkers(getMarkerOffsets(entry), awaitsMarkers));
  }

  /** Returns the partitions with rows of {@code entry} that {@code markers} do not confirm. */
  List<TopicPartition> listPartitionsWithoutMarker(
      CommitEntry entry, Map<TopicPartition, RecordBatch> markers) {
    return partitions.stream()
        .filter(
            partition ->
                entry
                    .findPosition(partition)
                    .filter(position -> position.hasMarker() || position.rowCount() > 0)
                    .filter(position -> !isCommitMarker(markers.get(partition), entry, position))
                    .isPresent())
        .toList();
  }

  private static boolean isCommitMarker(
      @Nullable RecordBatch marker, CommitEntry entry, RowPosition position) {
    return marker != null
        && marker.baseOffset() == position.rowEndOffset()
        // Under another leader, the marker may follow a truncation of the rows.
        && marker.partitionLeaderEpoch() == position.leaderEpoch()
        && entry.producer().isEndedBy(ProducerIdentity.readIdentity(marker))
        && CommittedRecordReader.isMarker(marker, ControlRecordType.COMMIT);
  }

  private PublicationEvidence readEvidence(
      Optional<CommitEntry> previous,
      List<CommitEntry> abortedEntries,
      Optional<CommitEntry> visibleEntry,
      Map<TopicPartition, Long> endOffsets)
      throws IOException {
    List<CommitEntry> attempts = new ArrayList<>(abortedEntries);
    visibleEntry.ifPresent(attempts::add);
    Map<TopicPartition, OffsetRange> ranges = new LinkedHashMap<>();
    for (TopicPartition partition : partitions) {
      if (!endOffsets.containsKey(partition)) continue;
      long endOffset = Objects.requireNonNull(endOffsets.get(partition));
      long startOffset = findStartOffset(partition, previous, endOffset);
      // After an accepted truncation, rows precede the previous record's position.
      for (CommitEntry attempt : attempts) {
        startOffset =
            Math.min(
                startOffset,
                attempt
                    .findPosition(partition)
                    .filter(RowPosition::hasMarker)
                    .map(position -> position.rowEndOffset() - Math.max(1, position.rowCount()))
                    .orElse(startOffset));
      }
      ranges.put(partition, new OffsetRange(startOffset, endOffset));
    }
    long previousCheckpoint = previous.map(entry -> entry.commit().checkpoint()).orElse(0L);
    return new PublicationEvidence(
        previousCheckpoint, abortedEntries, visibleEntry, logReader.readLogs(ranges));
  }

  /** Returns an offset that precedes all rows of checkpoints after that of {@code previous}. */
  private long findStartOffset(
      TopicPartition partition, Optional<CommitEntry> previous, long endOffset) throws IOException {
    Optional<RowPosition> position = previous.flatMap(entry -> entry.findPosition(partition));
    if (position.isPresent()) return position.get().endOffset();
    Long startOffset = startOffsets.get(partition);
    if (startOffset != null && startOffset <= endOffset) return startOffset;
    if (previous.isEmpty()) return 0;
    // A partition's committed rows are in checkpoint order.
    long checkpoint = previous.get().commit().checkpoint();
    BatchEnd end =
        reader
            .findLastCommittedBatches(
                Map.of(partition, endOffset),
                batch -> RecordEncoder.readCheckpoint(batch).orElse(Long.MAX_VALUE) <= checkpoint)
            .get(partition);
    return end == null ? 0 : end.nextOffset();
  }

  private static long getEndOffset(Optional<CommitEntry> entry) {
    return entry.map(value -> value.offset() + 1).orElse(0L);
  }
}
