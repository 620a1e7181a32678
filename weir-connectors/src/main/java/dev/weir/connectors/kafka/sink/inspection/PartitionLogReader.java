package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.connectors.kafka.sink.chunk.RowBatchEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.inspection.PartitionLog.Kind;
import dev.weir.connectors.kafka.sink.inspection.PartitionLog.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads a range of a partition as a {@link PartitionLog}. It keeps no record. */
final class PartitionLogReader {
  private final CommittedRecordReader reader;

  PartitionLogReader(CommittedRecordReader reader) {
    this.reader = reader;
  }

  /** Waits for the open transactions in the range. An empty range costs no request. */
  PartitionLog readLog(TopicPartition partition, long startOffset, long endOffset)
      throws IOException {
    if (endOffset <= startOffset)
      return new PartitionLog(endOffset, endOffset, endOffset, List.of());
    long retainedOffset = Math.clamp(reader.readStartOffset(partition), startOffset, endOffset);
    List<Run> runs = new ArrayList<>();
    reader.visitBatches(
        partition,
        retainedOffset,
        endOffset,
        IsolationLevel.READ_COMMITTED,
        (batch, isVisible) -> describeBatch(batch, isVisible).ifPresent(run -> addRun(runs, run)));
    return new PartitionLog(startOffset, retainedOffset, endOffset, runs);
  }

  /** Returns empty for a batch that compaction has left without records. */
  private static Optional<Run> describeBatch(RecordBatch batch, boolean isVisible) {
    if (Integer.valueOf(0).equals(batch.countOrNull())) return Optional.empty();
    OptionalLong checkpoint =
        isVisible && batch.isTransactional()
            ? RowBatchEncoder.readCheckpoint(batch)
            : OptionalLong.empty();
    Kind kind;
    if (batch.isControlBatch()) {
      kind =
          CommittedRecordReader.isMarker(batch, ControlRecordType.COMMIT)
              ? Kind.COMMIT_MARKER
              : Kind.ABORT_MARKER;
    } else if (isVisible) {
      kind = checkpoint.isPresent() ? Kind.ROWS : Kind.FOREIGN_RECORDS;
    } else {
      kind = Kind.ABORTED_RECORDS;
    }
    return Optional.of(
        new Run(
            kind,
            batch.baseOffset(),
            batch.nextOffset(),
            ProducerIdentity.readIdentity(batch),
            checkpoint.orElse(0),
            batch.lastSequence() + 1L));
  }

  private static void addRun(List<Run> runs, Run run) {
    long startOffset = run.startOffset();
    if (!runs.isEmpty() && canMerge(runs.getLast(), run)) {
      startOffset = runs.removeLast().startOffset();
    }
    runs.add(
        new Run(
            run.kind(),
            startOffset,
            run.endOffset(),
            run.producer(),
            run.checkpoint(),
            run.endSequence()));
  }

  private static boolean canMerge(Run first, Run second) {
    return first.endOffset() == second.startOffset()
        && first.kind() == second.kind()
        && first.checkpoint() == second.checkpoint()
        && (first.kind() == Kind.FOREIGN_RECORDS || first.producer().equals(second.producer()));
  }
}
