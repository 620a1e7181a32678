package dev.weir.connectors.kafka.sink;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.json.CommitRecordJson;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * The commit protocol, which is the same for both writers.
 *
 * <p>Opening fences earlier writers and settles their transaction, then checks the job's epoch, and
 * only then reads the last commit record. Any process can fence, a stale one too; it then fails the
 * epoch check, and the current one opens a new session.
 *
 * <p>Invariants: a transaction commits only if its commit record directly follows the last commit
 * that this session knows of. That holds even if the session read from a deposed partition leader.
 * After any failure, the session begins and commits nothing.
 */
final class KafkaSinkSession implements SinkSession {
  private static final Shard COMMITS_SHARD = new Shard(OutputTopics.COMMITS, 0);

  /** The offsets that a commit takes: the record and the transaction marker. */
  private static final int OFFSETS_PER_COMMIT = 2;

  private final RetryingClient client;
  private final TransactionalWriter writer;
  private final CommitLog commitLog;
  private final RowLossDetector lossDetector;
  private final Optional<byte[]> lastCommitJson;
  private final Optional<CommitRecord> lastCommit;
  private long knownEndOffset;
  private boolean canBeginTransaction = true;

  private KafkaSinkSession(
      RetryingClient client,
      TransactionalWriter writer,
      CommitLog commitLog,
      RowLossDetector lossDetector)
      throws IOException {
    this.client = client;
    this.writer = writer;
    this.commitLog = commitLog;
    this.lossDetector = lossDetector;
    // The last stable offset could precede the last commit, if another producer has a transaction.
    knownEndOffset = commitLog.readEndOffset(IsolationLevel.READ_UNCOMMITTED);
    lastCommitJson = commitLog.findLastValue(knownEndOffset);
    lastCommit = lastCommitJson.map(CommitRecordJson::decodeCommit);
  }

  static KafkaSinkSession openSession(SinkSettings settings, SessionContext context)
      throws IOException {
    context.checkEpoch(); // A process that is known to be stale need not fence the current one.
    RetryingClient client = new RetryingClient(settings.location(), settings.clientConfig());
    TransactionalWriter writer = null;
    try {
      Map<String, OutputTopic> topics =
          new OutputTopics(settings.location(), client)
              .describeTopics(context.getStreams(), JobHaltedException::new);
      TransactionCoordinatorClient coordinator =
          new TransactionRecovery(client, settings, OutputTopic.listPartitions(topics.values()))
              .settleTransactions();
      // A session of the first id does not fence an idle writer of a fallback id.
      OptionalLong checkedProducerId =
          coordinator.getTransactionalId().equals(settings.getTransactionalId())
              ? OptionalLong.of(coordinator.getProducer().id())
              : OptionalLong.empty();
      writer = openWriter(settings, coordinator, topics, context);
      context.checkEpoch();
      KafkaSinkSession session =
          new KafkaSinkSession(
              client,
              writer,
              new CommitLog(client, settings.getCommitsTopicName()),
              new RowLossDetector(client, topics, checkedProducerId));
      session.checkLastCommit(context, topics.values());
      session.checkPublishedRows(context, settings.acceptedLossCheckpoint());
      return session;
    } catch (IOException | RuntimeException exception) {
      if (writer != null) writer.close();
      client.close();
      throw exception;
    }
  }

  private static TransactionalWriter openWriter(
      SinkSettings settings,
      TransactionCoordinatorClient coordinator,
      Map<String, OutputTopic> topics,
      SessionContext context)
      throws IOException {
    return switch (settings.writerType()) {
      case DIRECT -> new DirectWriter(settings, coordinator, topics);
      case PRODUCER -> new ProducerWriter(settings, coordinator, topics, context);
    };
  }

  private void checkLastCommit(SessionContext context, Collection<OutputTopic> topics)
      throws IOException {
    if (lastCommit.isEmpty()) {
      Optional<TopicPartition> partitionWithRows = commitLog.findPartitionWithRows(topics);
      if (partitionWithRows.isPresent()) {
        context
            .checkEpoch(); // A later epoch may have published them since the commit log was read.
        throw new JobHaltedException(commitLog.describeRowsWithoutCommit(partitionWithRows.get()));
      }
    } else if (lastCommit.get().jobId().equals(context.getJobId())
        && lastCommit.get().epoch() > context.getEpoch()) {
      throw new FencedException(
          "A session of epoch %d cannot publish, because epoch %d has published checkpoint %d"
              .formatted(
                  context.getEpoch(), lastCommit.get().epoch(), lastCommit.get().checkpoint()));
    }
  }

