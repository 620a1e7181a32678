package dev.weir.connectors.kafka.follow;

import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.CommitLog;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a checkpoint's committed rows end. If Kafka has aborted them in one partition, the
 * followed job writes them again after the offset in their commit record, and before its next one.
 */
record RowEndSearch(KafkaLocation commits, KafkaClientConfig config) {
  /** All committed rows of the checkpoints below {@code nextCheckpoint} precede {@code offset}. */
  record RowEnd(long offset, long nextCheckpoint) {}

  /** Returns empty while the rows of {@code commit} may still be written again. Blocks. */
  Optional<RowEnd> findRowEnd(TopicPartition partition, FollowedCommit commit) throws IOException {
    try (RetryingClient client = new RetryingClient(commits, config)) {
      CommittedRecordReader reader = new CommittedRecordReader(client);
      Optional<CommitEntry> last = new CommitLog(client, commits.name()).findLastStableCommit();
      long lastCheckpoint = last.map(entry -> entry.commit().checkpoint()).orElse(0L);
      long recordedOffset = commit.getRowEndOffset(partition);
      long startOffset = Math.max(recordedOffset - 1, reader.readStartOffset(partition));
      Scan scan = new Scan(commit.checkpoint(), recordedOffset);
      if (lastCheckpoint == commit.checkpoint()) scan.producer = last.orElseThrow().producer();
      boolean hasEnded =
          reader
              .findBatch(
                  partition,
                  startOffset,
                  reader.readEndOffset(partition, IsolationLevel.READ_COMMITTED),
                  IsolationLevel.READ_COMMITTED,
                  scan)
              .isPresent();
      if (hasEnded) return Optional.of(new RowEnd(scan.endOffset, scan.nextCheckpoint));
      boolean hasExpired = startOffset > recordedOffset && scan.endOffset == recordedOffset;
      return lastCheckpoint > commit.checkpoint() || hasExpired
          ? Optional.of(new RowEnd(scan.endOffset, Math.max(lastCheckpoint, scan.nextCheckpoint)))
          : Optional.empty();
    }
  }

  /** Matches the commit marker of the checkpoint's rows, or else a row of a later checkpoint. */
  private static final class Scan implements CommittedRecordReader.BatchMatcher {
    private final long checkpoint;
    @Nullable ProducerIdentity producer;
    long endOffset;
    long nextCheckpoint;

    Scan(long checkpoint, long recordedOffset) {
      this.checkpoint = checkpoint;
      endOffset = recordedOffset;
      nextCheckpoint = checkpoint + 1;
    }

    @Override
    public boolean matchesBatch(RecordBatch batch, boolean isVisible) {
      if (batch.isControlBatch()) {
        if (producer == null || producer.id() != batch.producerId()) return false;
        // Only the first marker counts: a commit marker may follow an administrator's abort.
        boolean isOwn = producer.isEndedBy(ProducerIdentity.readIdentity(batch));
        producer = null;
        return isOwn && CommittedRecordReader.isMarker(batch, ControlRecordType.COMMIT);
      }
      OptionalLong rowCheckpoint =
          isVisible ? RecordEncoder.readCheckpoint(batch) : OptionalLong.empty();
      if (rowCheckpoint.orElse(0) > checkpoint) {
        nextCheckpoint = rowCheckpoint.orElseThrow();
        return true;
      }
      if (rowCheckpoint.orElse(0) == checkpoint) {
        producer = ProducerIdentity.readIdentity(batch);
        endOffset = Math.max(endOffset, batch.nextOffset());
      }
      return false;
    }
  }
}
