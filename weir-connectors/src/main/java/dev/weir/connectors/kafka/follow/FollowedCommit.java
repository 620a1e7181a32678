package dev.weir.connectors.kafka.follow;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.json.CommitRecordJson;
import dev.weir.connectors.kafka.sink.commit.CommitFields;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/**
 * What a follower needs of a commit record.
 *
 * @param watermark {@link EventTime#NO_CLOCK} if the record has none
 * @param isFinal whether the followed job has finished
 */
record FollowedCommit(
    long checkpoint, long watermark, boolean isFinal, Map<String, RowPosition> positions) {
  static final String FORMAT_NAME = "commit-record";

  /** Returns the offset before which {@code partition} has the rows up to this commit. */
  long getRowEndOffset(TopicPartition partition) {
    RowPosition position = positions.get(partition.toString());
    return position == null ? 0 : position.rowEndOffset();
  }

  /**
   * Returns the fewest rows that this commit's own transaction has written to {@code partition}.
   */
  long countWrittenRows(TopicPartition partition) {
    RowPosition position = positions.get(partition.toString());
    return position == null || !position.hasMarker() ? 0 : Math.max(1, position.rowCount());
  }

  /** Decodes the values of a commits topic. */
  static final class Format implements InputFormat<FollowedCommit> {
    @Override
    public List<String> getFieldNames() {
      return List.of();
    }

    @Override
    public FollowedCommit decodeFields(FieldValues fields) throws InvalidRecordException {
      throw new InvalidRecordException("expected the format " + FORMAT_NAME);
    }

    @Override
    public Optional<String> getBinaryFormatName() {
      return Optional.of(FORMAT_NAME);
    }

    @Override
    public FollowedCommit decodeBinary(byte[] bytes, int offset, int length)
        throws InvalidRecordException {
      byte[] json = Arrays.copyOfRange(bytes, offset, offset + length);
      try {
        CommitRecord commit = CommitRecordJson.decodeCommit(json);
        return new FollowedCommit(
            commit.checkpoint(),
            Objects.requireNonNullElse(commit.watermark(), EventTime.NO_CLOCK),
            commit.isFinal(),
            CommitFields.parseFields(json).positions());
      } catch (IOException | JobHaltedException _) {
        throw new InvalidRecordException("it is not a commit record that this release reads");
      }
    }
  }
}
