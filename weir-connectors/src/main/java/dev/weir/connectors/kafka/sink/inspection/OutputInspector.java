package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader.EndsAndMarkers;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.CommitLog;
import dev.weir.connectors.kafka.sink.commit.RowLossDetector;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import dev.weir.connectors.kafka.sink.inspection.PublicationRule.Verdict;
import dev.weir.connectors.kafka.sink.transaction.OtherTransactions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads the {@link OutputState} of an output whose earlier writers are fenced, and checks it. */
public final class OutputInspector {
  private final RetryingClient client;
  private final CommittedRecordReader reader;
  private final CommitLog commitLog;
  private final EvidenceReader evidenceReader;
  private final List<TopicPartition> rowPartitions;

  public OutputInspector(
      RetryingClient client,
      CommitLog commitLog,
      List<TopicPartition> rowPartitions,
      Map<TopicPartition, Long> startOffsets) {
    this.client = client;
    this.rowPartitions = rowPartitions;
    reader = new CommittedRecordReader(client);
    this.commitLog = commitLog;
    evidenceReader = new EvidenceReader(client, commitLog, rowPartitions, startOffsets);
  }

  /** Starts {@code lossDetector} at the offsets up to which it has read the partitions. */
  public OutputState readState(String jobId, SinkSettings settings, RowLossDetector lossDetector)
      throws IOException {
    client.forgetRoutes(); // A fenced writer may have committed at a later leader.
    // The last stable offset could precede the last commit, if another producer has a transaction.
    long endOffset = commitLog.readEndOffset(IsolationLevel.READ_UNCOMMITTED);
    Optional<CommitEntry> lastEntry = commitLog.findLastCommit(endOffset);
    Optional<CommitEntry> intactEntry = Optional.empty();
    if (lastEntry.isPresent()) {
      CommitEntry entry = lastEntry.get();
      if (!entry.commit().jobId().equals(jobId)) {
        lastEntry = Optional.of(entry.withPositions(Map.of()));
      } else if (entry.commit().checkpoint() == settings.acceptedLossCheckpoint()) {
        Map<String, RowPosition> positions = lossDetector.acceptLoss(entry.positions());
        lastEntry = Optional.of(entry.withPositions(positions));
        intactEntry = Optional.of(entry.selectPositions(positions.keySet()));
      }
    }
    // The positions precede the count, so that they show a later truncation of the counted rows.
    Map<TopicPartition, Long> endOffsets =
        lossDetector.checkCommit(
            lastEntry.map(entry -> entry.commit().checkpoint()).orElse(0L),
            lastEntry.map(CommitEntry::positions).orElse(Map.of()));
    // A commit marker does not make rows readable while an earlier transaction is open.
    OtherTransactions.awaitTransactions(client, endOffsets, RecordBatch.NO_PRODUCER_ID);
    PublicationEvidence lastEvidence =
        lastEntry.isEmpty()
            ? PublicationEvidence.EMPTY
            : evidenceReader.readCommitEvidence(lastEntry.get(), IsolationLevel.READ_UNCOMMITTED);
    if (intactEntry.isPresent()) {
      lastEvidence =
          evidenceReader
              .readCommitEvidence(intactEntry.get(), IsolationLevel.READ_UNCOMMITTED)
              .selectAbsentPartitions();
    }
    PublicationEvidence nextEvidence =
        evidenceReader.readNextEvidence(jobId, lastEntry, endOffset, endOffsets);
    boolean mayHaveLostRecord =
        lastEntry.isEmpty()
            || (nextEvidence.hasOffsets()
                && !commitLog.hasAllRecordsAfter(lastEntry.get(), endOffset, settings.isSynced()));
    List<TopicPartition> expiredPartitions =
        lastEntry.isEmpty()
            ? List.of()
            : SlowCommitCheck.findDeletedRows(
                reader, commitLog.getPartition(), rowPartitions, lastEntry.get(), endOffset);
    return new OutputState(
        endOffset,
        lastEntry,
        lastEvidence,
        nextEvidence,
        mayHaveLostRecord,
        expiredPartitions,
        /* isLossAccepted= */ intactEntry.isPresent());
  }

  /**
   * Waits for the transaction whose rows end at {@code rowEndOffsets}, and throws {@link
   * IOException} unless every partition has committed its rows of {@code entry}.
   */
  public void confirmRows(CommitEntry entry, Map<TopicPartition, Long> rowEndOffsets)
      throws IOException {
    checkVerdicts(
        entry, evidenceReader.awaitCommitEvidence(entry, rowEndOffsets), Set.of(Verdict.PRESENT));
  }

  /** Returns the partitions' ends, and the markers of {@code lastCommit}, after one round trip. */
  public EndsAndMarkers readEndsAndMarkers(Optional<CommitEntry> lastCommit) throws IOException {
    return evidenceReader.readEndsAndMarkers(lastCommit);
  }

  /**
   * Checks the rows of a commit that was confirmed. They may since have expired.
   *
   * @param markers were read after the writes of the next transaction
   */
  public void checkPublishedRows(CommitEntry entry, Map<TopicPartition, RecordBatch> markers)
      throws IOException {
    if (evidenceReader.listPartitionsWithoutMarker(entry, markers).isEmpty()) return;
    // The session's own open transaction may follow the rows.
    checkVerdicts(
        entry,
        evidenceReader.readCommitEvidence(entry, IsolationLevel.READ_COMMITTED),
        OutputState.PUBLISHED_VERDICTS);
  }

  private static void checkVerdicts(
      CommitEntry entry, PublicationEvidence evidence, Set<Verdict> acceptedVerdicts)
      throws IOException {
    for (var decision : evidence.decideVisibleEntry().entrySet()) {
      if (!acceptedVerdicts.contains(decision.getValue().verdict())) {
        throw new IOException(
            "Kafka has aborted the rows of checkpoint %d in partition %s, or has lost some"
                .formatted(entry.commit().checkpoint(), decision.getKey()));
      }
    }
  }

  /**
   * Checks that no other writer has published rows between the offsets of {@code state} and this
   * transaction's {@code firstOffsets}, which replaces the compare-and-swap of a commit record. It
   * waits for open transactions there.
   */
  public void checkNoRowsBetween(OutputState state, Map<TopicPartition, Long> firstOffsets)
      throws IOException {
    for (Map.Entry<TopicPartition, PartitionLog> log : state.lastEvidence().logs().entrySet()) {
      Long firstOffset = firstOffsets.get(log.getKey());
      long checkedOffset = log.getValue().endOffset();
      if (firstOffset == null) continue;
      if (firstOffset < checkedOffset
          || reader
              .findBatch(
                  log.getKey(),
                  checkedOffset,
                  firstOffset,
                  IsolationLevel.READ_COMMITTED,
                  (batch, isVisible) ->
                      isVisible && RecordEncoder.readCheckpoint(batch).isPresent())
              .isPresent()) {
        throw new IOException(
            "Kafka partition %s was truncated, or has rows of another writer, between offsets %d and %d"
                .formatted(log.getKey(), checkedOffset, firstOffset));
      }
    }
  }
}
