package dev.weir.connectors.kafka.sink.commit;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.connectors.json.CommitRecordJson;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** A commit record as the commits topic stores it, with the transaction that wrote it. */
public record CommitEntry(
    CommitRecord commit,
    Map<String, RowPosition> positions,
    ProducerIdentity producer,
    long offset,
    boolean isSynced) {

  /** Throws {@link JobHaltedException} unless {@code batch} starts with a commit record. */
  static CommitEntry decodeBatch(RecordBatch batch) throws IOException {
    Record record = batch.iterator().next();
    byte[] json = record.hasValue() ? Utils.toArray(record.value()) : new byte[0];
    CommitRecord commit = CommitRecordJson.decodeCommit(json);
    CommitFields fields = CommitFields.parseFields(json);
    return new CommitEntry(
        commit,
        fields.positions(),
        ProducerIdentity.readIdentity(batch),
        record.offset(),
        fields.isSynced());
  }

  /** Returns empty for a batch of another application. */
  public static Optional<CommitEntry> tryDecodeBatch(RecordBatch batch) throws IOException {
    try {
      return Optional.of(decodeBatch(batch));
    } catch (JobHaltedException _) {
      return Optional.empty();
    }
  }

  /** Ignores the epoch, which differs between the attempts to publish one checkpoint. */
  public boolean hasSameCheckpoint(CommitRecord other) {
    return commit.jobId().equals(other.jobId())
        && commit.checkpoint() == other.checkpoint()
        && Objects.equals(commit.checkpointId(), other.checkpointId())
        && commit.offsets().equals(other.offsets())
        && commit.finished().equals(other.finished());
  }

  public Optional<RowPosition> findPosition(TopicPartition partition) {
    return Optional.ofNullable(positions.get(partition.toString()));
  }

  /** Returns whether {@code partition} had a record at {@code rowOffset} before this commit. */
  public boolean isAfterOffset(TopicPartition partition, long rowOffset) {
    return findPosition(partition)
        .filter(position -> position.rowEndOffset() > rowOffset)
        .isPresent();
  }

  public CommitEntry selectPositions(Collection<String> partitionNames) {
    Map<String, RowPosition> selected = new TreeMap<>(positions);
    selected.keySet().retainAll(partitionNames);
    return withPositions(selected);
  }

  public CommitEntry withPositions(Map<String, RowPosition> newPositions) {
    return new CommitEntry(commit, newPositions, producer, offset, isSynced);
  }
}