  private void checkPublishedRows(SessionContext context, long acceptedLossCheckpoint)
      throws IOException {
    Optional<CommitRecord> checkedCommit =
        lastCommit.filter(
            commit ->
                commit.jobId().equals(context.getJobId())
                    && commit.checkpoint() != acceptedLossCheckpoint);
    lossDetector.checkCommit(
        lastCommit.map(CommitRecord::checkpoint).orElse(0L),
        checkedCommit.isEmpty()
            ? Map.of()
            : RowPosition.parsePositions(lastCommitJson.orElseThrow()));
  }

  @Override
  public Optional<CommitRecord> getLastCommit() {
    return lastCommit;
  }

  @Override
  public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
      throws IOException {
    if (!canBeginTransaction) {
      throw new IOException(
          "The Kafka session is closed, or its previous transaction did not complete");
    }
    canBeginTransaction = false;
    Optional<String> unrecordedRows = lossDetector.findUnrecordedRows();
    if (unrecordedRows.isPresent()) {
      // A write proves that the last commit record was not read from a deposed leader.
      writer.beginTransaction(List.of(COMMITS_SHARD));
      var _ = writeCommitRecord(commit, Map.of());
      throw new JobHaltedException(unrecordedRows.get());
    }
    writer.beginTransaction(
        Stream.concat(rowCounts.keySet().stream(), Stream.of(COMMITS_SHARD)).toList());
    return new Transaction(commit, rowCounts);
  }

  @Override
  public void close() {
    canBeginTransaction = false;
    writer.close();
    client.close();
  }

  /** Returns the record's offset, after checking that it directly follows the last known commit. */
  private long writeCommitRecord(CommitRecord commit, Map<String, RowPosition> positions)
      throws IOException {
    ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    chunks.add(
        ChunkBuilder.encodeValue(
            CommitRecordJson.encodeCommit(
                commit, generator -> RowPosition.writePositions(positions, generator))));
    long recordOffset = writer.writeChunks(COMMITS_SHARD, chunks::poll);
    commitLog.checkNoCommitBetween(knownEndOffset, recordOffset);
    return recordOffset;
  }

  private final class Transaction implements SinkTransaction {
    private final CommitRecord commit;
    private final Map<Shard, Long> rowCounts;
    private final Set<Shard> unwrittenShards = ConcurrentHashMap.newKeySet();

    /** Counts the writes that are in progress or have failed, and the commit. */
    private final AtomicInteger incompleteCallCount = new AtomicInteger();

    Transaction(CommitRecord commit, Map<Shard, Long> rowCounts) {
      this.commit = commit;
      this.rowCounts = rowCounts;
      unwrittenShards.addAll(rowCounts.keySet());
    }

    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      incompleteCallCount.incrementAndGet();
      if (!unwrittenShards.remove(shard)) {
        throw new IllegalStateException(
            shard + " is not an unwritten shard of checkpoint " + commit.checkpoint());
      }
      writer.writeChunks(shard, chunks);
      incompleteCallCount.decrementAndGet();
    }

    @Override
    public int getMaxConcurrency() {
      return writer.getMaxConcurrency();
    }

    @Override
    public Optional<byte[]> getSharedHandle() {
      return writer.getSharedHandle();
    }

    @Override
    public void commitTransaction() throws IOException {
      unwrittenShards.clear();
      if (incompleteCallCount.getAndIncrement() != 0) {
        throw new IOException(
            "Cannot commit checkpoint %d after a failed write or an earlier commit"
                .formatted(commit.checkpoint()));
      }
      long recordOffset =
          writeCommitRecord(commit, lossDetector.prepareCommit(commit.checkpoint(), rowCounts));
      writer.commitTransaction();
      // The coordinator's decision is not synced to disk; only the partitions can confirm it.
      lossDetector.awaitMarkers();
      commitLog.confirmCommit(recordOffset);
      writer.advanceEpoch();
      knownEndOffset = recordOffset + OFFSETS_PER_COMMIT;
      canBeginTransaction = true;
    }
  }
}
